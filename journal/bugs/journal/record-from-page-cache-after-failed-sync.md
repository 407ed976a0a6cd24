# After a failed sync, a restarted replica counted a record that its disk lacked

- **Found by:** an independent tester (a model), by reading. It was shown only on the in-memory disk, and not on a failing device.
- **Symptom:** without `O_DIRECT`, a replica that restarts after a failed `fdatasync` reads the record from the page cache. It then counts as a copy,
  for example of a seal's tail. A loss needs further faults.
- **Cause:** Linux marks pages clean after a failed writeback, so the sync at the start succeeded without writing them.
- **Fix:** a start syncs each log file, drops its cached pages, and then reads it. Repair replaces what the disk lacks.
  Other files are renamed only after a successful sync.
- **Rejected:** writing the log again, which would add up to 4 GiB of writes to each start.
- **Test:** `TestOpenAfterAFailedSyncRestoresOnlyWhatTheDiskHas`.
- **Cost:** without `O_DIRECT`, a start reads the log from the disk, as it already does with it.
