# A server refused a valid client certificate for an external etcd

**Found by** an independent tester (a model), who also fixed it. No release had this bug.

**Symptom.** The certificate in `--etcd-tls-dir` was renewed by another authority that etcd trusted. The servers logged an error and kept the previous one.
After its expiry and restarts of etcd and the node, no write was acknowledged.

**Cause.** [An earlier fix](../security/server-adopts-untrusted-certificate.md) verified the replacement with that directory's `ca.crt`, which needs only the issuer of etcd's own certificate.

**Fix.** For a separate `--etcd-tls-dir`, a reload checks the validity period and the key usage, but not the issuer.

**Limit.** A server adopts a certificate there even if etcd does not trust its issuer.

**Test.** `TestClientCertificateForAnExternalEtcdCanChangeItsIssuer`.
