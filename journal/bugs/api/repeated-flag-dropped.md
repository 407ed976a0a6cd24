# The commands dropped all but the last `--prefix`

**Found by** an independent tester (a model).

**Symptom.** `snapshot create event --prefix north/ --prefix south/` succeeded, and kept only `south/`.

**Cause.** The parser keeps the last value of a flag that takes one.

**Fix.** Any such repetition is an error, except for settings, which scripts override on purpose: the flags of servers, and those with an environment variable.

**Test.** `TestSecondValueOfAFlagIsRefused`.
