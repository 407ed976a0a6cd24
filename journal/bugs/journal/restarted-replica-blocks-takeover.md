# One replica was down, and the reboot of another machine blocks a takeover (open)

- **Found by:** the developers, as a documented limit. An independent tester (a model) showed it on real processes.
- **Symptom:** replica C is down. Replica B and a node are killed, and start again. A majority runs, but the node's ranges stay unavailable until C returns.
- **Cause:** B's disk may be old, so B abstains. The seal could not rule out that B and C had committed a record that A lacks.
- **Test:** `TestKnownIssueTakeoverWaitsWithOneReplicaDownAndAnotherRestarted` is an expected failure.

## An exclusion by the writer: built and undone

A writer that had lost C promised A and B, in its heartbeats, to commit nothing further with C. A's reply to the seal carried that promise, which replaced C's vote.
The writer counted C again once both had confirmed the withdrawal, or once it had changed C's key in etcd, which voided the promise. The reproduction and a model check passed.
An independent tester (a model) then showed two new bugs on real processes:

- After a rollback of etcd, a voided promise was valid again. With an old disk of B, the seal silently dropped 320 of 352 acknowledged points, in 2 of 2 runs. Without the change, it waits for C and loses nothing.
- With one of five replicas down and etcd without a quorum, two brief interruptions of other replicas stopped all writes.

A loss is worse than the stall, so the change was undone. A writer that opened a new journal instead of voiding its promise would avoid the first bug, but would stop writes
whenever it needs C again while etcd is down. A position that a clean shutdown records in etcd has the same weakness under a rollback, and does not cover a crash.

## No server can decide if the node does not outlive the failure of C

The node fails before it has noticed that C is gone, which takes 2 s if C's host is silent. B restarts, and C stays down.

| | History 1 | History 2 |
| --- | --- | --- |
| Record r | It is never sent. | B and C store it, and the node acknowledges it. A's copy is lost with the node. |
| B's disk | Intact | A copy from just before r |

A, B and etcd hold the same bytes in both. An end before r is right in the first, and loses a write in the second. Only a commit that waits for all three replicas,
or for etcd, would tell them apart.
