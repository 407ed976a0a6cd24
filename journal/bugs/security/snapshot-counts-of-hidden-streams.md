# Creating a snapshot revealed the counts of all streams

- **Found by:** an independent model tester.
- **Symptom:** the RPC `CreateSnapshot` returned the cluster's numbers of streams and points to a caller that may write all streams, but read only a prefix, or nothing.
- **Cause:** the counts were removed by the prefixes of the route's scope, which is `write`.
- **Fix:** only a caller that may read all streams gets them.
- **Test:** `TestCreatedSnapshotHasCountsOnlyForAReaderOfAllStreams`.
- **Cost:** a token with only `write` gets no counts, as over HTTP.
