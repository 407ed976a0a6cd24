# One coordinator with an empty etcd stopped every node and replica

**Found by** an independent reviewer (a model), and shown on real processes by an independent tester (a model).

**Symptom.** One of three coordinators started with an empty disk and without `--peers`. All six nodes and replicas exited within 3 s with
"the config store was replaced", and again after each restart, although the other two members had the quorum and the true history.

**Cause.** Five places in the mirror took a contradiction by one endpoint for a replacement of the whole store. Their "proof" was a linearizable
read, but an etcd of one member is its own quorum. A starting server also loaded the cluster of whichever endpoint answered first.

**Fix.** `configstore/divergence.go` has the one rule. A member that contradicts the history gets no request for 10 s, which the polls renew, and the
other members are polled at once. The history counts as replaced when most of the connected members have diverged, or when a verified watch shows the
start of a restore. Each response is also compared with the etcd cluster ID and the last known revision. A process without a history, which includes
`phasordb restore`, needs more endpoints that agree with its listing than endpoints with another cluster. The status names the diverged endpoint.

Two rules were rejected. Etcd cluster IDs alone do not suffice, because an external etcd derives the same ID from the same flags. "No endpoint continues
the history in a linearizable read" would stop every server at the next election of the two true members.

**Cost.** A start reads one key from each endpoint, and waits up to 1 s if most do not answer. With as many foreign endpoints as true ones, a starting
server waits. A server that reaches only the foreign endpoint still exits, because that looks exactly like a restore.

**Tests.** `TestOneForeignEndpointIsIgnoredUntilItIsRepaired`. `TestRollbackOfAQuorumIsRefused` guards the opposite case.
