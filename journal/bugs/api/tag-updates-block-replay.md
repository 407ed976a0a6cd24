# Many tag updates blocked a node, and then the replay of its journal

- **Found by:** an independent tester (a model). The second cause was found while fixing the first.
- **Symptom:** one acknowledged request of 11 MB had 20,000 updates of one stream, each of which removed 64 other tags. Queries of other streams
  timed out. After a restart of the node, its ranges stayed in replay.
- **Cause:** `memtable.Buffer.UpdateTags` copied all earlier changes for each update, on the owner and again on each replica.
  Listings and flushes also copied all tags of a stream for each of its deltas: with 100,000 tags in 1,563 deltas, a flush took 29 s.
- **Fix:** a buffer copies its changes only if a snapshot shares them. Listings and flushes apply all deltas to one map.
  No request is refused and no format changes, so a journal of an earlier release replays in the same way.
- **Also examined:** apply, read and flush of 25,000 and 100,000 interval deletions (ascending, descending, nested, undoable), stream deletions,
  overlapping chunks and deltas of one stream. None grew quadratically.
- **Test:** `TestCostOfTagUpdatesIsLinear`.
- **Cost:** none. The first update after a query of the stream still copies its unflushed changes once.
