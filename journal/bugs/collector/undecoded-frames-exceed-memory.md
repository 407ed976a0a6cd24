# Undecoded frames queued in memory while the disk was full

**Found by** an independent model tester.

**Symptom.** With `--memory-size 16MiB`, a full disk and a device whose clock had stopped, the collector grew to 509 MiB in 60 s.

**Cause.** The queue for `.undecoded` files was bounded only by the limits of the files.

**Fix.** After a failed write, the queue takes at most a sixteenth of `--memory-size`. Further frames are counted as dropped. The report after a kill includes the queued ones.

**Test.** `TestUndecodedFramesStayWithinTheMemoryLimitWhileTheDiskIsFull`. The tester's script then showed 60 MiB.
