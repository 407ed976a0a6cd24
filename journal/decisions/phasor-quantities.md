# Phasor quantities

## Problem

An analyst exported magnitudes and angles, and computed everything else in a script. Two answers were misleading: the mean of `VoltageAng` in a
recorded 30 Hz file was -11.7° in a second in which the angle was near -179.7°, and the zeros that a device flags as invalid counted as a sag.

## Where to compute

| Option | Assessment |
| --- | --- |
| Store derived streams | Fast windows, but late and deleted points need recomputation, and the formats change. Not built. |
| Compute on the owners | The streams of one phasor hash to different nodes, so a join is needed anyway. Not built. |
| Compute on the join, in the gateway | One implementation for HTTP, the commands and the page, and no change to a format or to the protocol. Chosen. |

One parameter for each formula cannot express the power of a positive sequence, so a quantity is an expression. `go/parser` parses it.
Each term processes 256 rows in a call. The price is that windows of a quantity read every point.

## The mean of an angle

Sums of sines and cosines in the tree would enlarge every summary, need the unit at the time of the write, and be absent from existing trees.
Instead, the stored minimum and maximum identify the windows that may contain a wrap, and only those are read. In the other windows the arithmetic
mean stays. On the recorded file it differs from the mean unit vector by at most 0.0034° in windows of 1 s.

A window of hours always contains a wrap, so a plot of a year would read the whole stream. A limit on the points turns those means into NaN.
We first timed a day with `max_windows=2000` and saw no cost, 7 ms against 8 ms. That query was above the limit, and had computed nothing.

## Measurements

`go test ./internal/gateway/httpapi -run '^$' -bench Quantities -benchtime 5x`, through HTTP with 3 nodes, on 32 shared cores with a load average
of 50 to 150. Unchanged queries varied by a factor of 2 between runs. A day is 10.4 million points for each stream.

| Query | 1 s | 1 day | 6,000 streams of 20 s |
| --- | --- | --- | --- |
| Stored points as Arrow, for comparison | 3 ms | 110 ms | |
| Per-unit, unwrapping, angle difference | 3 ms | 270 to 320 ms | |
| Real power | 5 ms | 1.1 s | |
| Positive sequence | 6 ms | 1.6 s | |
| Two streams resampled to 50 Hz | 5 ms | 740 ms | |
| Means of 20 s: arithmetic, auto, circular | 2, 3, 2 ms | 11, 160, 350 ms | |
| Windows with `exclude_status`, one stream at a time | 10 ms | 930 ms | 6.6 s |
| The same, 16 streams at a time | 8 ms | 1.1 s | 1.6 s |
| Sags below an absolute value, for comparison | 10 ms | 19 ms | 52 ms |
| Sags relative to the tag, with `exclude_status` | 12 ms | 310 ms | 1.3 s |
| Sags relative to the median, with `exclude_status` | 18 ms | 270 ms | 1.5 s |

A request to a node has one threshold, so relative sags take one request for each stream. With 32 at a time they took 360 ms in a quieter run,
but 32 small scans can exceed the memory that a query reserves. A threshold for each target would remove those requests, at the cost of a
protocol field that a node of the first release would ignore.

## Check against recorded data

The HTTP results were compared with NumPy on 65 micro-PMU files of LBNL (9,097 rows) and on the 30 Hz file of ALSETLab (11,173 rows).

| Result | Reference | Largest difference |
| --- | --- | --- |
| Real and reactive power | The columns that LBNL published | 8e-11 |
| Sequence magnitudes | An inverse FFT of the three phases | 2e-13 V |
| Angle difference, circular mean, unwrapping | Complex arithmetic, `numpy.unwrap` | 6e-14° |
| Resampling to 50 Hz | `numpy.interp` | 3e-11 V, with the same 8 gaps |
| 96 sags below 0.9 of the tag, in one request | pandas | None |

Apparent power differed in three files of a site with photovoltaics, because the published column is negative there. Its magnitude is |V|·|I|.
