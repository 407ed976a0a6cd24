# Writes waited for damaged names, and the status showed nothing

- **Found by:** an independent model tester.
- **Symptom:** both copies of a metadata list were lost, and the range changed its owner. Each write to a stream with an ID of its own then got 503 after 30 s. Only the node's log had the cause.
- **Cause:** the owner must compare the stored name, and treated the damage as a transient failure. Nothing was buffered, so no flush found it either.
- **Fix:** the status has the problem `damage_blocks_writes`, with the object and the remedy.
- **Not fixed:** the writes still wait until the repair (known issue S115). Accepting one could replace the points of a stream with another name, which a restored object would show. A permanent error would make producers drop it.
- **Test:** `TestStatusNamesTheDamageForWhichAWriteWaits`, which also requires that the write succeeds after the repair.
- **Cost:** none.
