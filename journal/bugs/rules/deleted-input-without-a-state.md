# Without the state directory, a derived stream outlasted its input

**Found by** reading the code.

**Symptom.** An input was deleted while the rules were stopped, and the state directory was lost. The derived stream kept its points.

**Cause.** A rule without its input has no instance, and only the checkpoint named its former output.

**Fix.** Without a checkpoint, the process lists the derived streams, and takes their inputs from the tag `rule_inputs`. It empties the stream that a rule without `for_each` names, if an input has a recorded deletion.

**What remains.** With `for_each`, it only logs the stream (W75). An operator can have removed the device from the selection, and deleted its inputs to keep only the derived points.
The record of a deletion has no tags, so that case looks the same, and emptying the stream would delete the only copy. A stream with over 27 inputs has only their hash, and keeps its points too.

**Cost.** One listing at the first start with a state directory.

**Test.** `TestOutputs/stateless`.
