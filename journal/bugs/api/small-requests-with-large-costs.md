# Small requests could cost minutes of processor time

- **Found by:** reading every endpoint and kind of mutation (a model).
- **Symptoms and causes:**
  - A description or an update of tags has 6 bytes, and stands for all metadata of its layout. Thousands of them for a layout of
    16,384 streams were validated on the event loop, which also sends the heartbeats.
  - Line protocol formatted a database name of any length for each line, and split any number of tags before it counted them.
    Dropped lines never yielded, and ignored the end of their request.
  - `ListDeletions` and `MeasureSnapshot` accepted one range 4,096 times. The former counted its results only after it had them all.
- **Fix:** such mutations leave the event loop before their validation, and a request has at most 524,288 streams in them.
  The parser checks the lengths first, and yields after each 256 drops. All calls refuse a repeated range.
- **Tests:** `TestRepeatedDescriptionsOfAWideLayoutAreNotValidated`, `TestLongNamesAreDroppedWithoutBeingFormatted`,
  `TestParsingOfInvalidLinesEndsWithItsRequest`, `TestRepeatedRangeIsRefused`.
- **Cost:** none for the Go client, whose mutations of these kinds have one stream each.
