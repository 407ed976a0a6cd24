# Views kept outdated results

**Found by** an independent model tester.

**How it showed.** The explorer with fixed bounds showed overwritten and deleted points, so an export differed from its plot. Events until `now` showed the old result after a return from other tabs.
The refreshes of Devices and Quality dropped the focus and the selected text.

**Cause.** Only views that follow the clock repeated their queries, and a result was cached by its URL. A refresh replaced all elements.

**Fix.** Every view repeats its query (`refresh.js`), and reloads when the user returns. `updateChildren` modifies the existing elements.

**Test.** `TestPageWithMixedSensors`: `ChangedPoints`, `NewEvents`, `TimesOfProblems`; `TestDevicesView/RefreshKeepsTheSelectionOfARowThatMoves`.

**Cost.** A visible tab with fixed bounds queries for up to 5% of the time, and Events until `now` for up to 20%. A change shows after 5 s, or after 20 times the duration of the query.
