# Late samples without status words stalled the derived streams of other devices

**Found by** an independent model tester. It was a regression of [another fix](repair-of-status-words-adds-filler.md), and was never released.

**Symptom.** While the object store hung, 4 devices wrote values of 8 s ago without their words. The derived streams of 12 other devices stopped.

**Cause.** Before a job adds a point without a word, it reads the history of its streams. A live job did that in the lane that it shares with the other streams of its node.

**Fix.** A live job withholds such points, as it does those within 5 s of the clock. A job of the backlog then checks and writes them.

**Cost.** Those points appear up to 5 s later.

**What remains.** In such an outage, those jobs can occupy all 4 workers of the backlog, which delays their points and the corrections of other streams. Avoiding the read needs a reliable copy of `rule_kept_before` in the plan.

**Test.** `TestLiveJobNeedsNoRequestForLateSamplesWithoutWords`.
