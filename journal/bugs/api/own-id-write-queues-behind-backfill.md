# Small writes with IDs of their own queued behind backfills

**Found by** an independent model tester, before a release had the [comparison of names](former-name-changes-successor.md).

**Symptom.** While clients backfilled streams with their own IDs over HTTP, a write of one point of such a stream through that node waited for their requests.
With 2 MB/s for each connection to the owner, its median was 4.2 s, against 0.02 s in release 0.5.0 and 0.01 s now.

**Cause.** The gateway gave all requests with such streams one `Writer`, and separated only the others by their size.

**Fix.** The size and the kind of ID select one of four.

**Cost.** A gateway can have a fourth connection to each node.

**Test.** `TestSmallWritesShareNoWriterWithLargeOnesOrOtherKindsOfID`.
