# A placement key made a stream an angle

**Found by** an independent model tester. It was a lead from reading the code.

**Symptom.** `Angle Vale::load` without a unit had circular means, and `Flags Hill::load` was resampled as a bit field.

**Cause.** The words were looked for after the last slash, which includes the key if no slash follows it.

**Fix.** `statusname.GetLastPart` also ends a prefix at `::`. The suggestions of the page do the same.

**Test.** `TestPlacementKeyDoesNotShowTheKindOfAStream`.
