# A listing of the state that took over 5 s never completed

**Found by** a developer (a model), who measured the size of the marks of producers and requests. It was shown in a unit test, not on a cluster.

**Symptom.** With the most marks that 16,384 ranges can have, a record has 2,912 bytes of them, and a checkpoint has 48 MB. One flush of all ranges took 47 transactions, each within etcd's limit,
and added 55 MB to a database whose quota is 2 GiB. A listing of that state took 0.25 s over loopback, so it can take over 5 s on a slow or shared link.
No replica or coordinator could then start. The removal of superseded roots needs a listing too, so the state would grow up to the quota.

**Cause.** Every attempt had the same timeout, and repeated the listing on another member after each second.

**Fix.** The timeout and the hedge delay of a listing double after each timeout, if etcd answers a small read. The limit is 80 s.

**Tests.** `TestListingThatExceedsTheRequestTimeoutCompletes`.
