# A group that a wrong `--group` had created could not be removed

**Found by** an independent tester (a model), who started a replacement replica once without `--group`. `status --check` failed from then on, and `restore` waited for that replica.

**Cause.** `drain --group` refused a group of which some members had never started, and only a complete group counted as drained.

**Fix.** The drain marks the registered members. A group with such a mark and without a journal is drained. The status names the command.
A restore still waits for an incomplete group that is not drained: an outdated checkpoint does not prove that the group stayed incomplete.

**Test.** `TestIncompleteGroupIsNeededUntilItIsDrained`.
