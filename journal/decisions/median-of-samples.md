# The base of a relative search is a median of samples

**Problem.** The median of the means of 32 windows was 0.8% low on the LBNL records, and 20% low on records whose sags last a third of each.

| Option | Why not, or why |
| --- | --- |
| More or narrower windows | A mean still includes the sags of its window, and each bound costs a leaf. Not built. |
| Bounds from the minima and maxima of windows | With noise, every leaf straddles the median, so they converge only at the points. Not built. |
| Always the exact median | Two years of one stream are 7.6 billion points, for a search that otherwise reads summaries. Not built. |
| Exact up to 524,288 points, and a stratified sample beyond | Chosen. An hour at 120 frames/s, which is the default of the web page, is exact. |

The sample is stratified by counts and not by time, so records that are days apart have the weight of their points.
A stream whose extremes admit no excursion needs no median. That test now uses the exact threshold, where it had half of its margin.
