# Coordinators logged `raft: stopped` panics

**Found by** the developers, in the logs of coordinators.

**Symptom.** `http: panic serving ...: raft: stopped`, with a stack, while a member stops or is removed.

**Cause.** etcd's handler of single Raft messages panics on purpose to close the connection if Raft refuses one. etcd discards its server's log, but with TLS this one is kept, because it names refused certificates.
The panic cannot end a process: it is in the goroutine of the request, which `net/http` recovers. etcd's other callers of that function only log the error.

**Fix.** That error becomes `http.ErrAbortHandler`, which closes the connection silently. Any other panic is still logged.

**Test.** `TestMessageForAStoppedMemberLogsNoPanic`, with etcd's own handler.

**Cost.** None.
