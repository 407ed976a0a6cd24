# A storm of false seals followed a start of all servers

**Found by** the second run of 256 nodes on separate machines, after [the replicas' start](start-of-all-servers-waits-for-a-log-scan.md) was fixed.

**Symptom.** The old journals were sealed 7 s after the start. Then 327 healthy nodes were sealed in 22 s, and writes again stalled for 49 s in all. No node confirmed the object store meanwhile, because the oldest one kept being sealed.

**Cause.** The backlog of the outage saturated hosts with eight nodes on four cores. The coordinators had restarted too, so they knew no pauses of any host, and applied the shortest limits. Each seal added to the backlog.

**Fix.** A coordinator notices that two thirds of at least 16 nodes have an open journal after an earlier one. For the next 20 s it seals a node on suspicion only after a silence of 5 s. It learns the pauses meanwhile.
The evidence is in the config store, so a coordinator that joins later waits too; any one suffices for a seal. An exit, a journal that has a successor, and a failure that the monitor reports are sealed as before.

**Tests.** `TestRestartOfMostNodesSuspendsSuspicionsForATime`, `TestLongSilenceAndExitAreSealedAfterARestartOfMostNodes`, `TestReturnOfASiteDelaysNoDetection`.

**Measured.** With 24 nodes on four cores, two healthy nodes were sealed after such a start before, and none after; one run each. The stall was 11 s in both. That setup has no storm, so only separate machines can show the gain.

**Cost.** In those 20 s, the loss of a host stalls its ranges for 5 s, and a slow host keeps its ranges.

**Not done.** The first plan does not wait for nodes that are still opening their journals.

## The fix failed at full size

One run at `e09d1642` had the same layout and faults, on machines that lost more CPU time. For 20 s, almost no healthy node was sealed, and the backlog drained with a worst stall of 38 s.
The first seals for silence came when the suspension ended, while the replays had just begun. About 3,500 followed in 4.5 minutes, also after the load had ended, and writes stopped. The run was abandoned, and not read back.

- The median silence of a sealed node was about 0.1 s in many intervals of 10 s, so the backoff seemed not to hold.
- The hosts were 83% busy, and other tenants took most of the rest. Each coordinator sent about 170 MB/s, and etcd had 89 elections in 200 s.
- In one profile of a node, `siteNodeSelector.selectChanged` took 35% of the time. It sorts all journals, sealed ones too, for each watcher of the routes at each revision, so each seal makes the next revision cost more. Decoding the watched ranges took 21%.

One run each does not show whether the suspension causes this, or only postpones a chain that ended by chance before.

## The second fix

**Causes,** from reading the detector:

- A node accumulated its squared lag during the suspension, and that sum takes up to a minute to decay. A node with such a sum is sealed as soon as it is late, and a message that is overdue by 45 ms counts as late, without any backoff.
  So the end of the suspension sealed every node that had stalled in it. The logged reason names only the present silence, which explains the 0.1 s.
- The suspension had a fixed length, and nothing began another. The backoff ends at 3 s, so longer lags sustained the chain.

**Fix.** A suspect that recovers during a suspension loses its sum. The suspension lasts while an eighth of the hosts, and at least four, keep recovering from suspicions.
Twice as many begin one without any restart. The seals of nodes that have returned count too, and all coordinators see those in the state. Suspicions within 100 ms count as one, so a rack or a site that was cut off begins none.
Because a suspension no longer has a fixed end, a node that stays a suspect for 20 s is sealed in it.

**Tests.** `TestSuspensionAfterARestartLastsWhileSuspectsRecover`, `TestStallDuringASuspensionDoesNotCountAfterIt`, `TestNodeThatStaysLateIsSealedDuringASuspension` and `TestSeparateSealsOfNodesThatReturnSuspendSuspicions` fail without it.

**Cost.** On hosts that stay saturated, the loss of one can take 5 s to detect at any time.

**Measured** at `cd46bb20`, which also lists the journals once for all route watches; so the run does not separate the two changes. [The table](../../decisions/where-the-time-goes.md#after-the-fixes-for-the-chain-of-false-seals) has it.
The cluster recovered and was read back. In the 80 s after the start, 18 healthy nodes were sealed, against about 3,500 in 270 s.
