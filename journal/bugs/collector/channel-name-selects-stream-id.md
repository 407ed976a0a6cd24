# Channel names that ended in one UUID blocked their device

**Found by** an independent model tester.

**Symptom.** A device with the analog values `MW@UUID` and `MVAR@UUID` stored no frame.

**Cause.** The suffix of the name was taken for the ID of the stream, so both had one ID.

**Fix.** That `@` becomes `_`. Phasors and stations keep theirs, because it is not at the end of a stream name. Spooled frames get the new names too.

**Cost.** A single analog value with such a name continues in a new stream.

**Test.** `TestChannelNameSelectsNoStreamID`.
