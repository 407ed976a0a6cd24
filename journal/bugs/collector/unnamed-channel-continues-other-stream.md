# An unnamed channel continued the stream of another one

**Found by** an independent model tester.

**Symptom.** A device had three voltages with empty names, and removed the first. `phasor1.magnitude` had 400 kV and then 220 kV, without a warning.

**Cause.** An unnamed channel is named after its position, and nothing recorded the other positions. Digital words without distinct bit names had the same defect.

**Fix.** The definition of such a channel includes a hash of the positions of its group, and of which are currents. Another group therefore gets `phasor1@HASH`, with the usual warning. A count alone would miss a named channel that moves from the front to the end.
A suffix such as `#1of3` was rejected, because it would rename every existing stream. Streams of earlier releases have no such hash, but their names show their positions. They continue if those equal the current ones, which every collector decides alike, also with an empty spool directory.

**Cost.** One more read for each group at the first start after the upgrade. A device that had removed an unnamed channel under an earlier release moves to new streams at the upgrade: its streams can already be mixed. An exchange of two equal unnamed channels stays undetectable, as does the removal of one of two stations with the same name and IDCODE.

**Test.** `TestUnnamedChannelsNeverContinueEachOthersStreams`.
