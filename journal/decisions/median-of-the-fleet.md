# The page judges a median by the number of its streams

**Problem.** The median of a window covers the streams that have a point in it. Late, slow or stopped sensors change that set, and one sensor at 59.5 Hz then looks like an event of the grid.

| Option | Result |
| --- | --- |
| End the line a fixed time ago, with a fixed least width | Rejected without a trial: it fails for a longer delay, a slower sensor or an outage within the view. |
| Infer the set from the count of points | Rejected without a trial: one sensor at 120 frames a second has more points than nine at 10. |
| Read the windows or the last point of each stream | Rejected without a trial: the reply grows with the fleet, in each refresh. |
| Resample with `rate` | Rejected without a trial: it reads every point. |
| Let `aggregate` count the streams of each window | Chosen. The server already holds one mean for each, and the reply has at most 600 more numbers. |

The column is optional, so existing programs get the same tables. The rules are in [the description of the page](../../docs/internals/web.md#the-median-of-the-fleet).
More than half of the streams is the threshold for a line, because the median of such a subset is within the quartiles of all streams.

**Limits.** A view of a fleet that has more than doubled has no line in its early part, until the user zooms in. Sensors with a period above 4.3 s are not in every window.
