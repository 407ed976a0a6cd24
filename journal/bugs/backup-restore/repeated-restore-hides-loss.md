# A repeated restore hid an accepted loss

**Found by** an independent tester (a model), who interrupted `restore --accept-data-loss` after it had saved its checkpoint. The repetition printed
`Every acknowledged write is accounted for`, with 64 of 128 points missing.

**Cause.** The second run started from the reduced state of the first, whose risks had existed only in memory.

**Fix.** A restore stores its risks and the former retention in the object `unreported-loss` before it discards anything, and deletes that after its
output and audit entry. Every restore adds the risks of that object to its own.

**Test.** `TestScenarioRepeatedRestoreReportsTheLossThatAnInterruptedOneAccepted`.
