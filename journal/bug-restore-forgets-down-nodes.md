# A restore of the config store forgets the nodes that are down

**Found by** a review of the code by a model. It has not been run.

**Symptom.** After the loss of etcd, a node that does not return is not in `down_nodes`.

**Cause.** The registrations are outside the checkpoints, and only a running node renews its own.

**Fix.** None. Registering the nodes of the restored journals was rejected: it misses those whose takeovers had ended, and reports false failures after a restore on other machines.

**Test.** None.
