# A coordinator with exchanged names in `--peers` removed a running one

- **Found by** an independent tester (a model), on real processes, who also fixed it.
- **Symptom.** One of three coordinators was down. Its replacement had the name of a running one, and listed that one's address under the other name.
  It removed the running one, and the config store had no quorum until the first returned. Release 8e01133 does the same.
- **Cause.** Since [this fix](resumed-coordinator-answers-for-a-moved-one.md), `claimName` trusted `--peers` about which member runs at an address.
- **Fix.** In that case it also asks the member's client URL for its ID, and refuses the join if that member answers.
- **Cost.** Such a move can take 3 s longer.
- **Test.** `TestMemberMovesAlthoughAnotherHasResumedAtItsFormerAddress`. It used to leave the moved member running, and now has fake servers and a third case.
