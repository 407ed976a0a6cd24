# The cost of `grid`, and of a thousand small collectors

## Problem

One host with 32 virtual cores stored 47 M of the 96 M points/s of `grid`. `substations-1000-keys` needed 19 cores for 4.8 M points/s. The goals are 18 and 4 cores. **Both are still missed.**
The profiles are from `perf` with the kernel's frames. "Shared" means 5 CPUs of a busy host, where the same run varies by a quarter.

## Roofline

| Resource | `grid` needs | The host has |
| --- | --- | --- |
| Disk | 2.7 bytes for each point on three replicas, and 3 in objects at this flush period: 1.07 GB/s | 1.0 GB/s, for three writers of 256 KiB with a sync each |
| CPU of the generator | 5.5 to 6.5 cores, of which the client's encoding takes a quarter | |
| Nodes, without flushes | About 10 cores | |
| Flushes | 800,000 streams every 6 to 10 s, at 60 to 100 µs: about 8 cores | |
| Replicas and coordinators | 4 cores | |
| All CPU time | 28 cores | 32 |

So one disk cannot sustain `grid` at any CPU cost. On `tmpfs`, the load ran at 96 M points/s with a longest write of 66 ms until the flushes began.

The flush period follows from the quota of 6.66 GB. A record without a segment file counts twice, a log file stays until its last journal has flushed, and nodes flush from half of the directory on.
The log therefore holds only about a third of the quota.

## Changes

| Change | Part of the profile before | After |
| --- | --- | --- |
| A batch of streams is flushed on its range's goroutine, and on further ones only after a wait or a whole quantum. Each stream had a goroutine and a slot | Nodes: 7% for growing stacks, 3% for slots | Under 1% each |
| A flush decodes tails into pooled memory, and takes the latest point from the tail | Nodes: 4.3% and 2.2% | 2.5% and under 0.7% |
| The leaves that a late frame changes are read together for 64 streams | One request for each stream | At most one for 10 streams, in a test |
| These three and the next row together. A sixteenth of `grid`, shared, one pair of runs: M points for each CPU second | 2.12 | 2.66 |
| In a group that flushes within 45 s, a journal with a third of the mean rate counts as busy. Nodes below 2.8 MB/s were rewritten just before their flush | Replicas: 32% | 8%, after a handoff |
| A query of up to 8 streams copies their points from the queue, and does not apply it | Nodes: 15%. Median read of 19 ms | 1%. 8 ms |
| A flush computes the digest of equal time columns once. The first limit of a tail has 4 values instead of 512, so that columns are equal | Nodes in `peer`: 5% | Under 0.5% |
| The watches of a node share each change of the routes | Nodes during handoffs: 5% | Under 1.3% |
| An outline visits each range of a layout once, not each column | Replicas: 7% | Under 3% |

With four first limits, a quarter of the streams of a device compress at the same frame, once after each flush. That burst was not measured by itself.

The profile of a flush is now flat: a fifth is compression, a sixth garbage collection, and no other part has a tenth. Late frames make it compress each point 1.7 times.

## The storm of probes

With keys, each collector does write to one node. A third of the nodes' time in `substations-1000-keys` was TLS handshakes and tunnels. Any acknowledgement after 50 ms started a race of paths,
the races delayed further acknowledgements, and a producer forgot within a second that its path had been intact. Three rules changed:

- A race tries no further forwarder once the late acknowledgement has arrived.
- A producer with one link halves a raised threshold of up to 200 ms in 16 s instead of 1 s. With 16 links or more, nothing changes. The cost is that a real fault of the path, soon after a false alarm, is found up to 150 ms later.
- A failed connection through a forwarder that has lost its ranges returns to the default path without a probe. Its race used to wait behind thousands of others.

In one run each on 32 cores, the first two rules took the nodes from 13.3 to 8.4 cores, and no handshake remained in their profile.

What remains is the price of messages: 62,000 requests a second at about 50 µs, and 8,000 records. A request interval of 45 instead of 16 ms would remove two thirds of the requests.
It was not chosen, because it would add 15 ms to the median of every collector, and would still miss 4 cores: the replicas and the coordinators use 3.9.

## Results

These are single runs on 32 cores, on the disk and read back. The earlier figures are from another machine of that size.

| Workload | Earlier | Now |
| --- | --- | --- |
| `grid --secure --scale 0.5 --duration 25s` | Not run | 48 M points/s on 16.4 cores, with a p99 of 40 ms |
| `substations-1000-keys-host --secure --duration 40s`: cores; write stall in ms | 19; 1,854 | About 18, and 13.7 before the kill; 917 |
| `fleet-keys --duration 25s`: M points for each CPU second | 0.81 | 0.81 |
| `fleet --duration 25s`: the same; write p99 in ms | 0.46; 42 | 0.50; 19 |

The nodes of `substations-1000-keys-host` used much more CPU time from the kill on, which was [a queue of probes](connection-storms.md#a-thousand-collectors-with-placement-keys).

In three alternating runs of 7 s, `peer` stored 10.0, 11.3 and 11.6 M points for each CPU second, against 9.2, 9.6 and 10.5 in release 0.4.0. A point took 1.83 to 1.85 bytes, against 1.79 to 1.80.

## Tried without a gain

| Attempt | Result |
| --- | --- |
| Four journal groups | Twelve replicas used 5.7 instead of 3.2 cores, which is what the rarer flushes saved. The host was saturated in both runs |
| Pacing records of up to 160 KiB, and gating requests of up to 96 KiB | The nodes still had 105,000 to 119,000 context switches a second. The runs differed in their memory being cold, so this is not conclusive |
| Flushes ignore congestion from 60% instead of 80% of the quota | Longest writes of 473 and 2,328 ms, against 630 and 995. An eighth of `grid`, shared |
| The client packs float32 values without conversion instructions | 6.5 instead of 7.5 ns for each point, which is 0.1 cores |

## The reserve for rewrites

A record without a segment file counted twice in the directory. The quota now reserves an eighth, or one segment of each journal, which suffices to empty the oldest file of the log.
A rewrite that does not fit waits, and its segment is read from the log. The disk still reserves a file for every record, because a full disk has no slack.

The wrong guess was that this doubles the flush period. The log holds about 2.5 times the unreleased bytes, because each of its files waits for the slowest journal, so the future files were under a third of the sum.
These options were calculated, and only the chosen one was built.

| Nodes flush at | Log at that time, of the quota | Space left for writes, of the quota |
| --- | --- | --- |
| Half, with a file for each record (before) | 0.33 | 0.23 |
| Half of the directory without the reserve | 0.41 | 0.41 |
| 60% of it (chosen) | 0.49 | 0.33 |
| Two thirds | 0.55 | 0.27, and less than before once a takeover has rewritten half of the journals |

All of `grid` ran for 40 s on 32 cores with its data on `tmpfs`, three times alternately, and was stopped before its read-back. The hypervisor withheld 4 to 5 cores in the first pair.

| | Largest directory, MiB | Cores of the servers | Longest write, s |
| --- | --- | --- | --- |
| Before | 3,334; 3,090; 2,545 | 19.6 at 40 M points/s; 23.9; 23.2 | 40; 11.3; 5.6 |
| After | 4,552; 4,635; 4,530 | 20.1 at 72 M points/s; 23.4; 22.2 | 17; 8.5; 5.5 |

**The gain in CPU time is within the noise.** Each run kept up until the first flushes, which then [began together and ended too late](flush-queue.md#rounds-that-end-too-late).
A period above 45 s is no gain at all, because each replica then rewrites the older segments at about 30 ns for each point.

Allocating the leaves of a flushed node once saves 19% of the allocations of `BenchmarkIngest/wide`, and 7% of their bytes. Its time was within the noise.
