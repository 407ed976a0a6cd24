# The only voter of a promotion served watches

**Found by** a model that read the code, while checking that this voter answers no read. It was not shown to have an effect on a cluster.

**Cause.** Until a second voter has joined, a repeated promotion can continue without the promoted member. Its reads and transactions were refused, but a watch could deliver an entry that only it had.
A server would then have taken the repeated promotion for a rollback.

**Fix.** It refuses streams too.

**Test.** `TestPromoteAgainWithoutThePromotedCoordinator`.
