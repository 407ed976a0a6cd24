# A COMTRADE export showed a breaker operation that never happened

- **Found by** an independent tester (a model), on real processes. Release 8e01133 has the bug too.
- **Symptom.** A Boolean stream was always 1, and slower than another column. In an export that began between two of its samples, its digital channel rose from 0 to 1.
- **Cause.** A digital channel cannot mark an absent value, and its state began as 0.
- **Fix.** Such a stream [has no digital channel](exports-invent-digital-values.md).
- **Test.** `TestCOMTRADEInventsNoDigitalValue`.
