# Status words that changed after an expiry left filler in the statistics

**Symptom.** Three samples expired with the words good, none, good. A flag then filled the gap. `windows` still counted all three, while its warning said that one was excluded.
The same happened when a word replaced another, in either direction.

**Cause.** A rollup records only whether the status stream had words around it. A query checked for late flags only where it had none.

**Fix.** A query counts the present words and flags in the span of each rollup that it uses, and compares them with the samples that the rollup excludes. It refuses a mismatch.
Summaries of the status stream decide for spans that are all good or all flagged, and a bisection finds the others, so a flagged month still reads only its ends.

A digest of the flagged times in each rollup would also detect flags that move within a window, but needs a new column. That case is the known issue W29.

**Test.** `TestStatusWordsAfterAnExpiry`. Four of its seven cases fail without the fix.
