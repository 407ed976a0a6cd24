# A page that ended after 2 s showed half of an atomic write

**Found by** an independent model tester, in release 0.5.0.

**Symptom.** With a slow object store, a query of 4,800 points had one half from before a write and the other from after it.

**Cause.** A page ended 2 s after its first element, which no document stated, and the next page has another snapshot.

**Fix.** A page that is not full ends only when half of the remaining time of its call has passed. Without that, a query that is slower than its timeout would never make progress.

**Cost.** A slow page holds its snapshot for up to 30 s. A result of several pages is still no transaction; a named snapshot is.

**Test.** `TestSlowPageEndsEarlyOnlyBeforeTheDeadlineOfItsCall`.
