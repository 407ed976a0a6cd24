# A backoff replaces the seal budget

**Problem.** Saturated hosts got healthy nodes sealed: 48 in one mixed load, and 42 in 17 minutes of random faults on separate machines. Four mechanisms each limited a part of that:
a budget of seals, a surcharge, an overload allowance, and an adaptive timeout in the replicas. The replicas' timeout bypassed the first three, and a seal discarded the lags that had caused it.

## Options

The simulation ran 12 nodes for 40 s. Every 100 ms, each owner began a pause with a probability of 15%. Pauses overlap, so with up to 3 s an owner hardly runs.
Each figure is one seed. The real fault is the loss of a host 5 s after that of a site.

| Design | Seals with pauses of up to 0.25 s | 1 s | 3 s | Worst stall with 1 s; 3 s | Stall of the real fault |
| --- | --- | --- | --- | --- | --- |
| Budget, surcharge and allowance | 5, 5 | 17, 29 | 122, 135 | 3.4; 2.4 s | 499 ms |
| A. 100 ms × (4^k − 1) for k hosts in 2 minutes, up to 10 s | 2 | 4 | 19 | 5.4; 18.5 s | **1,893 ms** |
| B. k counts takeovers, and is reset once at most one host has a lag | 2 | 7 | 19 | 3.7; 13.2 s | 395 ms |
| C. At most 4 times the lag of the remaining owners, without a reset | 6 | **195** | 137 | 0.7; 1.9 s | 396 ms |
| D. B, at most 8 times the lag of two hosts, sealed nodes included | At most 6 | 4 to 10 | 14 to 17 | 6.7; **25 s** | 392 to 429 ms |
| E. D, up to 4 s instead of 10 s | At most 6 | 8, 11 | 45, 49 | 6.7; 9.2 s | Within the test's 600 ms |
| F. E, but a takeover counts only once its node has returned | **7** | 10, 11 | 46, 58 | 5.1; 11.7 s | See below |
| G. E, but hosts that are still down add no lag, and raise k to at most 1 | At most 6 | 9, 11 | 47, 53 | 4.3; 8.7 s | See below |

- A also failed `TestEpisodesOfRandomFaultsStayWithinTheStallBound`, with 581 ms. It cannot tell a lost rack from five false suspicions.
- B passed every test of real faults that ran. But it resets only without any lag, so under a heavy and harmless load each real fault would quadruple the wait for the next. That is argued, not measured.
- C was meant to repair that. It failed because a seal removes its node from the owners, so the longest lags never count.
- D keeps them for 2 s. Its first version sealed 8 of 12 nodes at the start of one run: the first takeover preceded any shared lag, and the reset forgot it.
- D came within 5 s of the promised bound on a stall. E lowered the maximum for that reason, and the limit of `TestScenarioSaturationCausesFewSeals` rose from 30 to 70 seals with it.
- G is kept. E delayed real faults, and F exceeded the 6 seals of `TestScenarioSealsEndWhileEveryOwnerIsLate`.

A and B are in the commit "Try two cluster-wide backoffs beside the seal budget", and C is in "Try a backoff that is limited by the lags of the remaining owners".

## Real faults in quick succession

E counted each takeover at once, and withdrew it if the node had not returned after 4 s. The table's real fault came after 5 s, which hid the effect.
Within those 4 s, the backoff prolonged the lag of the next failed host, and that lag raised the limit on the backoff.

These are the worst write stalls of 10 nodes on real processes, which SIGSTOP paused. Each figure is one run on a busy host, with one small writer.

| Faults | Release 0.4.0 | E | F | G |
| --- | --- | --- | --- | --- |
| Four hosts together, and a fifth 0.7 s later | 523 ms | 445 ms | 146 ms | 154 ms |
| Five hosts, 0.8 s apart | 521 ms | **1,633 ms** | 132 ms | 144 ms |
| The same, but each resumes after 1.5 s | 498 ms | Not run | 436 ms | 139 ms |

In 0.4.0, the fifth host exceeded the seal budget, and waited for the replicas' timeout.
G has one cost that F lacks: two hosts that fail together soon after an earlier fault wait 300 ms longer.
`TestScenarioSuccessiveFaults` has these cases.

## A silent rack

G's cost also hit every rack that failed within 2 s of another takeover. Its hosts now add no shared lag while all of its owners, and no others, are overdue.
In the simulated episode 0 of seed 4408, the rack was sealed after 410 ms of silence before, and none of its nodes reached 230 ms afterwards.

With pauses of up to 1 s, the seeds 1 to 20 of `TestScenarioSaturationCausesFewSeals` have 6 to 13 seals, the same with and without this rule.
Before the [faster takeovers](site-loss-timeline.md#64-nodes) they had 6 to 13 too, with a mean of 9.8 against 10.0. One of the 20 exceeds the test's limit of 12 in each version.
One further task for each seal, which only changed the order of the tasks, gave 7 to 14 and failed seed 1.

## The start of a saturation

With pauses of up to 1 s, 4 of 30 seeds exceeded the test's 12 seals. A takeover counts only once its node has returned, which took about 2 s, and 8 to 11 of the 12 nodes were sealed meanwhile.
Once a single host owned all ranges, the shared lag also ended, and a second wave followed.

| Design | Maximum | Seals with pauses of up to 1 s | 3 s | Worst stall with 3 s |
| --- | --- | --- | --- | --- |
| G | 4 s | 8 to 20 (24 seeds) | 43 to 56 (24) | 13.8 s |
| H. At least 4 times the silences from which two hosts have recovered | 4 s | 2 to 12 (20) | 43 to 59 (24) | 13.8 s |
| H | 3 s | Not run | 55 to 66 (16) | 12.6 s |
| I. The maximum at once, if owners become silent at four separate times within a second | 3.5 s | 2 to 9 (24) | 43 to 59 (32) | 13.2 s |
| I | 3 s | **1 to 8 (60)** | **49 to 60 (60)** | **13.0 s** |

H failed because few silences end below the first step of 300 ms, so the evidence came too late. I is kept, with 3 s. The test's limits are 12 and 70 seals, and 15 s.
The long stalls are ranges whose successors freeze before their replay, each for a whole backoff. Four of those exceeded 15 s with the former maximum. Five would still, which none of the 60 seeds had.

I has two costs. Hosts that lose power at four separate times within a second count as a saturation, so the later ones can wait for up to 3 s. That case was not measured, and neither were real saturated hosts.
With pauses of up to 3 s, the lower maximum causes about 15% more seals.

## Cost

Fewer seals mean longer waits for the nodes that stay. With pauses of up to 3 s, G has less than half the seals of the budget, but its worst stall is 8.7 s instead of 2.4 s.
A real fault during such pauses also waits for the backoff, for up to 4 s. The simulation flatters the old design there, because its takeovers use no processor time and a node without ranges never pauses.
On real saturated hosts, the takeovers were the cause of stalls of over a minute. The backoff has not yet been measured on those.

No hard limit on the number of seals remains, apart from the comparison with the median node. The first stalls of a saturation are still sealed, because they look like failures.

A wrong guess: the first runs of A and B had 45 to 78 seals with pauses of 3 s. Seals by the replicas' timeout did not count as suspicions, and a node that resumed looked like one that had exited.

The budget, the surcharge, the allowance and the adaptive timeout had about 210 lines. The backoff has about 120.

The backoff has since been withdrawn from most silences: see [the pauses of a host](stolen-cpu-time.md).
