# Analyses that are right by default

## Problem

Several analyses of f6df7a1 gave a plausible wrong answer. The sag search missed rectangular phasors and any sag longer than half of its interval, and counted
flagged zeros. It answered "no sag" for a stream that it could not evaluate. A lower rate aliased, and only HTTP had the circular mean.

## Decisions

The rejected options were not built, unless they have a figure.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A stream that cannot be searched | A warning, in every format | An error, because one dead device would fail the search of a fleet |
| The base during a long sag | The level at the start or the end, if the median is an excursion from it | A high quantile, which turns the rest of a record with a swell into a sag |
| The circular mean | On the owner, for every interface | In the Go client, which leaves gRPC wrong and still transfers the points |
| The filter | A windowed sinc with 20 running sums for each stream | A buffer of samples, which grows with the ratio of the rates; a moving average, which passes 64% at half of the new rate |
| The filter near a gap | Normalized weights, corrected by the local slope, so a rotating angle stays exact | Dropping 10 periods at each end, which empties a short record |
| Counting flagged samples | The owner's search for excursions, on the status stream | A descent through windows (b76be9d), with which a day's sag search took 705 ms, at one request for each burst |
| Two InfluxDB organizations | A tag and a refusal | The organization in the name, which would separate each existing stream from its history |

## Measurements

`go test ./internal/gateway/httpapi -run '^$' -bench Quantities -benchtime 2x`, in three alternating runs on 32 shared cores.
The figures of f6df7a1 are in parentheses. A day is 10.4 million points for each stream.

| Query, in ms | 1 s | 1 day | 6,000 streams of 20 s |
| --- | --- | --- | --- |
| Per-unit | 5 to 7 (2 to 4) | 522 to 686 (400 to 407) |  |
| Real power | 7 to 10 (5 to 6) | 1,606 to 1,762 (1,370 to 1,473) |  |
| Positive sequence | 9 to 14 (6 to 12) | 2,268 to 2,823 (2,042 to 2,145) |  |
| Two streams resampled to 50 Hz | 8 to 18 (5 to 11) | 4,036 to 4,399 (926 to 1,009) |  |
| Means of an angle | 2 (2 to 3) | 28 to 33 (146 to 183) |  |
| Sags below an absolute value | 9 to 14 (4 to 5) | 142 to 264 (9 to 12) | 406 to 768 (21 to 30) |
| The same, if every point matches | 9 to 20 (4 to 5) | 463 to 601 (4 to 5) | 963 to 1,740 (25 to 32) |
| Sags relative to the median | 16 to 39 (10 to 11) | 155 to 285 (140 to 193) | 673 to 929 (681 to 784) |

The owner's circular mean is the only gain. The status stream makes a quantity one column wider, and the filter makes resampling four times slower.
An absolute search was one batch request. It now reads tags and status words, and makes requests for each stream with a match.

## Events of a fault recorder

The page took its thresholds from 1,000 windows of the whole stream. With 18 records of a second in a year, each window held a sag, so none was unusual.
It now divides such windows further, and finds all 18 records of the LBNL site FL on each phase, with or without a unit.

## Excursions in the Go client and gRPC

At first only HTTP and the commands applied status words and calibration, and the manual called the other search a raw read. It still reported flagged zeros as sags.

| Option | Result |
| --- | --- |
| The owner applies the status words | It usually does not own the status stream |
| Only the Go client runs the search | gRPC and released clients stay wrong |
| Only the receiving node runs it | The Go client stays wrong during an upgrade, and a long run must be read within the timeout of one page |
| The Go client runs it, and a node answers gRPC with its own Go client | Chosen: `quantity.Search` is the only implementation |
