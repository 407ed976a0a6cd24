# `import` succeeded without reading all of its input

**Found by** an independent tester (a model).

**Symptom.** One comment `"A" phase trip` discarded 4,899 of 5,000 CSV rows. Of three concatenated Arrow streams, only the first was stored. The `72` of a row that was truncated in `7200.5` was stored as a sag.

**Cause.** With `LazyQuotes`, `encoding/csv` continues a cell until a quote precedes a separator. The Arrow reader ended at the first end-of-stream marker. Only the last row was checked for truncation.

**Fix.** A row reader with the quoting rules of spreadsheets. A quoted cell with several data rows is an error. Arrow streams are read to the end of the input. An unusually short row that ends in a short cell is refused.
Rejected: strict quoting, and refusing every short row, because ordinary files have both. A truncation within the last column remains undetectable.

**Test.** `TestQuoteInTextDiscardsNoRow`, `TestUnclosedQuoteDiscardsNoRowOfLaterChunks`, `TestTruncatedInnerRowIsRefused` and `TestConcatenatedArrowStreamsAreReadOrRefused`.

**Cost.** A file that omits empty cells in few rows can need `--allow-short-rows`.
