# A subscriber of all streams lags for over 30 s after a restore

**Found by** a developer (a model), in a benchmark: a subscriber of 40,000 streams waited 39 to 44 s. `fleet-restore --scale 0.19` with such a subscriber waited 20.7 s, and missed no point.

**Cause.** A page of a catch-up reads up to 32,768 points of its first stream, and 1,024 of each other one. Once every stream has more than that to repeat, which takes 9 s at 120 Hz,
each page completes only one stream. A node's pages are sequential, and each takes a snapshot.

**Fix.** The share of a stream follows the largest stream of the previous page, and a page has as many streams as fit its points. We had rejected that, because streams with different shares
would exceed the memory of a catch-up. Subtracting the points that are read and not yet sent from the budget solves that, and the share shrinks again after one page of small streams.

**Test.** In `TestCatchUpFillsItsPages`, 640 streams of 1,200 points with 50 ms for each snapshot took over 30 s, and now take 2.95 s. The benchmark was not repeated.
