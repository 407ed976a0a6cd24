# `exclude_status` failed for a whole device

**Found by** an independent tester (a model).

**Symptom.** `export --prefix DEVICE/ --exclude-status bad` failed, because `DEVICE/time_quality` has no status stream.

**Cause.** A mask required one for every stream, but the time quality belongs to a frame, and each status word to one station.

**Fix.** A stream with `kind=time_quality` needs none.

**Test.** `TestQuantities/TimeQualityNeedsNoStatus`.
