# One journal group had 14 of the 32 nodes of a site

**Found by** the developers, with `grid-sites` on 92 machines.

**Symptom.** After the loss of the other site, the backlog of the takeover had drained within 6 s. Two seconds later, one group reached 82% of its 4.3 GB, and its nodes fell behind by up to 49 s. The other three groups kept up.

**Cause.** Each of the four groups had 16 nodes, but one had 2 in the first site and 14 in the second. Nodes that start with the replicas choose among the groups that exist already.
The coordinators then filled the late group with nodes in the order of their journals, which were mostly of one site. That group received 45% of the load once this site carried all of it.

**Fix.** The coordinators even out the groups within each site first, and no move makes a site less even. They also act on a group that is a quarter above the mean: 14, 6, 6 and 6 had no group a quarter below it.

**Test.** `TestGroupsBecomeEvenInEachSite`. In the next run, the groups of each site had 6 to 9 nodes.

**Cost.** A cluster with uneven sites moves some nodes once, each with a drain and a rebalancing. The loss of a host can cause one more such move.
