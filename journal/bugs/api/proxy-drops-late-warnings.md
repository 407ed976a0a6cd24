# A proxy dropped the late warnings of a long reply

**Found by** an independent model tester, as what remained of [an earlier fix](warnings-hidden-by-others-or-in-trailers.md).

**Fix.** A request that shows a proxy, and arrives without `TE: trailers`, is held like that of a browser. That header is valid for one hop, so it arrives only if the proxy forwards trailers. Python sends it.

**Cost.** Such a reply starts only when it is complete, which can exceed the read timeout of the proxy.

**What remains.** A proxy that adds no header cannot be told from a direct client, and a reply of over 1 GiB is not held. CSV has no place for a warning, and holding or failing every reply would break large exports. Those replies keep the header that says that warnings may follow.

**Test.** `TestLargeReplyIsStreamedAndHasItsLateWarningsInTrailers`.
