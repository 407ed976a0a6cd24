# A phasor left its streams because an analog had its name

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** After an upgrade, the phasor `VA` of a station with an analog `VA` continued as `VA@HASH.magnitude`, with no warning. On a new installation, the analog moved.
- **Cause.** The record of definitions was indexed by a channel's name without `.magnitude`, so the two channels replaced each other's entry.
- **Fix.** The index is the name of the channel's first stream.
- **Test.** `TestChannelsOfDifferentKindsKeepACommonName`.
