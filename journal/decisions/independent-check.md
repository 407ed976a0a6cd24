# Independent checks

`phasorbench run` and `phasorbench history` share the assumptions of the code that they check. So a third checker was written
twice, from the documentation alone, by a model that had not written the code. Neither is kept. They ran beside the other two on
[separate machines](separate-machines.md), with TLS, tokens and SeaweedFS. Each figure is from one run, on tunneled networks and
unequal processors. These power losses keep direct writes, so they cannot detect a missing sync of the shared log.

## The first check

A cluster of 6 nodes and 2 groups ran under all three checkers. The third
recorded JSON and line protocol writes, deletes, imports, two collectors and refused requests. It detected unrecorded deletes,
and six kinds of alteration of its record. At `3d8678b`, 15 minutes had 37 random faults, four power losses of all servers (two
followed by old or empty disks), a full quota, and power losses during takeovers at 9 M points/s. **No point was lost, doubled or
stale**, in 1.9 G checked points, 2.1 M recorded writes of the Go client and 0.9 M over HTTP. Without the loss of a majority or of
the object store, the worst write took 8.5 s and the worst read 15 s, both over HTTP.

`fleet` ran on 64 nodes for 30 minutes without faults (`9219fc0`), with **no takeover**. The worst write stall was 662 ms, during a
rebalancing, and the worst read took 21 s, for an unknown reason. Its read-back failed on points that a retention had deleted,
because `--retention` was not passed with `--url`. The last 6.5 minutes, 2.0 G points, were counted separately and were complete.

The third checker and the fault tests, with new seeds, first found these defects:

| Failure | Cause | Change |
| --- | --- | --- |
| Acknowledged writes were lost after `attest` on two empty disks | They formed a majority, and replied before the intact replica | A seal with an attested vote waits for every replica |
| A query failed with `data_loss` | Inferred, and then reproduced alone: the object directory returned between a failed open and the check of its root | Both use one handle |
| A starting node's 503 did not say whether the write was stored | It was plain text, which the history checker accepted | It is the API's error document |
| Coordinators could not bind their ports | The ephemeral range began at 16384 | Local clusters read that range |

## The second check

The recorder used the Go client, JSON, line protocol, `import`, deletes, invalid requests, and two collectors, of which one was
killed or terminated every 23 s. Each returned point and window had to be permitted by the recorded calls and replies. The checker
detected all 14 alterations of each record, such as one flipped bit or a delete that is one point wider.

At `dbaf464`, **no point was lost, doubled or stale, and no refused write became visible**: in 2.0 M recorded mutations and
0.5 M reads, 3.6 M writes of `phasorbench history`, and 11.8 G points checked by `phasorbench run`. The fault tests passed with
the seeds 8201 to 8203, and the simulation with 60,000 seeds from 8,200,001.

### Faults on 6 nodes

Each server had its own machine. There were 2 groups with a quota of 96 MiB, a flush interval of 25 s, and 0.7 M points/s for 21 minutes
(seeds 841 to 843). Stalls are those of the Go client.

| Faults | Worst write, s | Worst read, s |
| --- | --- | --- |
| 50 random ones on a minority: power losses, old and empty disks, signals, pauses, partitions in one or both directions | 0.97 | 10.2 |
| Five power losses of all servers, and one of all but the nodes. Five hit a takeover or its replay, and three left a minority of old or empty disks | 7.9 | At least 34, across two in a row |
| A coordinator and three nodes lose power within 2 s; all nodes do | 0.64; 4.0 | |
| A node and a group are drained, and 6 nodes join | 0.33 | |
| No coordinator for 80 s, which fills the quota | 28 | |
| No object store for 75 s, which fills the quota; a node and a replica lose power meanwhile | 45 | Errors after 60 |
| All coordinators return to a copy from 2 s earlier, before a takeover, and `restore` runs 18 s later; then all lose their disks | 23 | 30 |

The failed queries of the object store's outage made `phasorbench run` print `FAIL`. Replicas refused the config store only in the
last row. After the rollback, one group did so because of a stored epoch alone. An HTTP request to a node that was itself cut off
or had lost power took up to 15 s. The quota was free within 0.5 s of the last flush, and at most 2.4 s after a takeover's release.

The replay after a total outage rose from 5 to 22 s during its run. The S3 server's 3 cores were 80 to 99% busy in the two
replays that were sampled. On one host with a directory as the object store, three kills of all 6 nodes showed no such growth: in three alternating
runs, the longest recovery took 2.4 s at `98e63d7` and 2.5 to 2.6 s at `dbaf464`. That does not exclude an effect of the shorter replay steps on S3.

### `fleet` on 64 and 96 nodes

The nodes shared 16 machines with 4 cores, and had 4 groups and 4 volume servers. Every point was read back.

| Nodes | Fault | Worst write, ms | Worst read of the run, ms |
| --- | --- | --- | --- |
| 64 | None for 30 minutes and 9.2 G points: **no takeover** | 354 | 1,179 |
| 64 | SIGKILL | 253; 176; 208 | 2,681 |
| 64 | A partition and then a power loss of one node | 745; 709 | |
| 64 | The same for a machine with 4 nodes | 1,139 | |
| 96 | 32 of them join | 812 | 6,941 |
| 96 | SIGKILL | 263 | |
| 96 | A machine with 6 nodes loses power; is cut off | 1,480; 1,649 | |

The run on 96 nodes also carried the three checkers. The failure of several nodes at once misses the goal of 1 s.

### Findings before that commit

| Finding at `98e63d7` | Change |
| --- | --- |
| `status` reported `replica_repairing` every few seconds on a healthy cluster, for records that a replica was still syncing | `179493e`; then 0 of 60 checks failed |
| Reassigning the ranges of 6 nodes took 0.9 s, with overlapping plans of all coordinators | 0.4 to 0.6 s with [one revision for a takeover](control-plane-cost.md) |
| A full journal gave 429 after up to 2.6 s, and not at once | The page is corrected |

## The check of `53ab325`

Each run had a whole cluster of 4 nodes with TLS, MinIO and 46 producers on one machine of 6 cores, which was short of CPU time.
A recorder that is not in this repository checked writes, reads, five kinds of subscriber, snapshots, backups and undo. No run had a wrong, lost or duplicate point.

| Faults | Worst write, s | Violation |
| --- | --- | --- |
| 16 crashes, pauses and partitions | 6.5 | |
| Overload, a full journal and an S3 outage | 3.3 | |
| Three kinds of restore, and a crash of all servers | 8.5 | |
| Failures of shared components | 5.2 | A pause of all replicas sealed three nodes, and a cut of all links between nodes sealed one |
| Upgrade and rollback | 20.3 | |
| Upgrade, finalization and a rollback of etcd, twice | 37.5; 34.3 | The limit of 30 s |
| The same with only the binaries of `f6df7a1`, twice | 12.7; 17.0 | |

Both long stalls began when the new clients started, while all nodes still ran `f6df7a1`. The nodes logged 300 aborted TLS handshakes a second. The cause was not isolated.
On 32 cores, at an earlier commit, the worst write of an upgrade took 1.7 s.

At `d3bb8e4`, all 12 servers of another cluster lost power. None of 419,893 acknowledged writes was lost, and writes completed 5.4 s after the restart.

## The check of `4097c1b` and `c37e2d5`

It used the same recorder, with TLS and MinIO. The runs on separate machines had 12 servers on three machines of 4 cores, and 56 producers.
The others had the one machine of the previous section. No run had a wrong, lost or duplicate point.

| Commit | Faults | Acknowledged writes | Worst write, s |
| --- | --- | --- | --- |
| `4097c1b` | Separate machines: four power losses of all servers, for about 1 s each | 192,318 | 7.2 |
| | Separate machines: 11 drawn faults of one machine | 172,475 | 0.63 |
| | Upgrade, finalization and a rollback of etcd, with two seeds | 146,365; 114,737 | 6.6; 7.0 |
| | The same on 4 cores | 248,625 | 19.5 |
| | Upgrade and rollback | 147,467 | 5.4 |
| | 14 failures of shared components in two runs, which sealed no node | 52,486; 113,929 | 3.3; 3.2 |
| | 46 crashes, pauses and partitions in two runs | 76,130; 114,448 | 5.0; 5.1 |
| | Overload, a full journal and an S3 outage | 36,738 | 4.3 |
| | Four restores, and crashes of all servers | 68,754 | 7.1 |
| `c37e2d5` | Separate machines: two power losses of all servers | 101,784 | 6.3 |
| | 18 crashes, pauses and partitions | 88,602 | 5.2 |
| | Upgrade, finalization and a rollback of etcd | 75,713 | 6.4 |

**Saturated processors still cause repeated seals.** The upgrade on 4 cores had 38 seals, and ranges stayed in replay. Seven undos
returned retryable errors for 150 s, and 16 reads timed out. With `53ab325`, that scenario had no such undo, and a worst write of 25.7 s.
A first run of the last row also saturated its machine. It was stopped before its record was checked, so it has no result.

The stalls of over 30 s did not recur, but neither did they with `53ab325` on these machines. Its worst write on 6 cores took 11.9 s, with 21,609
failed TLS handshakes, against 6.6 s and 6,330 at `4097c1b`. Each figure is from one run.

At `c352ef8`, a cut between all nodes still sealed the last node to recover. `4097c1b` [corrects that](failure-detection.md).
