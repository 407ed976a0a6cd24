# A gap was not shaded if other frames were lost too

**Found by** an independent model tester.

**How it showed.** A day at 30 Hz with a gap of 45 s and 0.02% of scattered losses was an unbroken line. So was any quantity with that gap. A single lost frame was never marked.

**Cause.** A stream counted as steady only if its counts were within one point of their median, and quantities were not examined. The count of a window cannot reveal one lost frame, because its phase changes it by one.

**Fix.** `gaps.js` scales the threshold with the interquartile range of the counts, for quantities too. Minor losses are fainter, so that they do not hide the long gap. With the tag `rate`, it asks `completeness` for single frames, and it shades short gaps between single points.

**Test.** `TestPageWithMixedSensors`: `GapAmongLosses`, `SingleLostFrame`.

**Cost.** One more query for each plotted stream with the tag `rate` and up to a million points. Without that tag or with more points, a single lost frame still shows only after zooming in.
