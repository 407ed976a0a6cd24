# A site became the standby before the load was known

**Found by** the developers, with `grid-sites` on 108 machines.

**Symptom.** All ranges moved to one site as the producers connected. At 96 M points/s, they needed 126 s to return, and writes stalled for 5.4 s.

**Cause.** The distance of the producers is known after a second, and the rates after four. Until then, the load counted as zero. The way back was a rebalancing of busy nodes, each batch of which waits for a flush and a replay.

**Fix.** A site with ranges becomes the standby only once the rates of the ranges agree with the nodes' recent rates, and the higher of both is low enough. The first version used only the former, which can be too low for a minute.
A light load that later becomes heavy still needs the way back. Nodes that are behind therefore hand off together and without a flush, because their writes would wait for it. Nodes that keep up move as slowly as before.

**Tests.** `TestNoSiteBecomesTheStandbyBeforeTheLoadIsKnown` and `TestSourcesThatAreBehindHandOffTogetherWithoutAFlush`.

**Cost.** A new cluster writes through the farther site for its first 6 s, and then moves those ranges once. A load of only rare batches gets no standby.
