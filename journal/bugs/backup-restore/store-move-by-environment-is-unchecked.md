# A move of the object store by `AWS_ENDPOINT_URL` skipped the check for an incomplete copy

- **Found by** a developer (a model), who reproduced a lead on real processes with two MinIO servers.
- **Symptom.** With the same `--object-store` and another endpoint in its environment, a node ran on a copy without the roots, and the query failed with `data_loss`.
- **Cause.** The digest of [the location](interrupted-store-copy-is-accepted.md) had only the URL's parameter `endpoint`.
- **Fix.** It has the endpoint that the S3 backend uses. The node then exited on that copy, and ran on a complete one.
- **Test.** `TestLocationIncludesTheEndpointOfTheEnvironment`.
