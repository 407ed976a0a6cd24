# Two tabs or five exports used all connections in an outage

**Found by** an independent model tester.

**How it showed.** With two replicas stopped, the badge said `Unknown`, and a third tab did not load. A link that was opened in the outage was lost after a visit to another view.

**Cause.** The limit of four queries applied to each tab and omitted exports, but the browser's six connections are shared. The explorer's tab got its target only after the link had been resolved.

**Fix.** The tabs share the limit through `localStorage`, and exports count. One export runs at a time. A hidden tab cancels its queries. The tab's target is set before the link is resolved.
Web Locks would be exact, but need HTTPS or localhost, and a cluster without TLS has neither.

**Test.** `TestPageDuringAnOutage`: `TabsShareTheLimitOfQueries`, `ExportsDoNotAccumulate`, `ExplorerKeepsALinkThatItCouldNotOpen`.

**Cost.** Four stalled queries of a visible tab delay the queries of the others. Tabs that start queries within the same few milliseconds can exceed the limit until those end.
