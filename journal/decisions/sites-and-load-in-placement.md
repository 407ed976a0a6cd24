# Placement knows the sites, and weighs ranges by load

**Problem.** With round trips of 6, 36 and 40 ms, each write had streams in the far site, and its median was 115 ms on separate machines. Nodes that were 60 ms away were always late,
and silently got no ranges. With placement keys most ranges are empty, but each weighed as much as the mean load, and no rate was known for 70 s.

## Lateness

The normal round trip belongs to a pair of sites. One for each node and replica was rejected without being built: a host whose link is slow from its start would be its own reference.
The coordinators subtract it from what the replicas already report, so no message changed, and nodes of release 0.4.0 benefit too.

The replicas treated every lag of 50 ms as urgent, and would then report every 10 ms instead of every 100 ms. They now subtract the normal round trip as well.

## Standbys

At most one site is a standby, and none while a site is lost. So no node carries more than it would after the loss of a site, for which the cluster is sized anyway.
The simulation has 12 nodes, six replicas, and producers 4 ms from the first site:

| Round trips, ms | Sites with ranges | Median write |
| --- | --- | --- |
| 6, 36, 40 | The two near ones | Under 25 ms |
| 2, 80, 80 | The two near ones | Under 25 ms |
| 6, 80, 80, with a witness | Both | Under 25 ms |
| 80, 80, 80 | All | 185 ms |

The distance to the producers was [added later](producer-distance.md). We had assumed that it matters only if the sites are about equally far apart, as in the last row, where one site alone would need 84 ms.

## The timeline of a lost site

One simulated run with round trips of 6, 36 and 40 ms. Its etcd has no leader, so an election would add to the second row.

| Term | ms |
| --- | --- |
| Detection of the silence | 130 |
| A read that proves etcd's quorum, and the seal | 83 |
| The commit of the transfer | 45 |
| Routes, resent writes and their commits, up to the longest write | 218 |

Everything after the detection is round trips of 40 ms. The read could overlap the detection, which would save one of them. That was not built.

Two runs of `fleet-sites` on four busy cores missed the target of 600 ms. At a tenth of the load, the lost site had etcd's leader: the election took 721 ms, the takeover 1,062 ms, and the stall 1,240 ms.
At a twentieth, and beside a simulation, there was no election, the takeover took 829 ms, and the stall 1,814 ms. The cause of that last second is unknown.
Two suspects in the election are untested: each follower dials the others only once it suspects the leader, and campaigns are 50 ms apart, which is less than one needs across sites.

## Weights

An empty range weighs a 256th of 10,000 points/s. With exactly zero, an idle cluster needs a second mode that balances counts, and a load near the limit between both modes would oscillate.

A range that outweighs the mean is left out of it, with one node. Otherwise the other nodes could never reach the mean, and every change of a rate would move ranges.
A unit test has 1,000 keys of 600 to 307,200 points/s on 32 nodes. The busiest node had 1.65 times the mean before rebalancing.

| Further key | Busiest node afterwards, without that key | Moves |
| --- | --- | --- |
| None | 1.03 times the mean | 28 |
| 1.2 M points/s | 1.07 | 29 |
| 20 M points/s | 1.07 | 281, most of them empty ranges that leave its node |

Noise of 5% in the rates then moved nothing. The cost of the early rate is that a backfill into idle ranges can now move ranges after 4 s.

## Handoffs

Each handoff waited up to 500 ms for the end of congestion, which gave 76 ranges a second on 256 nodes. A plan now has eight such waits, whatever its size.
The effect on 256 nodes has not been measured. The plan for 32 nodes that join 256 takes 0.2 s to compute.

## A paused replica shortened the normal round trip

On real processes with sites 4, 70 and 70 ms apart, three pauses of the far site left it reported as `node_late` 25 s later. In the simulation, one pause of one replica took all ranges from the nodes of its site.
A replica measures in its run time, which omits a pause. The echoes that waited for it therefore showed too short a round trip, and the minimum kept that for 30 to 60 s.
The minimum now uses the reported peaks of 100 to 200 ms, which include a round trip from before the pause. `TestScenarioPausedReplicaKeepsTheDistances` checks it.

## The first runs with 64 nodes

These ran on 32 cores. [Planned moves](planned-moves.md) has the diagnosis of the first and the third. The design had been tested on real processes with at most 10 nodes.

- `fleet-sites` lost nothing, but writes stalled for 21 s from 6 s after the return of the site. It counted 79 takeovers, where the faults account for 36. The p99 before the first fault was 3.0 s.
  A second run on another host stalled for 6.4 s, with 18 further seals. They began 4 s after the site's start and 1 s after the first handoffs that followed it, and most gave a long round trip or slow commits as the reason.
  The catch-up of two replicas, the handoffs and the emulated links then share one host, so saturation is a suspect. That run also had an etcd election in its first seconds, without a fault.
- `substations-1000-keys-host` needed 19 cores, against 22 for an earlier commit without keys. So keys have not removed the cost of 1,000 TLS connections that each send 120 frames a second.
- One of three runs of `peer` replayed 181 MiB without a takeover, stalled at 3.6 s, and reached 53 instead of 81 to 90 M points/s. Rates now count after 4 s, which is the suspect.
