# A restarted voter waited for ever for a learner without a log

**Found by** the developers, while they tried to reproduce a failed read of a snapshot during an upgrade with random faults.

**Symptom.** One coordinator restarted, and another did so before the first had received the log. All three ran, but the config store never regained its quorum. The second logged that the first "must answer".
Reads of a snapshot failed as unavailable after 21 s. With six such clusters on four cores, 2 of 31 sequences of restarts ended that way.

**Cause.** Since a learner starts with an empty log, it knows no member until a leader sends that. Its empty list of members counted as no answer, and without a quorum a starting voter needs the answers of all. No release has that change.
From reading the code, a learner with a part of the log can also list its former ID, and so count as a voter.

**Fix.** Until it has applied the entry that added it, a learner answers as it did before its start: with a discarded disk. The others thus act as if its process had restarted.

**Test.** `TestVotersResumeBesideALearnerThatHasNoLogYet`. The same script then recovered in 48 of 48 sequences.

**Cost.** None. Earlier releases already understand that answer.
