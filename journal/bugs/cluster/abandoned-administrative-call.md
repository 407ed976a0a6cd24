# An abandoned attempt of `retention` deleted acknowledged points

**Found by** an independent tester (a model).

**Symptom.** `retention 1h` reached a node that was being cut off, and then succeeded on another. `retention off` succeeded too, and 16,000 old points were written.
When the partition ended, the retention was 1h again, and all of them were deleted.

**Cause.** A node applied the call to whatever state it read, however late. The undo period had the same code. A late attempt could also create a snapshot
again after its deletion, or replace a finished backup by a later one.

**Fix.** Each attempt of these four calls has a ticket with the revisions at which it may commit, and a retry revokes the previous ticket
([protocol](../../../docs/internals/protocol.md#attempts-of-administrative-calls)). A call of an earlier client gets a ticket when it arrives. That covers
a node that waits for the config store, but not a request that waits in the network.

Rejected: requiring only that the node's journal is open, because a client also retries after a lost connection, and a sealed node opens a new journal.
Stored IDs of finished calls, because they need a new format version and a rule for their expiry.

**Tests.** `TestAbandonedAttemptOfACallThatSucceededIsRefused` in `test/operationstest`, and `TestSettingThatKeepsItsValueStillExcludesEarlierCalls`.

**Cost.** One more round trip for each attempt. One more config store transaction for each retry, and for a setting that keeps its value. There is a new RPC, and nothing new is stored.
