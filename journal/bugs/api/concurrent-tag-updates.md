# Concurrent updates of tags exceeded the limit, or recreated a deleted stream

- **Found by** a reviewer (a model), who read the code.
- **Symptom.** Two updates that each respected the limit gave a stream over 64 tags. An update that raced with a deletion left an empty stream with only its own tags.
- **Cause.** Only the client checked the stream, before it sent the update. A journaled update creates its stream, so that the result does not depend on where a flush divides the mutations.
- **Fix.** The owner checks too. It waits for the earlier mutations, reads the streams, and journals the update unless another producer has updated or deleted one of them meanwhile.
  In that case it checks again. A deletion never waits for a check. Dropping the excess when the update is applied was rejected, because its client would be told of a success.
- **Cost.** One more read of each stream's metadata. An update that loses a race fails, possibly after some of its other streams were updated.
- **Tests.** `TestConcurrentTagUpdatesKeepTheLimitAndDeletions`, `TestConcurrentUpdatesOfTagsStayWithinTheLimit` and `TestUpdateOfTagsDoesNotRecreateAConcurrentlyDeletedStream`.

**Open.** The partial update is an expected failure, `TestConcurrentTagUpdatesKeepTheLimitAndDeletions/DeletionOvertakesAnUpdate`. No fix is possible while each owner commits alone. Of two owners, one journals its part first, and a deletion at the other can follow before the second part.
That owner must then refuse its part, recreate the stream, or have delayed the deletion since before the first part. Only the last is atomic. It is a transaction across owners,
in which a client that stalls blocks deletions, and it was not built. Reverting the first part would overwrite later updates, and fails if the client ends.
Reporting success, as if the update had preceded the deletion, was rejected: an undo of the deletion would then restore the stream without the acknowledged tags.
