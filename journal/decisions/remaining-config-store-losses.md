# Losses that a further attempt did not fix

[A reverted majority](reverted-majority.md), [two promotions and an attested copy](current-history.md#what-cannot-be-fixed), and [an altered value](../bugs/config-store/running-member-keeps-corrupt-value.md) have their own entries.

## A majority loses its disks after a spill

`TestKnownIssueSpilledWritesAreLostWithAMajorityOfTheDisks` stops one replica and the object store for 15 s, and then empties the other two. The nodes keep running. Their ranges stall, and no query returns a shorter answer.

No copy of those writes is left: the object store was down, one replica never had them, and the node has discarded them, which is the purpose of a spill. A node has no disk.

| Option | Result |
| --- | --- |
| Never spill | Writes stop after about 145 s of an outage, with 6% of the journal used. The same disks are still the only copy once the node fails |
| Spill only what all replicas have | The remaining replica could then repair the others. But one replica that is down would stop all writes in an outage, although a majority runs |
| Spill first what all replicas have | It delays the case by at most the rest of `--buffer-limit` |
| Also write the spilled records to a file on the node | That is a further replica, with a quota and a recovery of its own. Its loss with the others is the same case again, and a group of five gives more: it also survives the node |

The first two give up a promised case for one outside the promise, so neither was built.

**No fix is possible within the promises.** While the object store and a minority of the group are down, writes must continue up to the quota, which exceeds the node's memory. Each bit beyond that memory is then only on the disks of the
remaining majority, whatever the node does. Losing exactly those disks loses it. What a program can do is to return no shorter answer, which the test requires.

## A partial mirror misses a rollback of etcd

A node does not watch the version vector. It notices a rollback by reading back its newest change, which needs that revision, or by a record that differs although it has not changed since.
`TestKnownIssuePartialMirrorMissesACompactedRollback` removes both: the rolled-back etcd writes the record again, and compacts. The node then sees exactly what a later change of that record would show it.

The complete mirror in the same test stops. Replicas have complete mirrors, and a node needs them for each write and query, so a node can serve such a state only if its replicas never saw the lost change.
Watching the vector on every node would close the rest, but every flush changes the vector, which is the load that the partial mirror exists to avoid. That was not built.

Nor was a periodic read of the vector. It must follow the lost change and precede the rollback, so it would only narrow the case. The keys of the writers are not ordered by revision, so each read lists all of them,
on every node after each takeover, which is when etcd is busiest. Stopping a node whenever its watch has been compacted would be safe, but would restart every node that was cut off for longer than `--etcd-history`.

## A key was lost once when all coordinators restarted

The [probable cause](coordinator-rejoin.md#a-lost-key) is fixed. The rule was read again for another cause. A member resumes only while the running voters and the newer waiting disks are fewer than a majority.
An outdated answer shows a member as waiting instead of running, and it counts in both cases. So only the newest majority can resume, and its election needs the newest log. The one exception was that cause, a resumed member that counted as neither.
