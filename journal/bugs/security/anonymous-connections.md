# Peers without credentials exhausted memory and descriptors

- **Found by:** an independent tester (a model).
- **Symptom:** with TLS, 190 requests with 1 MB headers and unsent bodies held 3.1 GiB on a replica. 1,024 small ones made a node close authenticated writes.
  Idle connections to `--etcd-listen` made coordinators exit for lack of descriptors.
- **Cause:** net/http reads the body of a refused request without a deadline. The connection limit did not know who had credentials. etcd gives its client listener all but 150 descriptors.
- **Fix:** a connection is in an `anonymousPool` until its first request with valid credentials. The pool bounds the count, the age, the bytes read and the decoded requests,
  and its connections are evicted first. The handshakes of etcd's client listener use the same pool, through its gRPC credentials.
  etcd's peer listener has no such hook, so with certificates the coordinator serves etcd's peer handler on its own listener.
  A lower `MaxHeaderBytes` was rejected, because deletions have long URLs, which precede the token.
- **Tests:** `transport/anonymous_test.go`, `access/anonymous_test.go`, `etcdmember/handshakes_test.go`.
- **Cost:** anonymous connections last at most 25 s. Only 16 new connections at a time read a header above about 20 KiB, so hostile peers can delay such a first request.
  Servers accept HTTP/2 frames of 32 KiB instead of 1 MiB. The effect on speed was not measured.
