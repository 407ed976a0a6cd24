# A late attempt of a numbered write created a deleted stream again

**Found by** an independent model tester, in release 0.5.0.

**Symptom.** A proxy delivered the first attempt of a write to `NAME@UUID` after its retry was acknowledged and the stream deleted. The stream returned with its former tags, so later points had the wrong unit.

**Cause.** The client created a missing stream before the write, in a mutation without the number of the request.

**Fix.** The creation is deleted, because [the owner compares names](../../decisions/owner-compares-names.md). It skips a repeated mutation before that.

**Test.** `TestNames/LateAttempt`.
