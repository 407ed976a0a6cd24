# A full disk and one blocked device made a collector drop all frames

**Found by** an independent model tester.

**Symptom.** An outage filled the spool's file system while one device was blocked. After the outage, the memory stayed at 6.5 MB for a limit of 4 MiB, and every new frame of every device was dropped.

**Cause.** The sender shrank every segment of the backlog. Each replacement stayed in memory, because the disk had no space for it, and nothing bounded their sum. A segment whose first write had failed also counted as stored.

**Fix.** While half of the memory is in use, only one replacement waits for the disk. The disk then stays full until the blocked device is written, and only that device loses frames.

**Test.** `TestReplacementsOfAFullDiskLeaveMemoryForOtherDevices`.
