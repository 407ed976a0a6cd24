# A host is judged by its own pauses

**Problem.** Virtual machines pause for tens to hundreds of milliseconds while other tenants run. The [backoff](detector-backoff.md) ended the resulting seals by raising the limits of all nodes, so it also delayed real takeovers.
`TestScenarioHostsLoseCPUTimeToOtherTenants` reproduces that: two sites of six hosts, which lose 0 to 50% of their time in log-normal pauses of up to 400 ms.

**The limit.** A pause and a loss look alike until the pause ends. A host with pauses of 400 ms therefore cannot be both kept and replaced within 400 ms. A host without pauses can, and so can a site, whose hosts never all pause together.

## Options

The figures are from the simulation. The takeover times run from the loss to the commit of the seals.

| Design | Host without pauses, s | Host with pauses | Site | Seals in `pauseOwners` of up to 0.25; 1; 3 s | Its worst stall, s |
| --- | --- | --- | --- | --- | --- |
| The backoff (4 seeds, with two nodes on each host) | 1.7 to 2.6 | 1.6 to 3.1 | 3.3 to 3.4 | At most 6; 1 to 8; 49 to 60 | 13.0 |
| A. Only the pauses of each host, and the backoff for 3 s after four separate silences | 0.13 to 0.18 | 0.69 to 0.83 | 0.34 to 0.40 | 7 in the first seed, above the limit of 6 | |
| B. A, and a host that was sealed gets the shared limit | 0.14 to 0.17 (3 seeds) | 0.65 to 0.73 | 0.34 to 0.39 | 3 to **7**; 5 to 10; 50 to **88** | 12.0 |
| C. B, with one step of the backoff in the first 3 s of a shared lag, and a saturation that lasts while any silence is unexplained | 0.12 to 0.17 | 0.57 to 0.85 | 0.26 to 0.30 | 1 to 4; 2 to 7; 31 to 55 | **17.2** |
| D. C, with the longer of the backoff and the pause limit instead of their sum | Within the test's limits | | | Only the last was repeated: 50 to 60 (16 seeds) | 9.9 |
| E. D, with a margin of up to 250 ms on the shared pause instead of a factor of 2 (6 seeds) | 0.13 to 0.19 | 0.61 to 0.68 | 0.25 to 0.28 | Within the tests' limits | |

The other rows have 8 seeds, and their last column is that of the pauses of 3 s. E is kept. D is the commit "Judge a silent host by its own pauses, and pace the detector", and A to C were its uncommitted steps.
With C and E, 0 to 2 hosts were sealed in the first 5 s of the pauses, and none in the next 15. The backoff had sealed 1 or 2 in the first 5 s, and up to 2 more in the next 25.

- A wrong guess was that the pauses could replace the backoff. A pause above the limit ends in a seal, so its length is never seen, and an abrupt saturation seals most nodes before any history exists.
- A seal is not recorded as a pause, because the faults of a rack would then raise its limit for the next one.
- Merging the pauses of a host within 100 ms instead of 500 ms was expected to shorten the first phase. It changed nothing measurable.
- A site first got 1/n of the allowance of its n hosts. Hosts that fail one after another look like a saturation, whose 3 s then still cost 375 ms with eight.
- The acknowledgements of TCP would show that the kernel of a silent host runs. That was not built: they also continue for a stopped process, and cease for a paused virtual machine.

### The margin

D did worse than release 0.5.0 on real processes. Six hosts of two nodes received SIGSTOP and SIGCONT with the same distribution for 16 s, and one was then stopped. In three alternating runs, D sealed 2, 6 and 8 live nodes and stalled for 541 to 853 ms at the stop.
The release sealed 2 each time, and stalled for 452 to 462 ms: its first step of 300 ms happens to cover pauses of 400 ms.

The detector alone then received synthetic reports of such pauses, for 40 s and 8 seeds. Each cell has the mean seals of hosts after the first second, and the median time to detect the loss of a host with pauses. The first second had 1.1 to 1.8 seals in every case.

| Hosts; longest pause | The backoff | D | E |
| --- | --- | --- | --- |
| 6; 0.4 s | 0.6; 1.54 s | 2.8; 0.62 s | 0.3; 0.55 s |
| 6; 2 s | 0.6; 1.60 s | 3.0; 0.67 s | 1.1; 0.58 s |
| 16; 0.4 s | 0; 2.54 s | 0.3; 0.79 s | 0.1; 0.63 s |
| 16; 2 s | 0; 3.10 s | 1.6; 0.75 s | 1.6; 0.61 s |

So the backoff does seal fewer hosts once it has risen, by waiting for seconds. E seals a host whose pause exceeds about 600 ms, which is what a takeover under load costs.

E then ran against the release on 16 hosts of one node, in three alternating runs that were read back. The stop of a pausing host stalled writes for 640, 626 and 635 ms, against 451, 456 and 1,485 ms.
It sealed 1, 2 and 1 live nodes, against 2 each time. So E lowers the worst case, and is slower whenever the backoff happens to be at its first step. A script outside the project sent those signals.

## The cost of the detector

An observation of 256 nodes and 24 replicas took 0.86 ms in `BenchmarkObserve`, and 2,400 urgent reports a second each asked for one. It takes 0.54 ms without the lookups of sites for each entry (one run each), and there are at most 67 a second.
Urgent reports are limited to a quarter at 64 nodes in a group, after a burst. That can add 30 ms to a detection while lags persist.

## Calm hosts

Three alternating runs of 8 s each, on an otherwise idle host of 32 cores. All were read back, and sealed no healthy node. The later build has all other changes since the release too.

| Worst write stall, ms | Release 0.5.0 | With E |
| --- | --- | --- |
| `fleet-crash` | 55; 37; 50 | 38; 42; 35 |
| `fleet-pause` | 166; 160; 161 | **179; 167; 172** |
| Its seal, after | 140; 140; 128 | 142; 144; 146 |

Each observation then delayed the next by 2.6 ms, so the report that completed a quorum usually waited. A burst of observations is now free. That was not measured again on this workload.

## Separate machines

One run of `grid-sites` with E, 64 nodes and 10 minutes, on machines that lost 10 to 65% of their CPU time. The times are from the logs.

| Event | Result |
| --- | --- |
| The lost site: decision to seal its 29 owners | 164 to 218 ms, against 2,040 ms in the earlier run |
| Their seals end, on three of four coordinators | 207 to 570 ms |
| The first plan is made; its commit returns | 337 ms; about 1,000 ms |
| The last plan is made | 1,165 ms |
| The last resent write is acknowledged | 3,050 ms |
| Live nodes sealed under the load | About 20, against 67 |

- The first commit waited for etcd's election, and needed all four remaining members. One of those lost 70% of its CPU time, and its own seals ended 400 ms late. That it delayed the election is inferred.
- Four slow seals were marked meanwhile and repeated, which cost a third commit of 160 ms.
- The last 1.7 s follow the plans. The surviving nodes logged 398 abandoned TLS handshakes in those seconds, and forwarded for about 75 clients each. This was not examined further.
- Seals no longer explain most stalls without a fault: seven intervals of 5 s had stalls of 1.1 to 1.9 s without any. The worst, 2.5 s, included the seal of a host whose round trip had already reached 830 ms without a silence. Such lags are not recorded as pauses.
- The detector used 0.11 of a coordinator's 0.4 to 0.6 cores, with an observation every 2.6 ms. That interval is now 6.5 ms.

A run of 256 nodes on the same machines, with eight on each host, sealed about 27 live nodes a minute. Most were on the same six hosts of 32, too few for a shared pause, whose silences reached 250 to 590 ms. Their own limit was 280 ms.
The intervals with such a seal had stalls of 1.6 to 3.9 s, against 0.4 to 0.7 s in most others, so a takeover there costs far more than the estimate. Each node beyond 64 now adds 2 ms to that limit. **Its effect was not measured.**
One coordinator also sealed 22 nodes by itself, 9 s after its own start. A coordinator that starts knows no pauses, and any one suffices for a seal.
