# Resampling interpolated alarms

**Found by** an independent model tester.

**Symptom.** An export of a device with `rate=2` showed an alarm as 0.17, 0.33 and 0.5 before it was raised.

**Cause.** The kinds of streams that have no values between their samples lacked `alarm`.

**Fix.** Added. Aggregates and relative searches now also treat an alarm like a digital word.

**Test.** `TestPlacementKeyDoesNotShowTheKindOfAStream`, and the tester's script.
