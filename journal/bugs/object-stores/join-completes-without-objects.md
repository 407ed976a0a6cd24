# A store became synchronized without the history, or with truncated objects

- **Found by:** two independent model testers.
- **Symptom:** if the source was empty for 2 s during a join, 0 of 2,560,000 points were readable after the documented move. If the new store held an interrupted `cp`, half were. The status had no problem.
- **Cause:** the copier released its pins before it copied, so it took a missing object for garbage. After damage it copied a listing, which was empty too. It looked up only the first byte of an object.
- **Fix:** the pins last through the copy, and the walk says how long each object must be. A shorter one blocks the join, and shows as `object_store_join_blocked`. The listing is gone. A lookup reads the header and the end.
  A store without a trusted checkpoint has its existing objects compared with their checksums once.
- **Found by the new test:** a joining store that was reverted or unmounted kept its membership, and lost its copies unnoticed. The copier now looks up its previous copy, and replaces a progress marker.
  The first version still lost a snapshot's manifest in that way, and missed a reversion during the first checkpoint, which became [a bug of its own](checkpoint-in-transit-hides-a-reversion.md).
- **Rejected:** a checksum at each lookup. An object holds many ranges, so a large join would read it once for each batch.
- **Tests:** `TestJoinIsCompleteOrWaitsWhenAStoreReturnsEmptyOldOrTruncatedAtAnyStep` exchanges the volume of either store before each request, for good or for 1 or 10 requests, in about 5,700 joins.
  `TestJoinOnS3…` runs 12 of them on each of MinIO and SeaweedFS, and more with `-step-interval`. The other tests of `join_test.go` cover damaged objects. The three scripts read all points.
- **Cost:** a second small read for each object that is present, one for each copy, and four to six requests a second. A store that another tool has filled is read once, at `--store-copy-rate`.
  One lost object keeps the second store from being synchronized until an operator repairs the range. It then has the intact objects, but no current checkpoint.
- **Limit:** a joining store that is reverted by less than a second can lose a flush of that second unnoticed. Before format version 6, that applies to any reversion after which no copy is missing.
