# A derived stream kept the unit of its previous expression

**Found by** an independent model tester.

**Symptom.** After a conversion factor was added, degrees were stored with `unit=rad`.

**Cause.** A result without a unit accepted any stored one, because an operator may set that.

**Fix.** The tag `rule_unit` records what the rule has set, and that unit is refused for a result without any. An existing stream gets the tag at the first start, so a change at that very start is not noticed.

**Test.** `TestOutputs/foreign`.
