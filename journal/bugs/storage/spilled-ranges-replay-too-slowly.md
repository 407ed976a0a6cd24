# Ranges that had spilled replayed more slowly than they were written

**Found by** the simulation, and by a run of `grid-sites` on separate machines.

**Symptom.** `TestScenarioRandomFaultsAfterSpills` made no progress for 30 s with replay steps of one byte. That had been seen once before, without a known cause.
On the machines, 20 nodes spilled in the two minutes after the loss of a site, and one range still replayed after 140 s, while the flushes and replays of three profiled nodes used a third of a core each.

**Cause.**

- Each spill closes a segment, and small buffers spilled up to 25 times a second. A step of one byte replays one segment of one range, so the backlog grew faster than it was replayed. Each release also restarted the queries of that range.
- Under congestion, a replay gets an eighth of its time until the buffers are 35% full. A spill empties them, and so slowed the replay just when it had to outrun the writes.
- The buffers of replaying ranges counted toward the start of a flush, which leaves them out. Flushes of the other ranges then followed each other after 1 s, and a replay of spilled writes cannot commit during one.
- A step that had all spilled ranges was read and committed in series, and waited for any running flush. An upload of over 1 s counted as an outage, so the flush that ended a catch-up could spill again.

All but the first are from the status and the stacks of two such runs, and from reading the code. In the second, the spilled ranges never caught up, and writes stalled for over 55 s.

**Fix.** Spills are 200 ms apart. A replay keeps half of its time once its ranges hold a fifth of the buffers, and does not pause after a spill that follows no outage.
Below 70%, the buffers cause no flush that would free less than an eighth of them. A replay waits only for a flush of its own ranges, and reads half of its ranges while it commits the others.
A flush without progress counts as blocked after 5 s, unless the buffers are 75% full.

**Tests.** `TestSpillsCloseFewSegments`, `TestReplayWaitsOnlyForAFlushOfItsOwnRange`, `TestSlowFlushCausesNoSpillWhileTheBuffersHaveRoom`,
`TestReplayPausesLessAsItsRangesFillTheBuffers` and `TestBuffersOfAReplayingRangeCauseNoFlush`.

The scenario then passed 92 seeds.

**Cost.** During an outage, a node accepts at most about five times its buffer limit each second. A large replay takes more processor time from live writes.
