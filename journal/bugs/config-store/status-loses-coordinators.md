# The status lost the running coordinator without a quorum

**Found by** an independent tester (a model).

**Symptom.** After two of three coordinators were killed, the page listed only those two, under other addresses.

**Cause.** The running coordinators came from their leases, which need a quorum to be read. The failed ones came from the probes of their etcd members, which have other ports.

**Fix.** A node keeps the coordinators that it has listed, and checks their health while any member is down. If as many fail as members do, they keep their addresses.
A node that has never listed them reports the addresses of the members, now also of those that run.

**Test.** `TestCoordinatorsKeepTheirRowsWithoutAQuorum`.

**Cost.** While a coordinator is down, a status has one more probe of each, for up to 250 ms.
