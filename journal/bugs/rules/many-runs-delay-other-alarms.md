# The runs of one device delayed the alarms of others

**Found by** an independent model tester (known issue S112).

**Symptom.** A device whose FRACSEC was stuck began many runs. The late alarms of another device of its node then took 7.5 s instead of 2.2 s.

**Cause.** A job reads each run with a query of its own, and the jobs of a node share a lane, which runs one batch at a time.

**Fix.** A job with over 8 runs moves to a second set of lanes as soon as its listing shows them.

**Cost.** Such a job reads its points and its conflicts twice. The delays were not measured again.

**What remains.** It still needs a query for each run. A query of several runs needs a new message field.

**Test.** `TestJobWithManyRunsDelaysNoOtherJob`.
