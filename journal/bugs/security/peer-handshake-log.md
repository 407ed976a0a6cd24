# The leader of a healthy cluster logged TLS errors

- **Found by:** an independent tester (a model), before the release of the coordinator's own peer server.
- **Symptom:** with certificates, etcd's leader logged `TLS handshake error` every 5 s for each follower.
- **Cause:** a follower detects the leader's exit with a TCP connection that sends nothing, and net/http logs its timeout.
- **Fix:** the peer server omits the timeouts of handshakes. Discarding its whole log was rejected, because that also reports wrong certificates.
- **Test:** `TestPeerServerLogsInvalidHandshakesButNoIdleConnection`.
- **Cost:** none.
