# `completeness` refused a fractional rate from Python

- **Found by** an independent tester (a model).
- **Symptom.** `query_json("completeness", rate=12.5)` failed with `invalid`.
- **Cause.** Python sends a float `rate` as an exact ratio, which only a resampling accepted.
- **Fix.** `completeness` accepts a ratio too.
- **Test.** The rate `25/2` in `TestQuantityRules`.
