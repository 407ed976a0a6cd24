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

- The median silence of a sealed node was about 0.1 s in many intervals of 10 s, so the backoff did not hold. Why is unknown.
- The hosts were 83% busy, and other tenants took most of the rest. Each coordinator sent about 170 MB/s, and etcd had 89 elections in 200 s.
- In one profile of a node, `siteNodeSelector.selectChanged` took 35% of the time. It sorts all journals, sealed ones too, for each watcher of the routes at each revision, so each seal makes the next revision cost more. Decoding the watched ranges took 21%.

One run each does not show whether the suspension causes this, or only postpones a chain that ended by chance before.
