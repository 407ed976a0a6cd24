# `import` ignored stated time zones and units of times

**Found by** an independent tester (a model).

**Symptom.** `--time-zone` had no effect on serial dates, but replaced the time code of a COMTRADE record. `Time (WIB)` and `# Time zone:` were read as UTC, `GPS Time` and `Time (us)` as any Unix time.
Seven decimals compressed a record of 1999 a thousandfold. Exact float times of Parquet, and comments with a separator, were refused.

**Cause.** Zones applied only to dates, and came from a short list. Comments were dropped before the detection. The other rules each guessed where the file was ambiguous.

**Fix.** Each statement of a file or a flag is applied, or is an error that names the deciding flag. A time code takes precedence unless `--ignore-time-code` is passed, which a recorder with a wrong code needs.

**Test.** `timezone_test.go` and `TestCommentWithSeparatorsIsIgnored` in `tableimport`; `TestTimeZoneDoesNotReplaceATimeCode`, `TestTimestampsOf1999NeedAUnitIfTheStartHasNanoseconds` and `TestExactFloatTimesOfParquetAreRead`.

**Cost.** Commands with a flag that had no effect now fail.
