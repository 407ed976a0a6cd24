# Each failure added a replay step

**Found by** an independent model tester, who killed the owner of a key of 40,000 streams about 18 times on saturated processors. Snapshots waited for 59 to 167 s.

**Cause.** A step read only the first pending slice of each range. Each step rewrites the edges of all streams of its range, which took about 3.4 s, however short the slice was.

**Fix.** A read that reaches the end of a slice continues with the next inherited one, within the same budget. The commit completes all of them. Every mirror since 0.4.0 already removes any number of slices before the flushed position, so no format changes.

- A failed read of a later slice keeps the earlier ones in the step.
- Each slice counts as 16 KiB, so a step has no more reads than before.
- A spilled slice keeps its own step, because only that commit excludes the node's flushes.
- Subscriptions get the blocks of a step in one call. With a call for each slice, a subscriber that arrived between two would have had a tail without the earlier slice, and missed its points.

**Tests.** `TestStepReadsConsecutiveSlices` and `TestScenarioSlicesOfSuccessiveOwnersShareReplaySteps`. The random seeds must reach such a step, and a flush of the model in `ownership_test.go` completes any number of slices.

**Measured.** All servers on four cores, 40,000 streams at 1 Hz, 2 GiB of buffers, a store with 20 ms of latency. The store was down during 18 kills. One run each:

| | Replay after the store's return, s | Peak memory of the node, MiB |
| --- | --- | --- |
| Before | 63 | 731 |
| After | 22 | 884 |

The tester's own script was not available.

**Cost.** An unreachable journal of a later slice delays the step by the timeouts of its read, which before delayed only the next step.

**Still open.** A step holds about three segments of such a key for each 512 MiB of buffers, and after an outage it first grows from 64 KiB. So the steps still follow the number of segments.
