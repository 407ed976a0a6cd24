# A running server adopted an untrusted certificate

**Found by** an independent tester (a model), who renewed a certificate in another working directory, and so with a new authority. The servers presented it without an
error, and after the crash of one node no write was acknowledged.

**Cause.** A reload only parsed the certificate and its key. Only the start verified them.

**Fix.** A reload applies the checks of the start, with the authorities that the process loaded then. The `ca.crt` on disk is not used, because a copied directory
always verifies itself. A refused certificate is read again each second, so the order in which files are replaced does not matter.
Outside Linux, an embedded etcd member still reads the files itself.

**Tests.** `TestInvalidCertificateDoesNotReplaceAValidOne`, `TestCertificateOfAnAppendedAuthorityIsAdoptedInAnyFileOrder`.
