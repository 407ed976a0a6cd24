# An undo restored filler in a derived stream

**Found by** an independent model tester.

**Symptom.** An undo by prefix also undid the rule's own deletion of 30 flagged zeros, which then stayed.

**Cause.** The rule took every write of its output for its own.

**Fix.** It remembers the extents of its unreported writes, and compares any other write with the expression.

**Test.** `TestOutputs/foreign`.
