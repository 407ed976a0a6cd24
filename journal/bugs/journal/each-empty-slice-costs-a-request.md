# Each empty slice cost a request

**Found by** the developers, after nine kills of nodes, 2 s apart, in a cluster with 16,384 mostly empty ranges. Queries with a filter waited for 42 to 61 s on three cores.

**Cause.** Each takeover adds a slice to every range. The replay and each such query read every slice from a replica, to learn that it has no record.

**Fix.** A reader that finds an inherited slice empty sends one more request, which lists up to 4,096 other slices of that journal and owner. The replica names those that are empty,
by the outlines that it has in memory, and never one that is released or incomplete. An inherited slice does not change, so the reader skips those from then on.
A cluster without empty slices sends no such request, and a replica of 0.5.0 names none.

A list of the ranges that a journal covers was rejected. It omits a range whose segments are freed, which a query with an earlier root would take for empty.

**Tests.** `TestEmptySlicesOfAJournalShareARequest` was an expected failure. `TestProbedSliceIsEmptyOnlyIfItHasNeitherAStoredNorAFreedRecord` covers the replica.

**Measured.** Four nodes on four cores, with 20 streams and those nine kills; one run each. The longest listing took 3.9 s before and 0.3 s after. All ranges were replayed 29.8 s and 18.6 s after the first kill.
The 42 s were not reproduced in that setup.

**Cost.** About 60 bytes for each probed slice in each of a node's three readers, until the next probe after its replay. A replay still commits one slice of a range at a time.
