# Rows of a join, and gaps in an excursion

## Rows of a join

A row took the next point of each stream within the tolerance. With 17 ms, a 30 Hz sample at 33.3 ms was in the row of the
120 Hz sample at 16.7 ms, although an exact match existed.

| Option | Result |
| --- | --- |
| Align the other streams to the first | Not built: it drops or repeats points, and depends on the order of the streams |
| Add a point unless a stream of the row has a nearer next point | Not built: right for two streams, but three with period 10 and offsets 0, 3 and 6 never fill a row |
| End the row at its largest distance | Not built: a point at 0 loses its nearest neighbor at 6 if that stream continues at 7 |
| End the row at the largest distance between the two points that conflict | Chosen. It needs one point of lookahead in each stream |

Reading the next two times from each stream's buffer made `BenchmarkJoin/two_rates` take 97 to 109 ms instead of 74 to 78 ms.
A compact array of those times gave 92 to 110 ms, and also filling the absent cells in bulk 86 to 95 ms. The latter
made the join without a tolerance faster: 65 to 73 ms instead of 77 to 81 ms.

## Gaps in an excursion

A run continued across any gap, so two recordings that end and start in a sag gave one event of five months. The store does not
know a stream's rate, and the search must still skip subtrees by their summaries. Only the last option was built.

| Option | Result |
| --- | --- |
| A fixed default, such as 1 s | Every point of a slower stream becomes an event |
| One period for each stream, from its first points | Wrong after a change of rate |
| A subtree's largest distance against its mean | The answer changes when a flush changes the subtrees |
| A distance against the 8 on each side | Independent of the tree, but it reads every leaf of a long excursion |
| The same, only for a distance above twice the largest one of the run so far | Chosen. The summaries' `MaxGap` decides for the rest |

The factor is 10, not the 1.5 of `completeness`, so that jitter and a few lost frames do not split an event.

In `BenchmarkExcursions`, a random walk of 10 M points takes 10.8 to 11.3 ms, against 10.5 to 13.4 ms before. A run that starts at
the first point of a subtree now reads one leaf, unless the summary proves even sampling. With a threshold that every point of a
jittered stream matches, that is 0.7 to 0.8 ms instead of 0.4 to 0.5 ms.
