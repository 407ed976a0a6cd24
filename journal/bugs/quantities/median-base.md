# The median base was wrong

**Found by** an independent tester (a model), and a review of the code by a model.

**Symptom.** A constant voltage was one long sag, after flagged filler before the interval or one outlier at its end. A sag over the whole interval was missed despite the tag `nominal`.

**Cause.** The windows were widened beyond the interval and shared by all selected streams. The mean of one window could replace the median. The tag was never the base.

**Fix.** The windows divide exactly the interval, and each that has flagged samples is read again without them. The level at an end is a median of three.
The tag is the base if the estimate is beyond the threshold. Without the tag, the interval holds no evidence of such a sag.

**Tests.** `TestQuantityRules/MedianBase`.

**Cost.** The windows are unaligned, so they read leaves. With an omitted bound, each stream needs several requests of its own.
