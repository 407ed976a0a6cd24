# Released records stayed in the shared log for over 60 s

- **Found by:** an independent reviewer (a model). An independent tester (a model) showed it on real processes.
- **Symptom:** one node flushed every 2 s and another never, at 1 million points a second. On a replica that shared its processor with 24 busy loops,
  log files remained for over 70 s. The quota returned in time.
- **Cause:** a log file stayed until all unreleased segments in it were rewritten. Their deadline of 45 s began only after the previous batch of
  rewrites, and a starved replica rewrites more slowly than records arrive. An oversized segment kept its log files until its release.
- **Fix:** the deadline begins when `Maintain` first sees the segment. 50 s after the first release in a log file, or 30 s while rewrites are late,
  the replica copies the remaining records to a new file without decoding them. Overdue rewrites pause meanwhile.
- **Rejected:** the earlier deadline alone, with which the tester measured 76 s. Appending the copies among new records, from where they had to be copied again.
- **Tests:** `TestReleasedRecordsLeaveTheLogWithinAMinuteWithoutRewrites`, `TestRewriteDelayOfASegmentRunsDuringEarlierRewrites`,
  `TestRecordsSurviveAPowerLossAtEveryDiskOperationOfACompaction`.
- **Cost:** a record whose rewrite is late is written once more. No format changes.
- **Still open:** reclamation no longer waits for rewrites, but with 24 busy loops the copies are too slow as well: one step of 64 MiB took 8 to 11 s.
  On a shared host, the oldest log file reached 68 to 75 s in seven runs, against 46 s without the busy loops.
  `TestKnownIssueReleasedRecordsStayIfCopiesAreSlowerThanWrites` is an expected failure.
- **A second attempt:** copying after 30 s on every replica. Counting only files with records of the flushing node, the oldest reached 64 s after 150 s and was still rising,
  against 70 s without the change, in one run each. The copies are slower than the writes, so no delay bounds the age, and the change was dropped.
  Punching holes for the released entries would need no copy. It was not built.
