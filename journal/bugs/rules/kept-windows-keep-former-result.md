# The kept windows of a derived stream followed no change

**Found by** an independent model tester, for a changed expression. A second one showed it for corrected, deleted and flagged samples of the input.

**Symptom.** A derived stream had expired before its input. After a change, its windows kept their former statistics: with the warning `expired` if the rule wrote points into them, and silently if it had only points to delete.

**Cause.** A job compared only points. A write changes no kept window, and an expired period has no point to delete.

**Fix.** A job that meets kept windows whose inputs remain is widened to whole windows. It deletes each one that differs from the expression, and writes its points again for the next expiry. It no longer writes the points of an equal window.
Only the backlog runs such jobs, so two never replace one window at once. Deleting every window that a job meets would not end, because the rule compares its own deletions too.

**Cost.** Such a job reads its inputs twice if it is widened, and holds the points of a whole window.

**What remains.** A rule that reads such a stream takes it for expired, so its own kept windows stay.

**Test.** `TestOutputs/kept`.
