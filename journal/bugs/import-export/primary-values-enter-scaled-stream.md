# Primary values enter a stream that has a scale

**Found by** an independent tester (a model).

**Symptom.** After a CSV import into a stream with `scale=600`, a quantity reads 72 kV as 43.2 MV.

**Cause.** `checkScale` compares nothing if the file states no scale.

**Fix.** A table without the metadata of an export is refused for a stream with a calibration or with secondary values, unless `--tag` or `--skip-stream-check` states that they apply. A capture and a recorder's COMTRADE record have the values of their device, and are accepted.

**Test.** `TestTableWithoutAScaleDoesNotEnterAScaledStream` and `TestRunWithAnotherScaleThanItsStreamIsRejected`.

**Cost.** Repeated imports of raw values into such a stream need the flag.
