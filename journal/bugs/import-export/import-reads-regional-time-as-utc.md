# A column "NZ Time" was read as UTC

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** Dates below the headers `NZ Time` and `time_nzt` were stored 12 or 13 hours late, without a message.
- **Cause.** Outside brackets, only the abbreviations of standard and daylight time counted as zones.
- **Fix.** A header with one of a few regions, or whose only other words are a city of the IANA database, needs `--time-zone` unless it states an offset or UTC.
  Refusing every unknown word was rejected, because of headers such as `Sample Time`.
- **Second fix.** Other cities were still ignored silently, unless they were in brackets without punctuation. A proper noun as in `Time (St. Louis)` or `Time in Houston` now needs `--time-zone` too.
  No rule distinguishes `Houston Time` from `Arrival Time`, so the dates of a header with any other unknown word are read as UTC with a warning that names the column and the flag.
- **Tests.** `TestLocationInTheNameOfTheTimesIsRefused`, `TestUnlistedLocationInARemarkOnTheTimesIsRefused`, `TestUnknownWordInTheNameOfTheTimesGetsAWarning`.
