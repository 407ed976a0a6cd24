# An undo by prefix omitted a deletion that was flushed with damaged metadata

**Found by** an independent tester (a model). After the metadata list was restored, `deletions undo --prefix` reported success, and restored 500 of 1,000 deleted points.

**Cause.** The flush stored the undo record without a name, and the list took names only from records.

**Fix.** A deletion without a name gets that of its stream's next deletion, or the present one. While the metadata is damaged, a list by prefix that needs it fails
with `data_loss`. That also covers unflushed deletions, and records that were stored before this fix.

**Test.** `TestDeletionThatWasFlushedWithDamagedMetadataGetsItsName`.

**Second fix.** Another independent tester (a model) found that the deletion of a whole stream was still omitted without an error while the metadata was damaged.
Any deletion without a name now needs the metadata: `TestDeletionOfAStreamIsNotNamedWhileItsMetadataIsDamaged`.
