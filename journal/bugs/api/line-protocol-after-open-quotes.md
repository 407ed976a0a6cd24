# Open quotes still cost the valid lines of a batch

**Found by** an independent tester (a model), while checking the [first fix](line-protocol-open-quote.md).

**How it showed.** A batch of one stream, with 100,000 valid lines between lines with open quotes, got 413 for too many tags, and stored nothing.
An open quote and a later line with the tags `size=5",k=v` dropped the 100 valid lines between them.

**Cause.** The parser discarded its series at each open quote, and counted them again. It took any `,key=` after a quote for another field.

**Fix.** It keeps the series while the bucket is unchanged, and checks the rest of the line after the quote, up to the next string.
Two stray quotes that form a valid string by the grammar are still read as one, and the reply is 400.

**Tests.** `TestSeriesCountsOnceBetweenLinesWithOpenQuotes`, `TestLineWithAnOpenQuoteIsTheOnlyOneDropped`.
