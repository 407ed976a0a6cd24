# Statistics ignored negative status words

**Found by** an independent model tester.

**Symptom.** With 0x8000 stored as the int16 -32768, windows, aggregates, completeness and quality included the flagged samples without a warning.

**Cause.** The count of flagged words subtracted the exact count of zeros from the count of an estimated window, which is a lower bound if the window has zeros. With a negative minimum, the result was 0, and every caller skipped its filter.

**Fix.** A status stream with a negative minimum is counted from exact windows.

**Test.** `TestQuantityRules/SignedStatusWords`.

**Cost.** One more request for each such stream.
