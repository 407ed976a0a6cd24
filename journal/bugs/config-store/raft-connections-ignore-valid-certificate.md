# A half-finished renewal stopped a coordinator's new Raft connections

- **Found by:** an independent tester (a model), on real processes, for incoming connections. The outgoing ones were found by reading etcd.
- **Symptom:** `tls.crt` is renewed and `tls.key` is not. The coordinator keeps its previous certificate, but its etcd can open no connection to another member.
- **Cause:** etcd reads both files for each handshake, and accepts no other source of a certificate.
- **Fix:** on Linux, etcd reads a file in memory, into which the process copies each valid pair. Incoming connections already use that pair.
- **Rejected:** a copy in the data directory, which would put the key on a disk and into its backups.
- **Test:** `TestOutgoingRaftConnectionsUseTheLastValidCertificate`.
- **Cost:** outgoing Raft connections use a renewed certificate up to 1.25 s later.
- **Limit:** other systems, and Linux without `/proc`, still read the TLS directory.
