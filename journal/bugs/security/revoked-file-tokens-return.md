# A revoked token of the tokens file worked again

- **Found by:** an independent model tester. The manual had listed it as a limit.
- **Symptom:** the token read an opened data backup. A server that had restarted without a config store served it `/metrics`, the profiles and the status.
- **Cause:** revocations are only in the config store. A server without a state, or with the empty one that precedes a restore, trusted its file. A data backup had no revocations.
- **Fix:** without a state that a node has joined, every token gets `unavailable`. A data backup has the revoked digests, in the record that version 5 defines, so release 0.5.0 reads it.
  `restore` already warned of later revocations, and `dev --open-backup` now does too.
- **Rejected:** a copy of the revocations on each server's disk. Nodes have no disk, and the copy of a stopped server lacks what was revoked meanwhile.
- **Tests:** `TestUnknownTokenIsRetryableInAnUnusedCluster`, the subtest `WaitsForTheConfigStore` in `access/prefixes_test.go`, `TestTokens/Outage`. The tester's script passes.
- **Cost:** a server that starts while the config store has no quorum serves its metrics and status only to a certificate. So do the servers of a new cluster until its first node has joined.
- **Limit:** a backup cannot know a later revocation, and a collector's `/metrics` uses only its file.

## Two leads of the same tester, both confirmed by tests

- **A revoked admin could create a token** through a paused or cut-off node, which had admitted the call by its older state and committed it on its return.
  The decision now checks the caller's digest in the token list that its transaction compares. So does a revocation. Test: `TestTokenThatIsRevokedAfterItsAdmissionChangesNoToken`.
- **A revocation whose checkpoint had failed was not saved by the repeated command,** which found no such token. That command now saves a checkpoint before it says so.
  Test: `TestListSavesTheRevocationWhoseCheckpointHasFailed`. A node of release 0.5.0 ignores that field of the request.
