# One failure detector

## Problem

The rules of [degraded-machines.md](degraded-machines.md) saw only the path from a node to its replicas. A host that reached those, but no client and no
other node, stalled the fleet for the whole fault: 35 s in one run. The rules had about 64 constants, several of them fitted to one test.

## The search came first

The simulation got a cost for CPU work, faults between roles, and 64 nodes in three racks. It runs the episodes of `test/faultplan`. On the same 180
episodes (`-first-seed 1001 -episode-seeds 60`, each scaled to at most 6 s):

| Detector | Median, ms | 95th percentile | Worst | Over 500 ms | Healthy nodes sealed |
| --- | --- | --- | --- | --- | --- |
| The rules of f6df7a1 | 79 | 367 | 2,689, which was the whole fault | 9 | 24 |
| The first version of this one (277783a) | 107 | 289 | 426 | 0 | 2 |

The median is higher, because a tolerance that follows the peers replaced the 60 ms silence limit for quiet clusters. The second row also has the
pacing of small records, which adds about 10 ms to every write.

## Decisions

**A node probes itself through other nodes.** The starting design let late clients ask nodes for evidence. That needs a new RPC, trust rules, and
new clients, and it misses the path of an aggregator. A loop through the existing forwarder tests both directions of connecting, works through
nodes of the previous release, and can accuse only its own node. It costs 40 messages a second for each node.

**The squared excess is accumulated.** By calculation, a plain integral that seals a constant excess of 25 ms after 2 s needs 280 ms of lag for a link
whose queue grows, so it would need a second rule for stalls. The square covers both with one limit. Silence keeps a rule of its own.

**The budget is a price.** The earlier limit on the count of suspicions needed a second tier for racks, and a mark in etcd before each seal. A surcharge on
the tolerances blocks no real takeover, and lets suspicions use the direct seal.

**A trial replaces the gradual return of ranges.** Each step of that return was a round of handoffs with its own stall.

## What the search found in the new design

Each row is a separate change. The figures are of single episodes, and later changes alter the runs, so they do not add up.

| Symptom | Cause | Change |
| --- | --- | --- |
| 54 healthy nodes sealed | A coordinator compared its own mirror with stale reports | The replicas measure the transfer lag |
| A lossy rack took five takeovers, 566 ms | The surcharge for its first host delayed the others | A lag keeps the surcharge of its start, and hosts share a takeover |
| The same nodes sealed every second | A sealed node disconnects, and a second coordinator recorded that as an exit | A replica reports no exit after a seal |
| 9.8 s, a rack cut from the others | Its loops were chosen while another rack was down, so most stayed inside it | Loops are spread over the racks again each second |
| 3.1 s, a rack that restarts every 111 ms | Its new journals got ranges | A node waits 1 s for its first ranges |
| 2.4 s, only a quarantined rack reached the owners | Clients forwarded only through owners | Former owners are candidates |
| 1.8 s after a delay of 34 ms | A probe confirmed the path, while the session waited for one packet | A stuck session is replaced |

The first version of the last change also replaced sessions when every link was slow, which raised that stall from under 400 to 450 ms.

## Racks on separate machines

Detection took 130 to 270 ms there, and everything else came after it. Twelve consecutive episodes with a failed rack, 10 s apart, one run each:

| Version | Median, ms | Worst | Healthy nodes sealed |
| --- | --- | --- | --- |
| Ends wait 60 ms for the running seals, and sealed nodes rejoin after the takeover | 983 | 12,631 | 48 |
| With the three changes below | 724 | 1,134 | 0 |

- Forty handoffs in a second stalled writes for 0.7 to 1.6 s by themselves. They now run one at a time.
- The tolerance was three times the recent peaks, so after those handoffs a silent rack kept its ranges for 606 ms. Past peaks now count once.
- The replay of a rack began while clients still resent, and saturated the replicas.

The second run also had the changes to the config store's hedging, and perhaps a faster object store, so the gain cannot be divided among them.
A wrong guess was that TLS handshakes had caused the collapse. They were 6% of a replica's profile in a takeover; rewrites for the replay were 29%.

## What the independent check found

**Dropping the limit on the number of seals was a wrong guess.** Three saturated hosts of 2 cores sealed their six nodes 268 times in 250 s, without a fault.
Nodes without ranges have no lag, so each owner looked like an outlier, and the TLS handshakes after each seal took 37% of a node's CPU time.
Comparing only owners was rejected: with one rack out, a second slow rack would be the median. Instead, the tolerances double with the quarantine level
that more than three quarters of the nodes share. One run then had 18 seals in 125 s. That is weak evidence, because another run without the change had 8.

A cut of 3 s between all nodes and all replicas caused 10 seals, because the replicas' timeout is not relative. Silence that all nodes share now seals none.

## Outages of the journal group

A relative comparison is not enough for I18, because nodes recover from a shared delay at different times. After a wait of 12 s, a node that reconnected
300 ms later than the median was an outlier. New scenarios showed how common that was. Seeds with at least one seal:

| Shared fault | Before | After |
| --- | --- | --- |
| All replicas crash | 10 of 10, with 6 to 11 of 12 nodes | 0 of 20 |
| Two lose power; two crash; all pause | 7; 5; 5 of 10 | 0 of 20 each |
| All disks are slow, and only one node writes | At least 23 of 30 | 0 of 60 |

Two changes were measured together. The coordinator measures the replicas themselves, by their syncs and by the age of their reports. And the tolerance for a
shared delay falls only as fast as time passes. Without a limit, that would hide a new fault for half a minute after an outage of 12 s, so it ends at 4 s.

The independent check found the same for a cut between all nodes, after which the last loops to recover got the blame: 11 of 20 seeds, and now none.
That allowance is kept for each node. One for the group would also apply while half of the forwarders are in a failed rack.

A run on a saturated host showed two further sources of false seals. A coordinator behind a slow link received old reports slowly, and so counted each lag for too long.
A forwarder that had just rejoined had no late loops yet, so its peers got the blame. Both have unit tests, but their gain was not measured.

## Telling an overload from repeated faults

The surcharge that doubled with the quarantine level also applied after three racks had failed within a minute. It then delayed the next takeover by 600 ms.
A scenario pauses the owners among 12 nodes at random for 40 s. Seals in 8 seeds:

| Addition to the tolerances | Seals | Objection |
| --- | --- | --- |
| None | 67 to 78 | |
| By quarantine level | 15 to 23 | The delay above |
| Three times the lower quartile of the owners' peaks | 11 to 21 | It delays every takeover |
| Only its excess over the median | 60 to 70 | |
| Only while three quarters of the nodes are suspected | 17 to 40 | |
| Six times, weighted by the square of the suspected share | 12 to 21 | The stall of a sole owner was its own reference, and lasted 503 ms |
| The same, from each owner's peaks before the last 500 ms | 48 to 66 | New owners have no earlier peaks |
| The same, from the group's earlier quartiles | 11 to 15 | Chosen |

## The simplest detector

Commit a8163c6 seals a node once any lag exceeds the base tolerance and the present median by 90 ms. It has no accumulation, peaks or allowances.
Both ran the first 72 episodes of the table at the top (`-first-seed 1001 -episode-seeds 24`):

| Detector | Median, ms | 95th percentile | Worst | Healthy nodes sealed |
| --- | --- | --- | --- | --- |
| One fixed limit | 144 | 300 | 331 | 0 |
| The present one | 123 | 309 | 427 | 0 |

Random faults alone therefore do not justify the further rules. Shared faults do: the fixed limit failed ten scenarios of those and of heavy load, and had 210 seals in that of late owners.

## What remains

- A link with fair queueing delays no small probe, so a saturated path that only clients use can look healthy. The tests use FIFO queues.
- Under 50 to 75% loss between nodes, most loops still pass by luck, and an aggregated write can wait for 1 s.
- A trial costs little CPU time, so a host that lacks processors is readmitted, and sealed again.
- Saturated hosts still get a minority of the nodes sealed. The [budget](../bugs/cluster/seal-storms.md) has returned, with a renewal that lets real takeovers pass.
