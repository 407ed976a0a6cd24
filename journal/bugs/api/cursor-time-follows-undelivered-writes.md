# The time in a cursor followed writes that arrived after it (no defect found)

**Found by** an independent model tester, once, while a site was lost. Two writes arrived 64 and 215 ms after a cursor whose decoded time followed their acknowledgment. No subscriber resumed from it.

**Explanation, from reading.** Stamps are ordered by the sum of the epochs, and only then by time. A cursor has the lowest stamp of its ranges. During takeovers, that is the stamp of a node that has not yet
seen the latest transfer. Its time can be later than that of a write on a node that has, which still follows it in the order of stamps. So a resumed subscription delivers that write. The time of a cursor is no watermark.

**Test.** `TestCursorWithALaterTimeStillPrecedesTheWritesOfTheNextOwner` resumes a selection by tag from such a cursor. It passes without a change. The original run was not repeated.
