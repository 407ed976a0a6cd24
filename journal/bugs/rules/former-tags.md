# A derived stream and a webhook kept former tags

**Found by** an independent model tester.

**Symptom.** After a change of its input, a derived stream kept `nominal` and `rate`, which gave false sags and gaps. A webhook kept getting a tag that had been corrected.

**Cause.** Only `side`, `ratio` and the unit were updated, and plans that differed only in other tags counted as equal.

**Fix.** The tag `rule_tags` has a hash of each copied tag. Those follow the inputs, and an operator's own stay. Any changed tag of a result replaces the plan.

**Cost.** One more tag, which the first start after the upgrade writes to each derived stream. A tag that was already outdated then counts as an operator's. The stored stream of an alarm keeps its first tags.

**Tests.** `TestOutputs/inherited`, `TestChangedTagOfAResultReplacesThePlan`.
