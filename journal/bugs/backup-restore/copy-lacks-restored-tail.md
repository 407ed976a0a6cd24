# A copy of a replica lacked the records that a restore had added to its original

- **Found by** the simulation (seed 8 of `TestSeeds`), after an unrelated change had shifted its timing. It was not shown on real processes.
- **Symptom.** After a restore, a record within a journal's end was on one of three disks. The loss of that disk would have blocked the replay.
- **Cause.** The restore had copied the record to the two other disks. Earlier copies of those then started at new addresses before the originals did.
  They counted as complete, because only a start of the original made a copy outdated.
- **Fix.** The restore raises the start token of each disk that it writes to, so an earlier copy is refused. That needs format version 4.
- **Cost.** Such a disk must start once at its address before it moves.
- **Test.** `TestTailsAboveTheLimitOfARequestAreCopiedInBatches`.
