# One failing spool file kept all later frames in memory

**Found by** reading the code.

**Symptom.** During an outage, the writes or the syncs of one file kept failing. The later segments then stayed in memory although the disk accepted other files. At `--memory-size`, the collector dropped frames.

**Cause.** `WriteFiles` ended at the first failed write, and `SyncFiles` took only the oldest segment.

**Fix.** After a failure, each call continues with the segments whose files have never failed. The marker of an unclean stop stays at the oldest unwritten frame.
Trying every segment in every call would encode the whole memory every 50 ms while a disk is defective.

**Cost.** A defective disk gets one more attempt for each segment. A segment that has failed once waits in memory for as long as an older one keeps failing.

**Tests.** `TestFailingFileDelaysNoOtherSegment` and `TestFailedDiskGetsOneRetryInEachCall`.
