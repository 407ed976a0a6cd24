# Spills ended before a slow replay had caught up

**Found by** the developers, with a key of 40,000 streams at 120 Hz on a saturated host. Its writes stalled for 3.3 s.

**Cause.** A range kept spilling only for as long as it had been blocked, which suffices for a replay at twice the write rate. With a slower one, the buffers filled, and writes waited for the replay.

**Fix.** After that time, it keeps spilling while the replay has passed a tenth more journal bytes than were written since the cause ended. The backlog therefore shrinks, and a backfill that outruns the replay is slowed as before.
One refusal ends the spills until the next cause. Otherwise the replay would regain its credit while the producers wait, and last ten times as long.

**Failed first.** Counting spills, or the buffer bytes that each froze. Spills come in unequal pairs, and a stream's fixed memory is freed one spill late.

**Tests.** `TestSpillsContinueWhileASlowReplayGainsOnTheWrites` was an expected failure. `TestSpillsEndIfTheReplayDoesNotGainOnTheWrites` covers the limit.

**Measured.** One key wrote 2 M points/s with 128 MiB of buffers. After an outage of 70 s, the store accepted 5 MB/s, about a third more than the writes need.
In the next 210 s, the longest stall was 1.2 s before and below 50 ms after, in one run each. The setup with 40,000 streams was not repeated.

**Cost.** Such a replay can last ten times as long as its cause. Snapshots of the range wait for it, and the node's memory is no spare copy of those writes.

**Still open.** The replay of the slowest range counts, so the gain of many ranges that take turns is underestimated. A slow flush after the replay can still fill the buffers.

Undos wait for such a replay too (S180). With [a slightly different schedule](copied-directory-is-not-synced.md), seed 133 of `TestSeeds` therefore exceeded its limit of 30 s: one range spilled for 18 s after its last inherited slice.
Without the rule of the gain, its undos ended 23.5 s after the faults. No fix was tried. Ending the spills for a waiting request would stall the writes instead. `TestKnownIssueSmallGainProlongsAReplay` shows the duration.
