# A joining coordinator adopted a removed member ID, and exited

- **Found by** a developer (a model), who repeated the unit tests on a saturated host.
- **Symptom.** One of three new members failed with "the etcd member stopped". Nothing was lost.
- **Cause.** A request to add the learner can time out and still take effect. The next attempt removes that learner and adds another. etcd takes a joining member's ID from the first member that answers, and one that lags still lists the removed ID. The others then reject the member.
  The log of the failed run has a learner ID that never became a voter, but omits etcd's reason for the stop, so this cause is inferred for that run.
- **Fix.** The member compares etcd's ID with that of the learner that it added, and repeats the join if they differ.
- **Test.** `TestJoinSucceedsIfALaggingMemberListsARemovedID` fails with the same error without the fix.
