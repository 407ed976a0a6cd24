# `import` applied a decimal mark and a sample rate without evidence

**Found by** an independent tester (a model).

**Symptom.** After 1,000 rows of integers, `49,950` was stored as 49950. Beside a device at 60 Hz, the times of one at 30 Hz were up to 483 ms early.

**Cause.** A sample without any mark selected the point. The range of `SampleNumber` in the first rows was applied to all keys, and never checked.

**Fix.** Without a mark in the sample, each cell whose value depends on it is refused. A key is refused if it never reaches the last sample number, or ends three consecutive seconds at the same lower one.

**Test.** `TestDecimalMarkThatTheSampleLacksIsNotGuessed` and `TestSampleNumbersOfALowerRateAreRefused`.

**Cost.** A file with semicolons whose fractions all have the form `1.250` needs `--decimal-mark`, unless its times have a decimal point.
