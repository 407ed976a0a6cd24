# Warnings after the first 256 KiB of a reply were dropped

**Found by** an independent reviewer (a model), by reading.

**How it showed.** A CSV search with 20,000 sags in its first stream did not say that the second was not searched. Python, which reads only the headers, missed such warnings in JSON too.

**Cause.** Warnings are headers, and `excursions` and `changes` add them while they write. The other queries count what they omit before they write.

**Fix.** A query that can warn late says so, and its reply is spooled until it is complete. Trailers were rejected, because browsers, Python's `http.client` and many proxies discard them.

**Test.** `TestRequestsAndRepliesAreComplete/WarningAfterALongResultIsInTheHeader`.

**Cost.** Those two queries no longer streamed their results, until [a later fix](long-replies-were-spooled.md) limited the wait.
