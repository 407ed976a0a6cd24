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

- A also failed `TestEpisodesOfRandomFaultsStayWithinTheStallBound`, with 581 ms. It cannot tell a lost rack from five false suspicions.
- B passed every test of real faults that ran. But it resets only without any lag, so under a heavy and harmless load each real fault would quadruple the wait for the next. That is argued, not measured.
- C was meant to repair that. It failed because a seal removes its node from the owners, so the longest lags never count.
- D keeps them for 2 s. Its first version sealed 8 of 12 nodes at the start of one run: the first takeover preceded any shared lag, and the reset forgot it.
- E is kept. D came within 5 s of the promised bound on a stall.

A and B are in the commit "Try two cluster-wide backoffs beside the seal budget", and C is in "Try a backoff that is limited by the lags of the remaining owners".

## Cost

Fewer seals mean longer waits for the nodes that stay. The simulation flatters the old design there, because its takeovers use no processor time and a node without ranges never pauses.
On real saturated hosts, the takeovers were the cause of stalls of over a minute. The backoff has not yet been measured on those.

No hard limit on the number of seals remains, apart from the comparison with the median node. The first stalls of a saturation are still sealed, because they look like failures.

A wrong guess: the first runs of A and B had 45 to 78 seals with pauses of 3 s. Seals by the replicas' timeout did not count as suspicions, and a node that resumed looked like one that had exited.

The budget, the surcharge, the allowance and the adaptive timeout had about 210 lines. The backoff has about 120.
