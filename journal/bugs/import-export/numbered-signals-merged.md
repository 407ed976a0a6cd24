# Numbered signals were merged into one stream

**Found by** an independent tester (a model).

**Symptom.** `Time,Signal,Value` with the signals 1 and 2, or 1.1 and 1.2, at distinct times stored a voltage and a frequency in the stream `Value`.

**Cause.** Numbers under `Signal` were taken for measurements unless times repeated, and decimals never counted as possible keys.

**Fix.** Beside a column `Value`, such a column is a possible key, and a few recurring numbers stop the import with the flags that decide it.

**Test.** `TestNumberedSignalsWithDistinctTimesAreNotMerged`.

**Regression.** Another independent tester (a model) showed that this fix made each measurement in the last column of `Time,Value,PMU` the name of a stream. Decimals are no longer a key by the name of a device alone. Test: `TestMeasurementsUnderTheNameOfADeviceAreNoKeys`.
