# One damaged byte of `rules.db` dropped all undelivered alarms

**Found by** an independent model tester, from the manual, which promised delivery at least once and also described this loss.

**Cause.** Any damage replaced the file by an empty one. The alarms of a removed or renamed rule were already kept.

**Fix.** The new file gets each queued alarm of the old one whose checksum is right. 

A second independent model tester damaged each page in turn. A damaged list of free pages lost all alarms, because bbolt panicked with the exclusive lock, which the salvage then waited for. The check now takes the shared lock.
A damaged root or branch page still hid all alarms below it, and reading a queue from both ends passed only one damaged leaf.
The salvage now also scans the bytes of all pages that are not free. An alarm's checksum covers its key and its queue, so it needs no page that leads to it.
Free pages can have delivered alarms, and a `raised` without its `cleared`. They are scanned only if both the tree and the list of free pages are unreadable, as after a truncation.

**What remains.** The file is the only copy, so an alarm whose own bytes are damaged is not sent. The other queue of its rule has it only while that is undelivered too.

**Test.** `TestDamagedStateKeepsIntactEvents` and `TestDamagedPageKeepsTheEventsOfOtherPages`.
