# A backlog joined the streams of a later use of its layout

**Found by** an independent model tester.

**Symptom.** A layout returned twice during an outage, and a new collector started between the returns. If that reached the cluster first, one stream got the frames of both returns, and those of the second were also in another.

**Cause.** The new collector gave the second return generation 1. The other gave that to the first return by its own history, and did not read the tags of the stored streams.

**Fix.** A configuration that the collector has since seen replaced skips each generation whose tag `layout_start` follows it, by both its time and its CFGCNT. The present configuration skips none, because a clock that was ahead would then separate two collectors.

**Failed attempt.** The first version decided before its lookups whether the configuration was replaced. Its test passed, but the tester's script did not: the first lookup begins while that configuration is the present one, and waits for the end of the outage.

**Cost.** One lookup for each returning layout of a backlog.

**What remains.** The second return is in the streams of both collectors, which agree again at the next change (W76). If the older one adopted generation 1 for it, the first return would have the higher generation, which every import and new collector would select for later frames.

**Test.** `TestBacklogAvoidsTheGenerationOfALaterUse`.
