# After a device had reset its CFGCNT, an imported capture went to the streams of another generation

**Found by** an independent model tester.

**Symptom.** A layout returned while CFGCNT counted 0, 1, 2, and the device later reset it. Every later capture continued the first streams. With 7, 0, 1, a capture of the first use continued the later ones.

**Cause.** If the tag `layout_start` had a CFGCNT, an import ignored the time.

**Fix.** The import refuses a capture whose CFGCNT and time disagree. A reset count and a wrong clock look the same, so preferring the time would only move the wrong answer.

**Cost.** Such a capture needs another `--prefix`, also if only its clock is wrong, which the count used to overrule.

**Test.** `TestImportRefusesACaptureWhoseCountAndTimeSelectDifferentGenerations`.
