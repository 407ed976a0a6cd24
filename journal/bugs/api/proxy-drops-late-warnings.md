# A proxy dropped the late warnings of a long reply

**Found by** an independent model tester, as what remained of [an earlier fix](warnings-hidden-by-others-or-in-trailers.md).

**Fix.** A request that shows a proxy, and arrives without `TE: trailers`, is held like that of a browser. That header is valid for one hop, so it arrives only if the proxy forwards trailers. Python sends it.

**Cost.** Such a reply starts only when it is complete, which can exceed the read timeout of the proxy.

**What remains.** A proxy that adds no header cannot be told from a direct client, and a reply of over 1 GiB is not held. CSV has no place for a warning, and holding or failing every reply would break large exports. Those replies keep the header that says that warnings may follow.

**Test.** `TestLargeReplyIsStreamedAndHasItsLateWarningsInTrailers`.

## A second look

By reading the code: a proxy that adds only `X-Forwarded-Proto` or `X-Forwarded-Host` counted as a direct client. Both now show a proxy, as `TestEachForwardingHeaderShowsAProxy` requires.

Two ways to close the rest were considered, and not built. Holding every reply without `TE: trailers` brings back the [spooled exports](long-replies-were-spooled.md) for `curl`, with up to 1 GiB of temporary space for each.
Aborting such a reply when a late warning arises fails a complete and correct export at its last byte, for example because of one unpaired time.
