# Small writes wait and share messages

## Problem

A message costs about 60 µs and a point 0.1 µs, so the cost followed collectors times nodes times calls. The 4.8 M points/s of `fleet` from
200 collectors stalled writes for 3 to 14 s without a fault. Under overload, a client also let its fast links run ahead by the whole buffer,
although a write completes only with its slowest one.

## Design

| Need | Chosen | Rejected by reasoning, and not built |
| --- | --- | --- |
| Fewer requests | Nodes advertise an interval, and a queue releases all links in one round | A timer for each link: the write waits for the last one, and nothing can share a message to an aggregator |
| A fast lone write | No interval up to 12 producers, and one saved round | A fixed delay in the client |
| No added timer | A round starts at a submission or a tick | A timer would make the last frame of each round wait too |
| Joined frames | A part passes others that have none of its ranges | Joining only neighbors fails for a collector with several stream sets |
| Fewer records | Overlapping small writes share one record in each interval | A longer request interval: each request would still cause six more messages |
| Oldest writes first | A lead of 4 MiB over the slowest link that still progresses | Waiting for a stalled link would turn a takeover into a backlog on all links |

## Measurements

All runs are of 8 s on a 32-core virtual machine, and were read back. Cores are those of all servers from 2 to 7 s. Collectors have three sizes.
Steal time varied widely, so each row is one run. The first rows of each group alternated.

| Load | Code | Steal, cores | p50 / p99 / stall, ms | Cores |
| --- | --- | --- | --- | --- |
| `fleet` | `f6df7a1` | 8.6; 6.5 | 125 / 564 / 806; 22 / 191 / 323 | 12.4; 16.6 |
| | Paced | 5.0; 4.6 | 16 / 68 / 102; 30 / 196 / 390 | 15.2; 14.7 |
| | Paced, as in `7459cd7` | 0.1 | 12 / 19 / 26 | 13.1 |
| 32 collectors | `f6df7a1` | 2.0 | 51 / 134 / 245 | 17.9 |
| | Paced | 1.1 | 31 / 71 / 116 | 15.5 |
| | Paced, as in `7459cd7` | 0.1 | 27 / 48 / 61 | 10.8 |
| 200 collectors | `f6df7a1` | 0.3 | 1,382 / 3,088 / 3,988 | 21.3 |
| | Paced, without aggregation | 1.9 | 200 / 728 / 1,147 | 17.8 |

On a quiet host `f6df7a1` needs [19 cores for `fleet`](single-frames.md), with a median of 6 ms. Only the record interval acts on its 8 collectors,
and it doubles that median. **The goal of 8 cores is missed.** The nodes still read 61,000 requests and write as many responses each second,
and a third of the replicas' 4 cores rewrites segments. The lead window and the order of rerouted writes were not timed by themselves.

## Wrong guesses

- Self-clocking alone has no bound: with a round trip of 100 ms everywhere, waiting for one of two requests raised a simulated stall above 400 ms.
  The wait now ends at the next tick, unless the nodes advertise an interval.
- A record interval of 0.5 ms on 4 nodes saved nothing: 3.6 cores before and after. Groups of fewer than 8 nodes now have none.
