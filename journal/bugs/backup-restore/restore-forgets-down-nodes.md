# A restore of the config store forgot the nodes that were down

**Found by** a review of the code by a model. After the loss of etcd, a node that did not return was not in `down_nodes`, and the cluster was healthy.

**Cause.** The registrations are outside the checkpoints, and only a running node renews its own.

**Fix.** The node that collects garbage copies them to the object `registered-nodes`, within 10 s of a change. A restore into an empty config store registers
them again, unless none of the cluster's replicas answers, as for an opened copy.

**Cost.** Format version 4, and one read of etcd in each cycle. A node that was stopped or forgotten after the last copy is listed until it returns or is forgotten.

**Test.** `TestNodeThatIsDownIsStillListedAfterARestore`.
