# Separate machines: power loss, partitions and scale

## Problem

On one host, a killed process keeps its page cache, the kernel resets its connections, and all processes share one clock and
one set of cores. Those tests cannot show that an acknowledged write survives a power loss, or that the rate grows with the
number of machines.

## Setup

Each process had its own virtual machine: 3 coordinators (2 cores), and for every 8 nodes (2 cores) one group of 3 replicas,
one SeaweedFS server and two load machines (4 cores; one of the SeaweedFS servers had 8). TLS and tokens were on. The servers
were started by hand, with the flags of the [deployment guide](../docs/deployment.md). Its systemd units were not used.

The traffic passes through tunnels that use the machines' own cores, with a round trip of about 2 ms, and the speed of the
processors varies by up to a factor of 2. Each figure below is from one run. A power loss ends the processes without closing
their connections, and drops unsynced writes. The object store never failed.

## Faults

`phasorbench run --url` wrote 5,000 streams at 120 Hz, with late, resent and overwritten batches and 100 queries/s, and
checked every point. `phasorbench history --url` ran beside it. Without a fault, the median acknowledgement took about 11 ms,
and flushes or handoffs caused peaks of up to 190 ms. The flush interval was 30 s, except at `65ccd0c`, where it was the default.

**Neither checker found a lost, doubled or stale point**, in 550 M checked points and 2.1 M recorded writes.

| Fault | Worst write stall, ms | Commit |
| --- | --- | --- |
| Power loss of a node | 538 | `6958844` |
| The same after a partition, so that no reset is ever sent | 785; 749 | `6958844`; `d74ede6` |
| Power loss of a replica; of a coordinator | Under 60, and up to 186 after the restart | `6958844` |
| A node is cut off: both ways; cannot send; cannot receive | 613; 628; 787 | `6958844` |
| A node is cut off from the coordinators only | 125 | `6958844` |
| A replica is cut off | 109 | `6958844` |
| A coordinator, a replica and two nodes are cut off together | 630 and 929; 641 | `6958844`; `d74ede6` |
| One replica's disk does 20 operations/s; a node loses power meanwhile | Under 60; 538 | `6958844` |
| Two clocks of each role step by +1 h and -1 h; a node loses power meanwhile | 166; 545 | `6958844` |
| A replica, then a coordinator, then a node is destroyed | Under 100; under 100; 646 | `65ccd0c` |
| They are replaced by empty machines, as the [runbook](../docs/runbook.md) says | 128 | `65ccd0c` |
| Then another replica, another coordinator and another node lose power | 532 | `65ccd0c` |
| All coordinators are without power for 5 s | Under 200 | `6958844` |
| Two replicas are without power for 5 s; all three | 5,561; 5,724 | `6958844` |
| All servers are without power for 5 s | 10,385; 9,758 | `6958844`; `d74ede6` |
| All servers are partitioned and lose power, for 5 s in all | 11,122; 10,477 | `6958844`; `d74ede6` |

A power loss costs the 500 ms silence timeout even though the machine is back at once. After a total outage, the config store
was ready 0.7 s after the first member resumed, and the ranges were reassigned 2.1 s later. That is the time that a restarted
replica gives a journal's writer to connect.

**The test can fail.** With the `Sync` call removed from `sharedlog.Log.Append`, one power loss of all servers gave
`lost_points=3711194`, and 26,128 lost writes and 36 order violations in the history. `status` reported no problem, because all
three replicas had forgotten the same records.

The longest read stall was 23.8 s, in the run with the clock steps. S3 refused the requests of both nodes with wrong clocks.
The first was sealed after 11 s of failed flushes, some of its ranges went to the second, and that took another 11 s. Writes
continued. More such nodes in a row would exceed 30 s.

## Scale

Each node received 2.4 M points/s: 625 streams at 3,840 Hz, in 120 calls/s of 32 frames from each collector. There was one
collector for every 4 nodes, and each wrote to all nodes. The flush interval was 20 s, a run lasted 30 s, and one node got
SIGKILL after 16 to 20 s. All sizes stored their objects on the same 7 SeaweedFS volume servers. Every point was read back, and
none was lost or doubled.

| Nodes | M points/s | Of linear | p50 / p99, ms | Stall at the crash, ms | Worst stall, ms | Reassigned, ms | Worst read, ms | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 19.2 | 100% | 21 / 102 | 158 | 178 | 52 | 1,282 | `186e686` |
| 16 | 38.4 | 99.9% | 24 / 150 | 203 | 215 | 69 | 376 | `186e686` |
| 32 | 76.7 | 99.9% | 58 / 255 | 358 | 358 | 98 | 762 | `186e686` |
| 64 | 153.4 | 99.9% | 151 / 1,385 | 358 | 1,473 | 110 | 1,769 | `186e686` |
| 64 | 153.3 | 99.8% | 164 / 1,215 | 323 | 1,292 | 142 | 2,389 | `44028bd` |

Latencies are those of the worst load machine. Reassignment counts from detection. There were only about 10 queries/s in all, so the
read figures understate the stall. No healthy node was taken over.

The load is open loop, so "of linear" says that the offered rate was sustained. It is not a ratio of maximum rates. 8 nodes
also sustained 23.9 M points/s, with a stall of 286 ms; no size was driven to saturation.

The rate scales, and the latency does not. A 250 ms stall is met up to 16 nodes only.

- A call waits for the slowest of all nodes, and with 64 some node is always flushing through its tunnel on two cores.
- Messages for each node grow with the collectors. A sampled node was 33% busy at 8 nodes and 48% at 64, over half of it
  outside user mode. A replica stayed near 35%. A coordinator grew from 8% to 41%, which was not profiled.
- The stalls above 1 s came 6 to 7 s into the run, long before the crash, on some load machines only. Their send lag was
  up to 1.4 s, so the generator was late or blocked. The cause was not found.

## What failed

| Failure | Cause | Change |
| --- | --- | --- |
| A coordinator refused a host name in `--peer-listen` | etcd binds only to IP addresses | The name is resolved first |
| `phasorbench history` could not connect | It had no TLS flags | It has those of the other clients |
| The guide said that no clock matters except for certificates and retention | S3 signatures contain the time | The guide is corrected |
| Nodes waited for ever on a new SeaweedFS server | They list the bucket before their first write, which used to create it | The recipe creates the bucket |
| 9 of 16 load machines exited at their start | A range moved while a stale client was opened, during the first rebalancing | The load started later. The prober now retries |
| The first 64-node run could not flush, and was abandoned | All SeaweedFS volumes were on one server: `weed server` created them locally when another volume server had the same gRPC port | Distinct ports |
| 25,000 streams for each node at 120 Hz: the read-back had not finished after 2 minutes | It needs several S3 requests for each stream, and SeaweedFS was the busiest process | Fewer, faster streams. That shape is cheaper for a node, so the table does not cover many slow streams |

In the abandoned run, one live node was also sealed for silence. It was the workload's victim, to which each of the 16 load
machines sent 40 extra queries/s. Later runs named no victim.
