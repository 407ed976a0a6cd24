# Catch-ups blocked live subscribers

- **Found by:** a design review (a model). It was shown only in a unit test.
- **Symptom:** while 16 catch-ups waited for the object store, no subscription started, and none passed the first write of a new stream.
- **Cause:** all three kinds of read shared one semaphore.
- **Fix:** each has its own. A live subscriber still waits if its own metadata is not cached.
- **Test:** `TestHangingCatchUpsDelayNoLiveSubscriber`.
- **Cost:** up to 48 snapshots are open instead of 16. The further ones read only metadata.
