# Changes of unflushed streams below 1 Hz exhausted memory and time

- **Found by:** An independent tester (a model).
- **Symptom:** One `changes` query took a node to 6 GiB. A catch-up delivered about 70,000 of 1 M points in 60 s.
- **Cause:** Each page listed an interval for every unflushed point of the stream.
- **Fix:** A page decodes only the chunks in its interval, and ends after a few sparse ones. The node then stayed at 352 MiB, and the catch-up took 26 s on a loaded machine.
- **Tests:** `TestCatchUpDeliversEveryUnflushedPointOfASlowStream`.
- **Cost:** Such a query has more pages. Each still visits the summary of every unflushed chunk.
