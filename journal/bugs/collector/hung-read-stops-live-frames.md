# A hung read of a spool file stopped all live frames

**Found by** an independent model tester.

**Symptom.** With each read delayed by 40 s, no live frame reached the healthy cluster, and nothing was logged.

**Cause.** The sender's only goroutine read the files of the backlog itself.

**Fix.** Another goroutine reads them, one at a time. A read that takes over a second is logged, and new configurations no longer wait for it. A failed file waits four times as long as its read took.

**Test.** `TestHungReadDelaysNoLiveFrame`.
