# The Go client reported conflicts only to an observer

**Found by** an independent model tester, from the manual.

**Symptom.** After a collector had received a correction of a placeholder, a Go program got the placeholder without any sign. HTTP, Python and the commands warned.

**Cause.** The client's executors watched only for expired data.

**Fix.** Methods with warnings return `conflicts`, and the others log it unless the caller has an observer. Which run is right cannot be known, so an error would only stop programs until an operator has chosen, and for good, because a preference removes no conflict.

The test showed that `ScanExcursions` dropped every warning that follows its scan, also `expired`, because it left its own collector in the executor.

**Cost.** One more request for a scan that has a conflict.

**What remains.** An export has the preferred run and that warning. Kept statistics have only the preferred run, and no longer report the conflict.

**Test.** `TestConflicts/WarningOfTheGoClient`.
