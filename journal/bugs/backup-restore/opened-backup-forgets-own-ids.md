# A refused name overwrote another stream while a backup opened

- **Found by:** an independent model tester.
- **Symptom:** a stream had the ID that another name derives. In the first seconds of a cluster that was opened from a data backup, a write to that name got 200 and replaced the stream's points.
- **Cause:** the backup copied a list of settings, which lacked the set of such IDs and the reserved names. The opened cluster checked nothing until it had listed all streams again.
- **Fix:** it copies all settings except the retention, so a new one is no longer omitted by default.
- **Test:** `TestDataBackupHasTheIDsThatStreamsHaveTakenFromOtherNames`. The tester's write is refused.
- **Cost:** none. A backup from before format version 6 has no such set, like the cluster that made it.
