# Warnings were hidden by five others, or were in trailers that a browser drops

**Found by** an independent model tester, from the manual.

**Cause.** The headers had the first five messages, so five devices with omitted samples hid the warning that a sixth included flagged ones. A reply was held for its warnings for at most 10 s or 16 MiB, whatever the client.

**Fix.** The headers have the first message of each code. A reply to a browser is held for any time, and up to 1 GiB. Holding every reply would have delayed the large exports of clients that read trailers.

**Cost.** Such a download starts only when it is complete, and needs temporary space. A reply can have up to 10 warning headers.

**Test.** `TestHeadersHaveAWarningOfEachCode` and `TestLargeReplyIsStreamedAndHasItsLateWarningsInTrailers`.
