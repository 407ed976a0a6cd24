# A running collector did not say why it never wrote to an opened backup

**Found by** an independent tester (a model), who opened a data backup at the addresses of the lost cluster. The collector kept spooling without a message,
and the restore printed `Every acknowledged write is accounted for`, although the writes since the backup were absent.

**Cause.** A client keeps its first cluster ID by design, and retries a refusal like a dead server. The restore printed that line whenever it had found no risk.

**Fix.** The collector logs the refusal and the remedy once a minute. The manual has the restart as a step. The restore of a state without replicas says what is absent.

**Tests.** `TestCollectorLogsThatAnotherClusterAnswers`, `TestRestoreOfADataBackupDoesNotClaimEveryWrite`.
