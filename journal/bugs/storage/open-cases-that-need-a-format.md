# Open cases that need a new format or protocol

A model examined these known issues for a fix within format version 6. The options were compared with the code, and none was built.

| Issue | Option | Why it fails |
| --- | --- | --- |
| S21, a damaged list of deferred mutations | Start a new list that refers to the damaged one | A root has one pointer, and an entry of a list can only be a blob of deltas. That needs a new kind of entry |
| | Replace the list by placeholders, as the repair does | That gives up all flushed points of the range without an operator, although the object may return |
| | Cache each list when it is written | It helps only until an eviction or a change of owner, after which the stall is the same |
| S35, damaged metadata at the finalization | Record every ID in the catalog of that range as a possible former name | The record has the fingerprint of the ID that the name derives *now*. For a name with `::`, only the damaged list has the name from which that follows |
| | Finish the record without that range | It is stored once. A name that the repair brings back could then have two streams |
| | Publish the names of the intact ranges early | Clients take a record as complete. That needs a new phase |
| S42, a site is lost during a rejoin | Promote with two of the five voters, or count the learner | The three lost voters are a majority, and can have committed what no survivor has. That is a rollback, which only a restore checks against the replicas and the object store |
| | Demote a voter of the other site during each rejoin | It changes the protocol of a join, and a failure of one coordinator would then leave three of four |
| S27, a replica starts under a NOSPACE alarm | See [its entry](../config-store/replica-start-under-etcd-alarm.md) | Each start without a write permits a loss. A seal on the replica's disk is a new stored record |
| L32, a collector of 0.4.0 after a rollback | See [the open cases of object stores](../object-stores/open-cases.md) | The deletion is in released code |

L32 is not only from reading the code. Release 0.4.0 has it as the expected failure `TestSaverRefusesARollbackOfAFlushWithoutACheckpoint`, which was run again at commit a3b81f07, and still shows it.
The model of the checkpoints loses a mutation with that release's rule too. No test runs the released program through it.
