# A test copied the store during a replay

**Found by** CI: `TestNodeOnACopyOfTheObjectStoreIsRefused` failed once.

**Symptom.** The node on the copy was refused, but because the copy lacked the last flush, and not because it did not see the running node's probe.

**Cause.** The test took its successful queries for the end of the replay. Queries read pending slices, so the replay committed after the copy. The product's refusal was right.

**Fix.** The test waits until no range replays. It still requires the same refusal.
