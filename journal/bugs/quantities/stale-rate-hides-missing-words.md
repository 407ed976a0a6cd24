# A tag `rate` that was too low hid missing status words

**Found by** an independent model tester, as a lead from reading the code.

**Symptom.** A device has risen from 30 to 60 frames a second, and its tag still says 30. A query of 64 or more streams had no warning while up to half of its status words were missing.

**Cause.** Such a query skips a stream whose words fill the interval at its tag `rate`, and any larger number counted as that.

**Fix.** The number must equal that of the tag within one.

**What remains.** Words whose number matches a wrong tag, such as exactly every second one, still pass. Without the shortcut, each fleet query would read the leaves at both ends of every stream.

**Test.** `TestTooLowTagRateHidesNoMissingWordOfALargeSelection`.
