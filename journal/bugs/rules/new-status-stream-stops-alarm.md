# An alarm stopped when the status stream of its input appeared

**Found by** an independent model tester.

**Symptom.** It evaluated no further sample until a restart, with no problem or failure in the metrics.

**Cause.** The fingerprint hashed two lists without a separator, so the new plan counted as the old one, in which the alarm was outdated.

**Fix.** The fingerprint has the length of the second list. An outdated alarm also forces the next plan, whatever its fingerprint. Those of derived streams are unchanged, so an upgrade computes none again.

**Test.** `TestOutputs/newStatus`.
