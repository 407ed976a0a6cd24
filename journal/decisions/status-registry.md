# What the status knows about servers that are gone

## Problem

The status was a view of the config store's state, with probes of the servers in it. The state has no record of a node after its takeover, so a
cluster with three of four nodes dead was "Healthy". Ranges counted as serving if their owner's journal was open, even if no replica answered.

## Options

| Option | Result |
| --- | --- |
| Keep the sealed journal's record until the node returns | Rejected without building it. Replicas, checkpoints and restores read those records, and a coordinator of the first release deletes them. |
| The coordinator writes a key when it seals an undrained node | Rejected without building it. The key is either part of the seal's transaction, which then fails with it, or is lost if the coordinator crashes between the two. It also misses a node that never manages to join. |
| A lease for each node | Rejected without building it. The key would vanish exactly when it is needed. |
| Each node writes a key when it starts, and deletes it when it is drained or receives SIGTERM | Chosen. No write happens at the time of a failure, so no takeover can wait for one. |

The keys are outside `state/`, and their requests do not count as blocked, because a blocked node gets sealed.
The costs are that a node of the first release is never listed as down, that a restore into an empty config store forgets the nodes that were down, and that
a node which receives SIGTERM while etcd is down stays listed.

A down node has its own field and is not an element of `problems`. Programs wait for an empty `problems` to learn that a takeover has finished, and
would wait for ever. `healthy`, `status --check`, the alerts and the page cover both.

## Related decisions

- A coordinator's metrics come from the same probes as the status. They had a second copy of the range classification, with the same error.
- A node's `/healthz` fails only if it has lost both the config store and its journal majority. If the loss of the config store sufficed, an outage
  of etcd, through which writes continue, would remove every node from the load balancer.
- Each node lists the checkpoints every 10 s. Otherwise the loss of the object store shows only at the next flush, up to 5 minutes later, or never in an idle cluster.

## Wrong guesses

- The leases of the coordinators' election seemed enough to count them. Under a NOSPACE alarm etcd grants no lease, so a running coordinator has none. Its
  `/healthz` alone is no better, because that passes while it is cut off from etcd. The status uses the leases, and `/healthz` only under the alarm.
- The first probe of a coordinator named the cluster in its request, as all other probes do. Every coordinator refused it and was reported as down.
- `etcd_server_has_leader` seemed to exist only where a member runs. Every server links etcd and exports it as 0, so the alert fired with any external etcd.
- Every etcd before 3.7 seemed to ignore its quota for nested transactions. With a quota of 2 MB and rounds that flush 512 ranges, 3.6.9 took all 80 rounds and
  grew to 6.5 MB without an alarm, but 3.4.16 raised it in round 25, as 3.7.4 did in round 24.
- The registry was first read in one read-only transaction. etcd 3.4.16 refuses even that above its quota, which made every status stale under the alarm.
