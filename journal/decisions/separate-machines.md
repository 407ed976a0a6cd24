# Separate machines: power loss, partitions and scale

## Problem

On one host, a killed process keeps its page cache, the kernel resets its connections, and all processes share one clock and
one set of cores. Those tests cannot show that an acknowledged write survives a power loss, or that the rate grows with the
number of machines.

## Setup

Each process had its own virtual machine: 3 coordinators (2 cores), and for every 8 nodes (2 cores) one group of 3 replicas, one
SeaweedFS volume server with its S3 gateway, and two load machines (4 cores each). In the scale runs, the SeaweedFS filer had
its own machine, with 8 cores. TLS and tokens were on, and the servers had the flags of the [deployment
guide](../../docs/deployment.md).

The traffic passes through tunnels that use the machines' own cores, with a round trip of about 2 ms, and the speed of the
processors varies by up to a factor of 2. The host took up to a third of some machines' CPU time. Each figure below is from one
run. A power loss ends the processes without closing their connections, and drops unsynced writes. The object store never
failed.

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
| They are replaced by empty machines, as the [runbook](../../docs/runbook.md) says | 128 | `65ccd0c` |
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

Every collector wrote to all nodes. Every point of every run was read back, and none was lost or doubled. Latencies are those
of the worst load machine. Unless a row names a commit, it is `5f2a93f` with the generator of `51cba6d`.

### A fixed rate, with failures

Each node received 2.4 M points/s: 625 streams at 3,840 Hz with exact timestamps, in 120 calls/s from one collector for every
4 nodes. The flush interval was 20 s, and there were 100 queries/s. One node got SIGKILL. In a silent failure, another was
partitioned and then lost power. A run lasted 25 or 30 s.

| Nodes | M points/s | p50 / p99, ms | Stall at the crash, ms | In a silent failure, ms | Worst read, ms | Echo p50, ms | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 19.0 | 14 / 95 | 180 | | 577 | 4 | |
| 8 | 18.4 | 14 / 316 | 146 | 616 | 4,313 | 4 | `80a4e00` |
| 16 | 38.2 | 32 / 148 | 208 | | 885 | 6 | |
| 16 | 38.2 | 21 / 394 | 173 | 694 | 2,766 | 5 | `80a4e00` |
| 32 | 76.2 | 51 / 189 | 303 | | 1,348 | 7 | |
| 32 | 76.5 | 32 / 596 | 248 | 895 | 2,307 | 9 | `80a4e00` |
| 64 | 152.9 | 73 / 607 | 646 | 885 | 855 | 18 | |
| 64 | 153.1 | 70 / 520 | 312 | 820 | 2,553 | 15 | `80a4e00` |

The echo is a control: one byte over TCP from a load machine to all nodes' machines at once, during the load, until the last
reply. A call also waits for the slowest node, and needs two round trips and a sync, so the tunnels explain about half of its
latency. An earlier version (`186e686`, with rounded timestamps) had a p50 of 21, 24, 58 and 151 ms.

At 64 nodes, a crash is detected after 85 to 100 ms, the seal takes 65 to 90 ms, and the reassignment as long again. That alone
nearly exhausts the goal of 250 ms. In the run with 646 ms, generators were already up to 0.5 s late before the crash.

### Saturation

The same streams in a closed loop, for 20 s, with 128 frames in each call and one collector for every 2 nodes. The rate is over
the time in which all load machines ran, without its first 2 s. It excludes the final flush, of 8 to 17 s.

| Nodes | M points/s, 16 calls in flight | Of linear | 128 in flight | Of linear |
| --- | --- | --- | --- | --- |
| 8 | 69 | | 70 | |
| 16 | 116 | 85% | 125 | 89% |
| 32 | 205 | 75% | 264 | 94% |
| 64 | 354 | 64% | 413 | 74% |

The goal of 85% is met up to 32 nodes. Streams are divided equally, so the slowest machine sets the rate: at 64 nodes the median
node was 59% busy and the busiest 81%. With 128 calls in flight, every size also had write stalls of 2.5 to 3.4 s. Nodes
disconnected lagging replicas in those runs, but the cause of the stalls was not established.

### Other shapes, on 64 nodes

With the default flush interval:

| Workload | M points/s | p50 / p99, ms | Stall at a crash, ms | Worst stall, ms | Worst read, ms |
| --- | --- | --- | --- | --- | --- |
| `fleet`, 35 s, at `0192b0e` | 5.1 | 22 / 340 | 236 | 800, in a silent failure | 239 |
| `headroom`, 65 s | 95.5 | 81 / 1,238 | 533 | 1,469 | 5,305 |

In `headroom`, all nodes reach half of `--buffer-limit` after about 50 s and flush together, which is its worst stall. Reading
its 800,000 streams back took 3.4 minutes, with the S3 servers at their limit.

### The repeat at `dbaf464`

`docs/benchmarks.md` at 89c00c8 has its figures. All 67.1 G points were read back. Clusters of 8, 8, 16 and 32 nodes ran at the same time,
and shared the coordinators' machines and the filer.

The crash stall fell to 98 to 221 ms at every size, which fits [one revision for a takeover](control-plane-cost.md). Every saturated rate rose, but
that of 8 nodes more than that of 32, so the goal of 85% is now missed from 32 nodes. The machines were different, there was no control with the old commit,
and two equal runs on 64 nodes differed by 24%, so neither change is proven to come from the code. The reports of a second fixed-rate run on 64 nodes
and of the runs with 16 calls in flight were lost; their generators exited with 0.

Three observations have no established cause:

- Three saturated runs stalled for 3.8 to 5.0 s, each from second 18 or 19.
- The fixed-rate run on 64 nodes stalled for 670 ms, about 4 s after its second takeover.
- In one saturated run on 32 nodes, without queries, two live nodes of one group were sealed for silence. Their machines were about 95% busy, with
  20% of steal time. They rejoined within 0.7 s, and their journals were released after 19 and 24 s.

### Adding and draining

48 nodes in 6 groups received 57.5 M points/s for 70 s (`80a4e00`). 16 nodes and 2 groups joined, a node was drained in 2 s, and
a group in 33 s. No write failed. The worst stall was 1,579 ms, when all 48 nodes handed ranges to the new ones at once: a range
stops serving before its handoff is committed, and the last of those handoffs took 1.6 s. The drains cost at most 730 ms.

### The stall of 1.3 s

At 64 nodes, three runs had a stall of 1.3 to 1.5 s within their first 9 s, on some load machines only, with a send lag of the
same size. The profile of such a generator had a quarter of its time in the first store to each new block. These machines return
free memory to their host, and the first access to it cost 4.5 s for each GiB. The generator collects garbage rarely, so it
allocated from new pages for its first 500 MiB, and a collector's goroutine fell behind. `phasorbench` now touches that memory
before the load. The stall did not recur at the start, but generators on busy hosts still lagged by up to 0.5 s later, and by 1
s in `headroom`.

The same profile run showed `codec.findMatch` at 37% of a node's CPU. C37.118 rounding at 3,840 Hz has a period beyond the
search window, so a chunk's timestamps take 54 µs, against 1.3 µs at 120 Hz. Comparing two partial sums before each candidate
gained nothing (59 µs). The tables above use exact timestamps for that reason, and that cost remains.

## The runbook

Five machines with 2 cores ran the units of `deploy/systemd` from a release archive, under systemd 252 as the init process of
its own namespaces. The load was 2,000 streams at 120 Hz, with both checkers. Neither found a violation or a lost write.

| Procedure | Result |
| --- | --- |
| Rolling restart of all 9 servers | No failed write of the Go client. Worst write stall 580 ms, and read stall 5.8 s |
| An empty disk for a replica, then for a coordinator | No problem in `status` after 2 s |
| A blocked seal and `attest`; a waiting coordinator and its `attest` file | As described |
| Add nodes; drain one, and cancel; add a group, and drain the old one; go from 3 to 5 coordinators | The node drained in 1.2 s, and the group in 12 s |
| A machine with all three roles is destroyed and replaced | Worst write stall 755 ms. No problem 2 s after its start |
| All coordinators' disks are deleted, and `restore` runs 6 s later | Write stall 16.6 s, and 5.5 s after the fix below. Read stall 21 to 23 s |
| Two of three replicas lose their disks, without load | `restore --replace --accept-data-loss` finishes, and warns |
| The backup unit; the collector's unit, killed, with no device | Both run |

A coordinator or a replica at a new address, an external etcd and the rotation of certificates were not tried on these machines.
One run had the restore, the blocked seal and the coordinators' outage within a minute, and a read stall of 53 s.

## A soak

`soak --scale 0.125` ran for 50 minutes on one machine with 8 cores, with a retention of 10 minutes (`f55bcea`). It passed with
453 faults, 204 takeovers, none of them unexpected, and a worst write stall of 811 ms. The read-back took 11 s. Goroutines,
descriptors, journal bytes and the memory of replicas stayed flat, and a node had 112 to 136 MiB every 10 minutes. The generator
grew from 670 to 890 MiB, as it keeps a record of each call. Two sizes grew, for one reason: a timer of 5 minutes restarted
whenever its process was killed.

| Size | Before | Cause | After, with a retention of 2 minutes |
| --- | --- | --- | --- |
| Object store | 30 MB more each minute, to 2.1 GB; 0.7 GB were referenced | Each new garbage collector restarted the compaction delay | 133 to 451 MB from minute 4 to 20, with no trend |
| etcd | 39 MB | A member compacts only after it has run for `--etcd-history`, which is now 1 minute | 4 MB |

## Long read stalls

The stalls after a restore and in a rolling restart were reproduced on one host, with 3 nodes, the default of 16,384 ranges,
2,000 streams at 120 Hz and 100 queries/s. Two timeouts of 10 s in a row were a wrong guess. A replay step was limited only by
bytes, so it covered all 5,461 ranges of a node, with one RPC each, and an awaited range was committed only with the last of
them, once for each pending slice. While a query waits, a step is now filled up to only 256 ranges.

| Worst write / read stall, s | Before | After |
| --- | --- | --- |
| `restore`, 3 s after the loss of all coordinators | 6.7 / 12.3; 9.6 / 14.5; 7.7 / 13.1 | 9.0 / 9.8; 7.0 / 7.6; 10.4 / 11.0; 11.4 / 12.5 |
| Rolling restart | 0.9 / 4.9; 1.1 / 5.1; 0.9 / 5.0 | 1.1 / 1.6; 1.0 / 1.2; 1.3 / 1.6; 1.3 / 1.7 |

All processes shared 5 cores of an overloaded host, whose load average rose to 480, so these runs cannot show whether the write
stall changed. One more run of the old version in each row did not finish. Nodes also spent 3 s on a drain that could not commit
after the config store was replaced, and now skip it.

The [read of 21 s on 64 nodes](independent-check.md#the-first-check) was not reproduced. Two S3 attempts that time out, with their backoff, would take that long. A
read is now hedged after 1 s, which was tested only on a mock. A stalled upload in the replay after a handoff would fit as well,
and is not hedged. In the second check, HTTP requests of 7 and 15 s had gone to the node that had failed.

## What failed

| Failure | Cause | Change |
| --- | --- | --- |
| A coordinator refused a host name in `--peer-listen` | etcd binds only to IP addresses | The name is resolved first |
| `phasorbench history` could not connect | It had no TLS flags | It has those of the other clients |
| The guide said that no clock matters except for certificates and retention | S3 signatures contain the time | The guide is corrected |
| Nodes waited for ever on a new SeaweedFS server | They list the bucket before their first write, which used to create it | The recipe creates the bucket |
| 9 of 16 load machines exited at their start | A range moved while a stale client was opened, during the first rebalancing | The load started later. The prober now retries |
| The first 64-node run could not flush, and was abandoned | All SeaweedFS volumes were on one server: `weed server` created them locally when another volume server had the same gRPC port | Distinct ports |
| The rolling restart's loop never ended | The environment file had no `PHASORDB_URL` | It has one |
| With TLS, a coordinator without `--etcd` waited for ever | It dialed `0.0.0.0`, which no certificate names. Servers also ignored `PHASORDB_ETCD` | It dials loopback, and servers read the variable |
| A restore took 10 s longer than necessary | Nodes waited for HTTP requests that could not complete | They exit at once if the config store was replaced |
| The command after the loss of two disks was refused | `status` and the runbook omitted `--object-store` | Both have it |

Two live nodes were sealed for silence, both under heavy queries. One received 640 queries/s in the abandoned run. The other was
in the read-back of a saturation run, with no writes, on a machine that failed entirely 10 minutes later; the cause is unknown.
[Bursts of TLS handshakes](query-admission.md#tls-handshakes-starved-the-heartbeats) are a probable one.
A node that stops, or moves to another group, is logged with the same reason.
