# A subscriber of all streams lags for over 30 s after a restore (open)

**Found by** a developer (a model), in a benchmark: a subscriber of 40,000 streams waited 39 to 44 s. `fleet-restore --scale 0.19` with such a subscriber waited 20.7 s, and missed no point.

**Cause.** A page of a catch-up reads up to 32,768 points of its first stream, and 1,024 of each other one. Once every stream has more than that to repeat, which takes 9 s at 120 Hz,
each page completes only one stream. A node's pages are sequential, and each takes a snapshot.

**No fix was built.** The share of a stream could follow the size of the previous one. Streams that were read with different shares would then exceed the memory of a catch-up,
and a share that only grows would slow down the small streams behind a large one.

**Test.** `TestCatchUpOfTenSecondsOfANodeEndsWithin30Seconds` is an expected failure.
