# A lost disk beside a reverted one cannot be detected

## Problem

A node fails. One of its three replicas returns with an empty disk, and another with a copy of its disk from since its last start. The takeover ends,
and silently lacks the writes that only those two had. A real run lost 13 of 192 points.

## Two histories

Both begin alike: the clients are idle, replica 2 is down, and the object store has failed.

| Step | History A | History B |
| --- | --- | --- |
| 1 | | An operator copies the disk of replica 0 |
| 2 | Nobody writes for 100 ms | Clients write for 100 ms, and replicas 0 and 1 acknowledge |
| 3 | The nodes and both replicas crash | The same |
| 4 | Replica 1 loses its disk | The same, and replica 0 gets the copy |

`TestKnownIssueLostDiskAndACopyFromTheLastStartLookLikeOneLostDisk` runs both in the simulation, with the real servers. After step 4, it compares every file of the three replicas,
every object, and the cluster state in the config store. They are equal byte for byte. No node or replica of step 2 has survived, and the coordinators never see a write.

In A, one disk of three is lost. The guarantees then require that the takeover ends, and the test checks that it does, with every write. In B, the same
decision loses acknowledged writes, which the test checks too. A server's decision depends only on those bytes, so it cannot be right in both.

## Options

| Option | Result |
| --- | --- |
| Refuse the seal if one disk is lost and the other replicas have restarted | A waits for an operator: every power loss that destroys one disk becomes an outage |
| Record the progress in the config store or on replica 2 periodically | It shortens the window of step 2 to the period, and never closes it |
| Record it before each acknowledgement | That store becomes a further member of the group, and the same histories exist with its disk |
| Ask the clients | Only they know, and they may have crashed or ended |

## Decision

B destroys every copy of an acknowledged write, in a majority of the group, so it is outside the durability guarantee. Start tokens report it when the copy precedes
the replica's last start. For a later copy, the report is an assumption that operators must keep: never put a copy of a disk in place of one that has
served since. Start such a replica with an empty directory.

## Independent review

The review agreed, and the issue L2 became an [assumption](../../docs/guarantees.md#assumptions). It looked for input that the comparison omits:

- The inode numbers and birth times of the files would reveal a copy that `cp` made, but not a snapshot of the volume or the virtual machine.
- Refusing both histories cannot save the writes of B, because no copy of them is left. It would only report them, at the price of an outage in A, where one disk failed.

The loss in history B is an expected failure of that test, and a [known issue](../../docs/known-issues.md).

## A later attempt

A coordinator now [recognizes a copy of its files](current-history.md) by an inode number and a creation time. For a replica that was considered again, and not built.
A coordinator that refuses a complete copy only waits for another. A replica that refuses one counts as empty, so moving a stopped group to new disks by copying would lose all of it.
A stale copy and a complete one have the same evidence, and a snapshot of the volume has none.
