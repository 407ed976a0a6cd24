# Quality reported what it had not checked

**Found by** an independent model tester.

**How it showed.** A flagged stream without the tag `rate` gave `Flagged 0` and `No problem was found`. With an end in the future, every sensor had stopped. A gap or a flagged period had no time.

**Cause.** The page ignored the warning `not_evaluated`, and sent any end.

**Fix.** The counts say `Not checked` or `At least`. The end is at least 5 s ago. The first 100 rows link to their first problem.

**Test.** `TestPageWithMixedSensors`: `UncheckedQuality`, `FutureQuality`, `TimesOfProblems`.

**Cost.** Up to two more queries, and one for each rate, of at most 100 streams. The HTTP query `quality` still takes a future `end` as it is given.
