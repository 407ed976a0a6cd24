# Exports invented digital values

**Found by** an independent model tester.

**Symptom.** A COMTRADE record stated `Voltage-Sag` = 0 for a site without any point in the interval, and its import stored those zeros. Resampling gave 16384 between the words 0 and 32768 of `StatusFlags`.

**Cause.** A digital channel has no marker for an absent value, so it repeated a state. The names of bit fields needed a separator between their words.

**Fix.** A stream that lacks a value in any row has only its analog channel, which has NaN there. Omitting only the channels without any value was rejected: a site with half of the interval would still state the other half. Names are split at changes of letter case too.

**Cost.** A slower Boolean, or a word with a lost frame, has no digital channels unless `--rate` or `--tolerance` gives it a value in each row.

**Test.** `TestCOMTRADEInventsNoDigitalValue`, `TestBitFieldNames`.
