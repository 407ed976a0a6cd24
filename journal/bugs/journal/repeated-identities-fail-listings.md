# One spilled range made every query with a filter fail

**Found by** an independent model tester.

**Symptom.** During an outage, a range with thousands of streams spilled several times. Each listing then failed after 60 s, whatever it selected, until the outage and the replay had ended.
A range of over about 20,000 streams did so with any pending slice.

**Cause.** A replica returned the identity of each stream once for each block that it read, in one response of at most 8 MiB. It skipped only blocks with an equal digest,
and digests differ with the number of HTTP requests in a segment, and with each absent device.

**Fix.** The filter keeps only the deltas that change the existence, the first description or the tags of a stream. It returns them in pages by stream ID,
and a query of known streams asks only for the IDs between its lowest and its highest. Either side may be of release 0.5.0: its replicas ignore the bounds, and its nodes get no pages.

**Tests.** `TestRepeatedIdentitiesFitInOneResult`, `TestIdentitiesOfALargeRangeArriveInPages` and `TestPagesOfIdentitiesHaveEachStreamOnce`.

**Cost.** Three new fields of `SliceFilter` and `FilterResult`, and nothing stored. Each page of about 20,000 streams reads all blocks with different digests again,
so the time of a listing still grows with the length of such an outage.
