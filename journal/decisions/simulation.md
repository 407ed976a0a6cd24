# Deterministic simulation

[docs/internals/simulation.md](../../docs/internals/simulation.md) has the commands, the faults, the checks and the limits.

## Problem

The journal has its own replication protocol, and its defects need several faults within milliseconds of each other. A test of
real processes reaches few such orders, and cannot repeat a failure. The first simulation ran the production decisions and the
replica's store, but copies of the node, the coordinator, the replica's driver and the client. Every loss in the first release
was in code that it did not run, and a node that acknowledged before it journaled passed it.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Scheduling | The real servers under `testing/synctest` | Rejected without a trial: the Go scheduler and `select` still choose the order |
| | Callbacks on one event queue | Rejected without a trial: a call of the store would be atomic, so no seal could arrive during an fsync |
| | Coroutines that run copies of the drivers | The first version: 25 ms of CPU for a seed, but the copies diverged |
| | Coroutines behind `task.Scheduler` | Chosen. The components keep their blocking style, and the loop polls the channels of the process that has just run |
| Trees | A root is a table of values | The first version. It left out garbage collection, and what a restore verifies |
| | The real tree as one atomic step | Rejected on reading: offsets in an object depend on the order of goroutines, so roots and checkpoints would differ between runs |
| | `tree.NewSerialStore` | Chosen. The same code sends one request at a time, so each can be delayed, fail or be interrupted |
| Crashes | Abandon the coroutines | Rejected without a trial: each seed would leak hundreds of goroutines |
| | Unwind them with a panic | Chosen. Deferred functions run, so the network, disks and object store ignore a dead process. One function unlocked a free mutex, and was rewritten |
| Observation | Hooks in the node | Not needed: the checker decodes the records that a node sends, and the keys at each etcd revision |

The most sensitive check is the audit: it copies every disk, cuts the copy's power, recovers it with the production code, and
counts the copies of each committed record. It finds a missing copy without waiting for the further faults that would lose the write.

The digest includes every serialized message. The only source of divergence was the global generator in the memtable's jitter,
which now depends on the stream's ID.

## Cost

The goal of 0.1 s of CPU for a seed was missed. A seed takes 0.27 to 0.36 s on a machine with a load of 50 to 300 on 32 cores;
an idle machine was not measured. It has 13 simulated seconds and 43,000 task steps. The profile is flat: allocation takes 21%, and polling
channels 17%. Polling took 26% before timers and sockets woke their task directly. `GOGC=800` takes 25% less CPU than 200.

## Defects found

In the production components:

| Defect | Found by |
| --- | --- |
| A restore ended a journal at a record that one disk held, and did not copy it. Losing that disk before the repair would block the replay for ever | Audit, 7 of 300 seeds |
| A watch resumed on a new etcd with the former cluster ID, and the mirror applied another history's events. A node panicked. Embedded members are not affected | 1 of 300 seeds |
| For the first 5 s of a cluster, an idle group's disks joined the empty cluster of lost coordinators, and the restore counted them as lost | 1 of 300 seeds |
| A restore took a superseded disk in place of a registered one that was slow to answer, and reported no risk | 1 of 1,800 seeds |
| A restore could prefer a copy of a directory to the running original | Reading, after the previous one |
| A replica that crashed between storing its ID and its checkpoint in that empty cluster never started again | 1 of 100 seeds |
| A restore copied tails to a disk that was emptied after its inspection. That disk had journals and no checkpoint, so every later restore was refused. The request now names the disk | 4 of 100,000 seeds |
| A new disk joined the empty cluster of lost coordinators, and its checkpoint was then damaged. It rightly refused the restored cluster, but advised only a restore, which could not help. The error now names the file to delete | 1 of 100,000 seeds |
| Two replicas crashed in their first start, between their registration and storing their IDs. They returned as lost disks, which blocked every seal. A first disk now stores the ID that it proposes | 7 of 100,000 seeds |
| A restore counted a rebuilt disk as lost, because the end of a rebuild waited up to 5 s for a checkpoint. One more replacement blocked every seal | 1 of 100,000 seeds |
| A collector of the previous generation wrote its marker after the restore had deleted it. The restored revisions looked old, which suspended collection. From format version 2, each generation has its own marker | 9 of 100,000 seeds |
| Under overload with a `RetryTimeout`, new writes expired behind expired ones: 46 were acknowledged and 2,607 failed. Producers that backed off hid this at first. The queue now abandons the backlog; in its unit test, successful writes use 78% of the capacity at twice the load, and 66% at ten times | 1 of 1,200 seeds |
| A drain spun without blocking while a handoff was running | A run that did not end |
| A backward step of the monotonic clock, which no real host has, made placement panic | 1 of 24 seeds |

By the first version:

| Defect | Found by |
| --- | --- |
| A rebuilt replica reported that it had caught up while freed spans from its peers were only in memory | Audit, 52 of 3,000 seeds |
| The first fix covered only those spans. Freeing a damaged segment hid a missing copy in the same way | Audit, 1 of 40,000 seeds |
| A delayed duplicate of the transaction that creates a journal reopened it after its deletion | Reading; then 1 of 3,000 seeds |
| A backward clock step delayed the deletion of a spare log file. The servers' monotonic clock would have hidden this | 1 of 40,000 seeds |
| Deleting an empty interval changed no buffer, so its range never flushed and its segment was never freed | Reading |
| A segment file of another format version looked damaged, and was deleted at start-up | Reading |
| Layouts did not count toward a record's size, so a record could exceed the frame limit | Reading |
| A handoff could give ranges to a draining node | Reading |
| A segment index with valid checksums and unordered blocks caused a panic | `FuzzVerify`, in 7 s |

## Failures that changed the scenario

| Failure | Change |
| --- | --- |
| A replica had caught up, but crashed before it cleared `rebuilding`. After a second disk was emptied, the seal waited for the operator | A disk counts as lost until the flag is cleared |
| The same, after a crash in a replica's very first start, between its registration and storing its ID (2 of 1,600 seeds) | A machine counts as lost until it has served once. That hid a defect in restarts, listed above. The rule remains because a restore still counts a disk without `identity` as lost |
| The last root had an overwritten value. Writes that had failed with `MayBeStored` reached the node 3 s late, after the check for empty journals. A query returned them, and the root was read before their flush. Every answer was right (1 of 100,000 seeds) | The journals must be empty again at the moment at which the roots are read |
| A replica moved or first registered, and the config store was lost at most 0.2 s later, before any other checkpoint had its address. The restore could not find it, and it refused the restored state. The refusal stays: nothing else shows that a restore has missed a disk (2 of 100,000 seeds) | The operator empties that directory, only if no other checkpoint had its address. The runbook says to pass `--replica` |

The simulated operator passes `--accept-data-loss` if, after the faults, a restore's only obstacle is a group that an outdated checkpoint
shows as lost. The checks still require every acknowledged write. That remains possible if the config store is lost between the end of a
rebuild and its first checkpoint.

The simulation disables a replaced machine that gives up the ID of an unused cluster. As a new disk, it would replace its replacement.

## The checks can fail

Each rule was removed alone in a scratch copy of commit 159550a, or of one just after it for the runs of 500 seeds and the tail copy's scenario.
These seeds otherwise pass. A cell has the first failing seed, and the number of failures.

| Removed | Random seeds 1 to 100 | Its scripted scenario, seeds 1 to 10 | First check |
| --- | --- | --- | --- |
| **The wait for the journal before an acknowledgement** | 1: 95 | | Query result |
| **The stop of a superseded replica**, with the disk's ID in the rebuild and in the writer | 10: 14 | 1: 10 | Audit |
| **The refusal of a replaced replica that reboots** | 7: 43 | 1: 10 | Membership |
| **The generation in a request to a replica** (a stale node after a restore) | 212: 1 of 500 | 1: 10 | Query result |
| **The end of an unrecorded seal in a restore** | 350: 2 of 500 | 1: 10 | Audit |
| The restore's verification of the roots | Not injected | 1: 10 | The restore is not refused |
| The removal of a refused restore's fence | None | 1: 10 | Reclamation |
| Checkpoints apart from garbage collection | 12: 10 | 1: 10 | Reclamation |
| The checkpoint after a change of the retention | None | 1: 8 | Settings |
| The confirmation of the object store | Not injected | 1: 10 | The node does not refuse; in most seeds, content of a root |
| The restore's tail copy | 46: 1 | 1: 10 | Audit |
| The log's fsync | 1: 93 | | Audit |
| The directory's fsync after a rename | 1: 18 | | Audit |
| The seal check | 24: 10 | | Acknowledgement past the end |
| Only the seal check after the fsync | 304: 2 of 500 | | Acknowledgement past the end |
| The read barrier | 4: 8 | | Query result |
| A new barrier round for each query | 14: 2 | | Query result |
| A query's wait for replay | 1: 64 | | Query result |
| The abstention after a restart | 2: 6 | | Audit |
| A seal's tail copy | 10: 6 | | Audit |
| Coverage after the first range | 10: 23 | | Unreleased record freed |
| The collector's pinned roots | 16: 5 | | Query result |
| The collector's wait for a flush to settle | 4: 20 | | Unreadable root |
| The client's `MayBeStored` after a disconnect | 24: 4 | | Query result |

The stale node first failed in only 2 of 10 scripted seeds. The restored etcd soon passed the revision of the old journal, which then no longer
looked new. Most runs now start etcd at revision 1,000.

## A stall that only the reader caused

With the reader that preceded 3574fe7, seed 1 of `TestScenarioAThirdOfTheHostsIsDegraded/silence` reports a stalled stream at that commit. A log of its queries confirms the cause:
all 12 after 11.5 s went to other nodes than the owner. The reader now also asks each owner every 3 s.
