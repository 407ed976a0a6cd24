# A digital word lost its upper half

**Found by** an independent model tester.

**Symptom.** The imported word `00A30000` was sent as 0, and as valid.

**Cause.** Digital words had the check of status words, which accepts 32 bits.

**Fix.** A digital word beyond 16 bits is missing, so its station is flagged in that frame. Two words for each were rejected, because no tag states the width, and the configuration precedes the values.

**Test.** `TestDigitalWordBeyond16BitsIsAbsent`.
