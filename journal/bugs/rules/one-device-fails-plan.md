# One device stopped the planning of all rules

**Found by** an independent model tester.

**Symptom.** A device with two selected streams for one result stopped all rules from following new devices, and failed the next start.

**Cause.** A collision or an invalid name was an error of the plan.

**Fix.** Under `for_each`, both are problems of the instance. Both instances of a collision are omitted, unless one belongs to a rule for a fixed stream.

**Test.** `TestOutputs/unsuitable`.
