# Go queries returned bare context errors

**Found by** an independent model tester.

**Symptom.** If a deadline passed during `FindEvents`, `CheckQuality` or `Completeness`, 3 to 38% of the calls returned an error that was no `*series.Error`, and so had no code.

**Cause.** They returned the error of the executor, which is that of the context if a concurrent scan ends first.

**Fix.** Each method that calls an executor converts its error. `errors.Is` still finds the cause.

**Test.** `TestQuantityRules/ErrorsOfContexts`.
