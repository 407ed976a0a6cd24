# One open quote dropped the rest of a line protocol batch

**Found by** an independent tester (a model).

**How it showed.** After the line `event path="C:\records\" 1706702400`, 4,990 of 5,000 valid lines were not stored, and the reply said `dropped=1`.
A byte order mark also became a part of the first stream's name.

**Cause.** A string can span lines, so the decoder took the rest of the body for its content.

**Fix.** The body is split after each line whose string is not closed, and each part has its own decoder. A string that spans lines is closed only if a field, a time or the end of the
line follows its quote; otherwise that quote opens a later string. Resuming at the next line after any syntax error was rejected, because it would store the text of a valid string as points.

**Test.** `TestLineWithAnOpenQuoteIsTheOnlyOneDropped`.
