# One damaged byte of `rules.db` dropped all undelivered alarms

**Found by** an independent model tester, from the manual, which promised delivery at least once and also described this loss.

**Cause.** Any damage replaced the file by an empty one. The alarms of a removed or renamed rule were already kept.

**Fix.** The new file gets each queued alarm of the old one whose checksum is right. A scan of all bytes would find more, but also delivered alarms in free pages, and could send a `raised` without its `cleared`.

A second independent model tester damaged each page in turn. A damaged list of free pages lost all alarms, because bbolt panicked with the exclusive lock, which the salvage then waited for. The check now takes the shared lock.
A damaged leaf ended its queue, which is now read from both ends.

**What remains.** The file is the only copy, so a damaged alarm is lost. So are those below a damaged page that leads to their queue or between two damaged leaves, and all of a truncated file.

**Test.** `TestDamagedStateKeepsIntactEvents` and `TestDamagedPageKeepsTheEventsOfOtherPages`.
