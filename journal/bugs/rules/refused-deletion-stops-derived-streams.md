# A refused deletion of one derived stream stopped all of them

**Found by** reading, when owners began to refuse a deletion with a bound within a kept window.

**Cause.** After an input was deleted, each start deleted the derived points from `rule_kept_before` on, and failed if that was refused.

**Fix.** The deletion starts at the next bound of a kept window. If it is still refused, because that window is only due, the error is logged and the points stay.

**Test.** The stream `orphan` of `TestOutputs/kept`.
