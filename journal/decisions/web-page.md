# The web page

## Problem

The plot must go from years to single nanoseconds, but JavaScript's numbers and `JSON.parse` round a current timestamp to 256 ns. `go build` must need no Node.js.

## Decisions

- **No bundler.** The served files are the source, with JSDoc types. TypeScript sources would need committed output that can go stale.
- **Times are `bigint`, and x is the offset from the view's start**, computed again at each draw. Ticks are computed in `bigint` too.
  One regular expression quotes the times before `JSON.parse`; a reviver would need source text access, which only recent browsers have.
- **Windows first, then points.** The counts in the windows say whether a stream has few enough points to fetch.
- **The page draws the traces, and uPlot only the axes.** See "Extremes" below.

## Failures

Both passed the first browser tests and were found in screenshots. Each now has a test that reads the canvas and fails without the fix.

- A line crossed its gap when a second stream in the plot had samples inside it. `uPlot.join` by default breaks a line only between the rows next to the null.
- After a pan, and in a live view, the time labels were stale. With offsets as x, the scale stays `[0, span]`, so uPlot saw no reason to compute its axes again.

## Extremes

Eighteen recordings of about one second, spread over 14 months, were drawn as dots near 122 V, although one has a sag to 98.3 V.
Their 2,446 points were few enough to be drawn singly. uPlot makes a gap by clipping the line, so two gaps erased the run between
them, which was narrower than a pixel. The page's marker for short runs showed only the last point of each.

Giving that marker the run's minimum and maximum would have fixed this plot. It would have left a line covering the extremes of
earlier streams, and a value axis that follows points outside the view. So `canvas.js` draws each run as its own subpath: all bands,
then all lines with the noisiest first, then a marker at each local extreme. `uPlot.join` is no longer needed.

One redraw of 16 noisy streams took these times, in headless Chromium without a GPU on a busy host. Each range covers three runs,
which alternated with runs of the uPlot series, and each run is the median of 11 redraws.

| Drawing | 2,400 single points each | About 750 windows each |
| --- | --- | --- |
| Three uPlot series for each stream (six runs) | 428 to 558 ms | 49 to 69 ms |
| Own paths, with circles as the smallest markers | 243 to 287 ms | 95 to 122 ms |
| Own paths, with squares as the smallest markers (chosen) | 163 to 196 ms | 64 to 73 ms |

A wrong guess: a line towards a value of 1e30 outside the view was expected to make the canvas drop its path. Chromium draws it
correctly, so the clamp of pixel coordinates was removed.

The legend counted the whole of the first and the last window, so it showed 10 and 500 for a view whose extremes are 100 and 130.
Windows anchored at the view's start would be exact, but they match no tree node, and they change with every pan. A separate query for
the legend would leave the outside spike in the plot. So the two windows at the bounds are each fetched again in two parts. That is
four parallel queries of one window, and one more round trip.

## Finding the next event

The first rule was a normal range: Tukey's fences around the windows of the whole stream. It passed the generated tests, and found nothing
in a recorded transmission fault of 11,173 points. There the voltage moves by less than 1%, and the frequency stays between 59.93 and 60.02 Hz,
while the fences are 59.84 and 60.13 Hz. A second rule therefore compares the change within two windows with the usual one. With it,
voltage, current and frequency each have one event in that recording, and those are within 33 ms of each other.

## Views of the fleet

The page could not say which sensors saw a sag, or which had stopped. Each new view is one query of the HTTP API, with its form in the URL.

The list of events holds the whole reply, and draws 100 rows. A second query for each opened event would make the first reply small, but was rejected without being built:
the median of a short interval is another base, so its depths would disagree with the list. The figures below show that holding the reply is affordable.

40,000 streams had 20 s at 10 Hz, with 10 sags in each of 8,000 voltages. Two nodes and Chromium shared two cores. Times are in milliseconds, from two runs.

| View | Until the result | Longest task of the page |
| --- | --- | --- |
| Events, with 80,000 ranked streams | 6,381 and 7,256 | 142 and 152 |
| Frequency of 2,000 streams | 880 and 1,121 | Under 50 |
| Quality, with all 40,000 streams stopped | 2,782 and 3,079 | 59 and 73 |

A gap of 45 s in a day was an unbroken line, because no window was empty. `completeness` would find it exactly, but needs a rate and a further query for each view.
The counts of the windows are already in the reply, so the page compares them with their median. That cannot show one lost frame, or a gap in a stream without a steady rate.
