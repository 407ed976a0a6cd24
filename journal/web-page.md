# The web page

## Problem

The plot must go from years to single nanoseconds, but JavaScript's numbers and `JSON.parse` round a current timestamp to 256 ns. `go build` must need no Node.js.

## Decisions

- **No bundler.** The served files are the source, with JSDoc types. TypeScript sources would need committed output that can go stale.
- **Times are `bigint`, and x is the offset from the view's start**, computed again at each draw. Ticks are computed in `bigint` too.
  One regular expression quotes the times before `JSON.parse`; a reviver would need source text access, which only recent browsers have.
- **Windows first, then points.** The counts in the windows say whether a stream has few enough points to fetch.
- **Rates come from differences of `accepted_point_count`.** The status's `points_per_second` serves placement: it is the minimum over a minute, and absent before that.

## Failures

Both passed the first browser tests and were found in screenshots. Each now has a test that reads the canvas and fails without the fix.

- A line crossed its gap when a second stream in the plot had samples inside it. `uPlot.join` by default breaks a line only between the rows next to the null.
- After a pan, and in a live view, the time labels were stale. With offsets as x, the scale stays `[0, span]`, so uPlot saw no reason to compute its axes again.
