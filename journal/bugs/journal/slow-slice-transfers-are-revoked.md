# A replica disconnected readers that were receiving a slice

- **Found by:** an independent reviewer (a model), by reading. It was shown only in a unit test.
- **Symptom:** with 200 readers whose responses each took 4 s, as on a saturated link, all 200 reads failed.
- **Cause:** while readers waited for memory, a response counted as stalled after 1 s. The sender sees no progress within a response of 1 to 3 MiB.
- **Fix:** the stall timeout is 8 s, the longest time that a reader itself waits for a response.
- **Rejected:** counting the bytes that the socket accepts. The reads of a node share one HTTP/2 connection, so those say nothing about one read.
- **Test:** `TestReadersOnASaturatedLinkAreNotDisconnected`.
- **Cost:** if paused readers hold all of the pool, other large reads wait for 8 s instead of 1 s.
