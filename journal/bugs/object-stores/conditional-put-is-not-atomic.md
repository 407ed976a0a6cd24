# A conditional put that is not atomic let the chain accept two histories

- **Found by:** a model, in the source of SeaweedFS 4.16 (known issue L31).
- **Symptom:** two writers passed the condition for one link, and the later one replaced it. After a rollback of etcd, both histories could then delete.
- **Cause:** a writer accepted a link although another could still replace it.
- **Fix:** a link counts only if the listing after it has one copy. Otherwise the writer appends a further link. A writer stores its copy before the store tests its condition, and that test passes only
  before the link exists. So a listing that has the link has the copy of each writer who can replace it. A link with one copy never changes, and all later ones descend from it.
- **Rejected earlier:** refusing a head with a diverged copy, which would let a loser block the winner until a restore. Appending blocks nobody.
- **Tests:** `TestConditionalPutThatIsNotAtomicReplacesNoAcceptedLink`, which was the expected failure, and `TestHeadDescendsFromEachAcceptedStateIfTheConditionalPutIsNotAtomic`,
  with four writers in 500 schedules. Without the fix, its sixth schedule fails. The model in `test/modelcheck` still has an atomic put, and SeaweedFS 4.16 was not run.
- **Cost:** one more link after a race, on every store. A node of 0.5.0 still accepts a contested link.
