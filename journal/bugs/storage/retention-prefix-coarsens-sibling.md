# The rule of `dist/sub7` coarsened the statistics of `dist/sub70`

**Found by** an independent model tester, in [the fix of partial prefixes](retention-prefix-expires-sibling.md).

**Symptom.** `dist/` keeps statistics of 1 s, and `dist/sub7` of 1 minute. The points of `dist/sub70/V` expired into windows of 1 minute, so its windows of 1 s were refused for good.

**Cause.** A stream with a partial match keeps what either rule keeps. That held for the ages, but the width was always that of the partial match.

**Fix.** The width is the greatest common divisor of both.

**Test.** `TestPartialPrefixKeepsTheWindowsOfBothRules`.

**Cost.** Widths of which neither divides the other give more windows than either rule.
