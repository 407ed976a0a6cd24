# The mean of an angle plus a constant was 180° wrong at a wrap

**Found by** an independent tester (a model).

**Symptom.** Windows of `"Angle" + 30`, for an angle in [0°, 360°), had the mean 210 instead of 30. A difference of two angles showed the same.

**Cause.** Any value beyond a full turn counted as stored unwrapped, also in a computed quantity.

**Fix.** Each term carries the range that it has for wrapped inputs, and a window is compared with that.
An independent tester (a model) then found that this broke `"Angle" - 30` for a stream in [30°, 390°). A window with a jump is now also compared with the range of one wrapped angle.

**Test.** `TestQuantities/MeanOfComputedAngles`.
