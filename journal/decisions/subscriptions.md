# Subscriptions

## Problem

Polling 500 streams either missed up to 8% of the points, or read each of them 18 times. A subscription must resume after the failure of any server, from a cursor
of at most 4 KiB, with 16,384 ranges on up to 256 nodes. It may pin no journal segment.

## The cursor

| Option | Size | Objection |
| --- | --- | --- |
| A position for each range | Over 64 KiB | Too large |
| A sequence number for each journal | About 4 KiB at 256 nodes | Every event carries it. It must also say which epochs are complete, after their journals are deleted. |
| A time | 8 bytes | A new owner with a slow clock hides its first writes. |
| **The sum of all epochs, and then a time** | 31 characters with the cluster ID and a checksum | It is the minimum over all ranges, so resuming repeats about one heartbeat. |

Only the last was built. Each transfer raises the sum, and a former owner cannot have seen that sum while it owned the range. The order within a range therefore needs no clock.
The config store's revision would do the same, but it restarts at a restore, and nodes that watch different keys do not agree on it.

## Catching up

A node keeps one log of committed mutations for all of its subscribers, and none without any. A commit then costs one atomic load. Beyond the log, a range
catches up from its [changed intervals](changed-intervals.md).

- Buffers have no stamps, so a catch-up repeats up to a flush interval. If all ranges of a node did that together, a round could outlast the log, and the next
  round would repeat the same data for ever. Ranges therefore join in batches of 32, and live ranges have priority.
- Journal records have no stamps either, so a takeover would repeat up to 5 minutes of its ranges. A connected client also knows the end of the last closed segment, and
  the new owner skips the slices up to it. A cursor has no room for that, so a subscriber that loses its own connection in the same failure gets the longer repetition.
- The first version (c2e7dd7) sent the deltas of small slices directly, and otherwise waited for the replay. Computing the changed intervals from the end of the slices (d4654f2)
  replaced both ways.

## At the user's size

Runs of 15 s, with 64 nodes and the load on 32 cores that also had other work. Writes alone took 53 to 131 ms at p99.

| Workload | `delivery_p50_ms` | `delivery_p99_ms` | `max_delivery_stall_ms` |
| --- | --- | --- | --- |
| `fleet-subscribe` | 0.59, 0.72 | 23, 29 | 59, 65 |
| `fleet-subscribe-all` | 0.56 | 63 | 96 |
| `fleet-subscribe-crash` | 0.51 | 462 | 726 |

At load averages of 130 to 420, `fleet-subscribe` had a p99 of 172 and 174 ms, and `fleet-subscribe-crash` fell 13 s behind. No point was missing.

## Waking the sessions

One subscriber to 500 of 5,000 streams through HTTP, on 8 nodes that each commit 960 times a second. Three alternating runs of 6 s, on a machine with other load:

| | Node CPU seconds | `delivery_p50_ms` | `delivery_p99_ms` |
| --- | --- | --- | --- |
| No subscriber | 10.7, 10.8, 11.9 | | |
| **At each commit** | 21.8, 24.8, 25.5 | 0.43, 0.36, 0.30 | 6.2, 2.8, 1.3 |
| At most every 3 ms (da4df16) | 18.5, 17.5, 19.7 | 3.1, 3.1, 3.2 | 4.7, 6.4, 4.5 |

The pause saves a fifth of the CPU time and uses a third of the permitted delay, so it was removed. The cost of a subscriber on such lightly loaded nodes is still high,
and was not profiled.

## What failed

- One of 1,000 simulated seeds stalled a subscriber for ever. The description of a layout lists the streams of all of its ranges, and the session looked up one
  whose range had since moved. It could also have selected a stream whose range was still catching up. Descriptions are now limited to the ranges of the group that reads them.
- In 4 of 100,000 seeds, a subscriber missed a stored write. The config store was lost just after a seal, and the restore ended that journal later, with
  unacknowledged records of a single replica. The subscriber had already joined the next epoch, so the new owner skipped the longer slice. A position of an
  earlier generation now skips nothing. Cursors were not affected, because those records get a stamp of the new generation. For that reason, the check
  now requires only the writes that were effective when it recorded a bound. It still fails in all four seeds without the fix.
- A subscription to 40,000 streams first fell 12 s behind. The guess was contention for the client's mutex. The profile showed the benchmark's own record of the
  deliveries instead, with two thirds of the subscriber's CPU time.
- JSON takes about 100 ns and 46 to 100 bytes for each point, on one processor for each subscription. Through HTTP, all 40,000 streams arrived complete,
  but fell 11 s behind in 15 s. The Go client keeps up.

The simulation's 100 seeds detect each of four deliberate defects: skipping too much of a slice, a cursor that ignores the ranges that catch up, a relocation
that loses versions, and a catch-up without deletions.
