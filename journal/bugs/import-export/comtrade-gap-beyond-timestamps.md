# A gap beyond the 32-bit timestamps of a COMTRADE record is shortened

**Found by** an independent reviewer (a model).

**Symptom.** In a record without a sample rate, a gap of 80 minutes is imported as 8 minutes 25 seconds.

**Cause.** The writer reduced its microseconds modulo 2^32.

**Fix.** None is possible in the reader. Samples at 0 and 4,800 s, and samples at 0 and 505.032704 s, give the same `.cfg` and `.dat` bytes: the numbers are consecutive, and the configuration has no end time. Refusing both would refuse every record without a rate. A decrease that no short gap explains is an error, and PhasorDB's own exports never overflow.

A trigger after the gap does show it, because its time is then beyond the range of the timestamps. The import warns of that.

**Tests.** `TestIrregularRecordsAreReadOrExplained`, and the expected failure `TestKnownIssueAmbiguousFiles`.
