# The collector dropped frames while its spool was empty

- **Found by** an independent tester (a model).
- **Symptom.** Ten spontaneous devices with 10,000 streams at 120 Hz lost 8 to 42% of a 66 s run, with no fault.
- **Cause.** The minute of frames that waited for a configuration became one queue entry, and the next batch of each device got the same capacity.
  The queue counted capacities, and refused whatever exceeded the memory limit without regard to the spool.
- **Fix.** A batch has at most 1 MiB and an entry 16 MiB. The queue admits an excess while the spool has space for it, its last write succeeded, and the
  excess is under 30 s old. A second list in front of the queue was rejected, because it would have no mirror files.
- **Test.** `TestHeldFramesThatExceedTheMemoryLimitAreSpooled` and `TestMemoryLimitAppliesIfTheSpoolMakesNoProgress`.
- **Cost.** With a hung disk and no cluster, memory exceeds `--memory-size` by 30 s of frames.
