# `windows` without `start` omitted the points of the earliest window

**Found by** an independent model tester.

**Symptom.** Points in September 1677, such as those next to NumPy's NaT, were in `raw` but in no window.

**Cause.** The windows start at the multiples of their width, and the first of those is before the earliest time.

**Fix.** The query is refused if a stream has such a point.

**Cost.** One more round trip for windows with `width` and without `start`. It reads only catalogs.

**Test.** `TestWindowsWithoutAStartOmitNoEarlyPoint`.
