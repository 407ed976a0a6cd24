# The rules deleted derived points that could not be computed again

**Found by** an independent model tester. After the old points of an input had expired, all 1,000 derived points of that period were deleted when `phasordb rules`
restarted with a token that hid the input, and when the expression was changed to a renamed input.

**Cause.** An input that was not described counted as deleted, and only the present inputs bounded a deletion. The same mistake had three more forms:
a deleted input takes the record of its expiry with it, so does one that is created again, and an evaluation that paired no samples counted as an empty result.

**Fix.** A missing input needs a deletion in the undo log, which now reports the expiry of the deleted stream. A job reads that log and the inputs after its points, and before it deletes.
The output has its inputs and the latest expiry of any former one as tags, because a changed rule file often has a new state directory. An unknown expiry keeps all present points.
A failed evaluation keeps each point that all inputs still have a sample for. Keeping all would be wrong: deletions in turn from two inputs also leave no pair.

**Cost.** Three more requests for a batch of jobs that deletes, and one or two tags. With an undo period of 0, or with nodes of 0.5.0, the derived points of a deleted input stay, with a log entry.

**Not covered.** An input that is deleted and created again while the rules are stopped, if their state and the undo record are both gone.

**Test.** `TestOutputs/former`.
