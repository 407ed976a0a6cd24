# The collector overwrote points after a clock went back

- **Found by** a model that read the code for the list of known bugs.
- **Symptom.** Stored points were replaced after a ninth repetition, beyond 64 intervals, after a kill, and by a second or new collector.
- **Cause.** Only the collector's own record of used times protected them. That record forgot short intervals, and was up to a second old at a kill.
- **Fix.** The record never forgets a time, and is extended after a kill. A frame beyond the last overlap number goes to a file. The sender compares frames with the
  stored points when they are not later than the device's last one. A read before every write was rejected for its cost, and so was a synced record before every write.
  A new collector whose token may not read has no way to learn of stored points, and still overwrites them.
- **Test.** `history_test.go` of package `acquisition`. `TestNewCollectorWithoutReadAccessOverwritesNothing` shows the remaining case.
- **Cost.** One more query at a start. A [later fix](collector-overwrites-redundant-collector.md) added others.
