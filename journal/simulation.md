# Deterministic simulation

## Problem

The journal has its own replication protocol, and its defects need several faults within milliseconds of each other. A test of
real processes reaches few such orders, and cannot repeat a failure. Exhaustive models had checked the rules of sealing
and release, but not the code, and not disks, repair, quota or time.

## Options

| Option | Result |
| --- | --- |
| The real servers under `testing/synctest` | Rejected without a trial: the Go scheduler and `select` still choose the order, so a seed would not repeat a run |
| Callbacks on one event queue | Rejected without a trial: a call of the store would be atomic, so no seal could arrive during an fsync |
| Coroutines (`iter.Pull`) on one event queue | Chosen. One runs at a time, and each disk operation suspends it. A seed takes about 25 ms of CPU for 8 simulated seconds |
| The real tree in the object store | Rejected: a flush uses goroutines, so its bytes depend on their order. A root is a table of values, which the production memtable and merge code compute |

The simulation replaces only I/O drivers. Four decisions were inside drivers, and moved so that both run them: what a flush
includes (`writebuffer.Set.Freeze`), the order of replay, read barrier and snapshot (`writebuffer.Set.Read`), when to seal
(`protocol.FailureDetector`), and which nodes receive ranges (`placement.FindExcluded`).

A seed draws the cluster (1 to 4 nodes, groups of 3 or 5, segments and quotas of a few records) and about half of the 21 kinds
of fault. Faults run for 2 to 6 s. Writes and queries must then resume within 30 s, and every log and segment file must be gone
within 60 s. Disks lose synced data only on a minority of a group at a time.

Each transaction, acknowledgement, query answer and pass of freeing is checked against a history that no server sees. The most
sensitive check is the audit: it copies every disk, cuts the copy's power, recovers it with the production code, and counts the
copies of each committed record. It finds a missing copy without waiting for the further faults that would lose the write.

```sh
go test ./internal/simulation                                            # 1,500 seeds; 150 under -race
go test ./internal/simulation -run Seeds -v -timeout 1h -seeds 100000    # prints the counts below
go test ./internal/simulation -run Seeds -first-seed 7 -seeds 1 -print-trace
```

A seed repeats a run only at the same commit.

## Defects found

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

One failure, in 1 of 4,000 seeds, changed the scenario and not the system. A replica had caught up, but crashed before it cleared
its `rebuilding` flag. A second disk was then emptied and the writer died, so the seal saw a majority of new disks and waited for
the operator. No server could know that the first rebuild had finished. The scenario now waits for the flag, as an operator must.
Without that wait, 11 of 20,000 seeds stall and none violates a safety check.

## The checks can fail

Each rule was removed alone in a scratch copy, and seeds ran from 1. Every removal also fails at least one directed test.

| Removed | First seed | Failures in seeds 1 to 500 | First check | A directed test |
| --- | ---: | ---: | --- | --- |
| **The log's fsync** | 1 | 444 | Audit | `TestAcknowledgedRecordsSurviveAPowerLossAtEveryDiskOperation` |
| The directory's fsync after a rename | 4 | 122 | Audit | The same |
| **The seal check** | 35 | 68 | Acknowledgement past the end | `TestSealReplyFencesEveryRequestOfTheWriter` |
| Only the seal check after the fsync | 238 | 2 | Acknowledgement past the end | `TestRecordThatIsBeingSyncedDuringTheSealIsNotAcknowledged` |
| **The read barrier** | 19 | 29 | Query result | `TestReadFailsIfTheBarrierFails` |
| A new barrier round for each query | 14 | 11 | Query result | `TestReadBarrierNeedsAMajorityInARoundThatBeganAfterTheRequest` |
| A query's wait for replay | 8 | 312 | Query result | `TestReadRunsTheBarrierAfterTheReplay...` |
| The order of replay and barrier | None in 5,000 | 0 | | The same |
| **The coverage check** | 1 | 495 | Unreleased record freed | `TestSegmentsAreFreedInAnyOrder...` |
| Coverage after the first range | 2 | 130 | Unreleased record freed | The same |
| **The abstention after a restart** | 6 | 41 | Audit | `TestOldDiskCannotShortenTheJournal` |
| The commit index on a reconnect | 69 | 1 | Audit | `TestRestartedReplicaAbstainsUntilTheWriterNamesItsCommitIndex` |
| Discarding acknowledgements on a reconnect | None in 5,000 | 0 | | `TestReconnectDiscardsAcknowledgements...` |
| **Deduplication of timestamps** in the merge | 1 | 499 | Timestamp returned twice | `TestBlockHoldsTheMutationsOfItsRangeAndEpochAndReplaysIdempotently` |
| Deduplication of records on a replica | 1 | 33 | Reclamation | `TestResentRecordIsStoredOnce` |
| The tail copy | 57 | 24 | Audit | `TestCopiedTailSurvivesTheLossOfItsOnlySource` |
| Dropping records past the end | 162 | 2 | Content of a root | `TestRecordsPastTheEndAreNeverRead` |
| Flushing inherited slices first | 12 | 125 | Content of a root | `TestOwnWritesAreNotFlushedBeforeInheritedSlices` |
| A flush's comparison of its journal | 17 | 24 | Flush of a sealed node | `TestDelayedTransactionIsRefused` |
| Flushing after an empty deletion | 208 | 2 | Reclamation | `TestDeletionOfEmptyIntervalIsFlushed...` |

The first set of faults missed the reused barrier round in 5,000 seeds. One more fault, which seals a node while its replicas'
responses are in flight, finds it at seed 14 and raised the failures without a seal check from 20 to 68. Slow disks were added at
the same time for the stale acknowledgement, and did not find it: it needs a disk replaced and caught up while one record is
uncommitted. The order of replay and barrier probably cannot matter here, because a replay ends with a transaction that requires
an open journal.

## Long run

Seeds 1 to 100,000 passed, in about 10 minutes on 4 cores of a shared machine. They simulate 226 hours.

| Covered | Count |
| --- | ---: |
| Runs with groups of 3, and of 5 | 66,468 and 33,532 |
| Faults | 2,988,424 |
| Empty, old or bit-flipped disks among them | 212,128 |
| Disk operations that failed or were interrupted by a crash | 86,310 |
| Sealed journals | 415,250 |
| Competing sealers that proposed different ends | 4,261 |
| Range takeovers, and handoffs | 637,164 and 234,116 |
| Those during a replay | 195,988 |
| Config store requests with an unknown outcome | 1,778,409 |
| Writes refused for quota | 997,699 |
| Acknowledged writes, and checked query answers | 10,930,969 and 12,482,638 |
| Audits | 639,775 |

## Not simulated

- The goroutines, locks and sockets of the servers, real etcd, the tree's objects and their garbage collection, retention, and
  the `client` package. The simulated producer has one write of one stream in flight. Tests of real processes cover these.
- Records large enough to be split, the buffer limit, and a full disk. Directed tests cover the first, and a disk
  without room for its reserve.
- Overlap among freeing, rewriting, repair and slice reads on one replica, because a suspended task would hold a real mutex.
  Each of them does overlap with appends, seals, state changes and crashes.
- Loss on a majority of a group, the operator's attestation, draining a group, restoring the config store, and postponing the
  flush of a damaged range.
