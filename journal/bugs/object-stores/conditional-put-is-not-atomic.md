# A conditional put that is not atomic let the chain accept two histories

- **Found by:** a model, in the source of SeaweedFS 4.16 (known issue L31).
- **Symptom:** two writers passed the condition for one link, and the later one replaced it. After a rollback of etcd, both histories could then delete.
- **Cause:** a writer accepted a link although another could still replace it.
- **Fix:** a link counts only if the listing after it has one copy. Otherwise the writer appends a further link. A writer stores its copy before the store tests its condition, and that test passes only
  before the link exists. So a listing that has the link has the copy of each writer who can replace it. A link with one copy never changes, and all later ones descend from it.
- **Rejected earlier:** refusing a head with a diverged copy, which would let a loser block the winner until a restore. Appending blocks nobody.
- **Tests:** `TestConditionalPutThatIsNotAtomicReplacesNoAcceptedLink`, which was the expected failure, and `TestHeadDescendsFromEachAcceptedStateIfTheConditionalPutIsNotAtomic`,
  with four writers in 500 schedules. Without the fix, its sixth schedule fails. The model in `test/modelcheck` still has an atomic put, and SeaweedFS 4.16 was not run.
- **Cost:** one more link and one wait after a race, on every store. A node of 0.5.0 still accepts a contested link.

## A bug of that fix

An independent model tester found that concurrent writers kept contesting each successor. With 8 nodes and 30 ms for each request, 24 writes that each need a checkpoint took up to 21 s and 207 links.
Now only the writer of the contested link appends at once, and with the newest state among the copies. The others wait for about that long, and append only if the head is then unchanged.
The script takes up to 2.2 to 2.9 s and 11 to 16 links in three rounds. With 14 nodes it takes 3.3 to 4.4 s, against 2.1 to 3.2 s before both changes. `TestConcurrentWritersDoNotKeepContestingTheHead` has the case.
Waiting alone, without the newest state, needed up to 9 links for 16 writers.
