# Status words that changed after an expiry left filler in the statistics

**Symptom.** Three samples expired with the words good, none, good. A flag then filled the gap. `windows` still counted all three, while its warning said that one was excluded.
The same happened when a word replaced another, in either direction.

**Cause.** A rollup records only whether the status stream had words around it. A query checked for late flags only where it had none.

**Fix.** A query counts the present words and flags in the span of each rollup that it uses, and compares them with the samples that the rollup excludes. It refuses a mismatch.
Summaries of the status stream decide for spans that are all good or all flagged, and a bisection finds the others, so a flagged month still reads only its ends.

**Test.** `TestStatusWordsAfterAnExpiry`. Four of its cases fail without that fix.

## The counts were not enough

They missed a flag that moves within a window. An independent model tester also found that they refused unchanged words, in statistics that release 0.5.0 had returned:
with words at 1 Hz and samples at 10 Hz, a flag at a time without a sample excludes nothing, and looked like a later one.

From format version 6, a rollup has a digest of the flagged times in its span, which decides both cases exactly. It replaces the value 1 of an existing column, so older readers need no change.
For an older rollup, more flags than excluded samples prove nothing, and give the warning `flagged_samples` instead of the error. A flag that moves within one cannot be noticed, because nothing stored depends on its time.

**Cost.** Up to 6 bytes for a window with flags (calculated).

**Tests.** `TestCompareWords`, and `TestStatusWordsAfterAnExpiry/a_moved_flag`, which was an expected failure.
