# Five coordinators could wait for a quorum that did not exist

**Found by** a developer (a model), with random overlapping crashes of five coordinators. It showed in 1 of 41 rounds.

**Symptom.** All five crashed while two of them rejoined. Two resumed and elected no leader. The other three tried to join through them, for all 45 s of the observation.

**Cause.** A starting member assumed a quorum if the running voters were a majority of the smallest membership that any of them listed. The two resumed logs differed by one
entry, probably the promotion of a fourth voter. The member without it then lists three voters but cannot win an election, and the other needs three votes.

**Fix.** The running voters must be a majority of the largest membership. Otherwise the usual rule applies: once all answer, the newest waiting disk resumes.

**Test.** `TestChooseAction`, case "one voter lacks a promotion".
