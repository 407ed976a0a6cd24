# After a start of all servers, takeovers waited for the scan of one log

**Found by** a run of 256 nodes on separate machines. All servers lost power for 12 s, and writes stalled for 49 s. Most replicas were ready after 7 s, and one after 24 s.
No node flushed for 48 s. That run has no profile, so the causes below come from the code, from the simulation, and from 24 nodes with 65,536 ranges on four cores.

## Causes

1. A replica read its disk only after the config store had answered, which took 6 s.
2. It answered no seal before it had indexed its whole log. That costs 2 CPU seconds for each GiB, and the reading of up to 4 GiB. The slowest replica has the longest log, because its rewrites are behind.
3. Meanwhile each of six coordinators repeated each blocked seal every 50 ms.
4. The first confirmation of the object store reads every range. Its timeout began at 1 s, and each expiry discarded the work.
   During that check, the node still reported the nodes that had missed its previous attempt. The leader sealed those after 5 s, which restarted the check with the shortest timeout.

## Which waits are needed

| Wait | Needed? |
| --- | --- |
| A seal waits for every member, if all have restarted | Yes. With five replies of six, three old disks and one slow replica would lose a record. No disk can prove that it is not a snapshot |
| That member has indexed its log | No. The seal needs only its highest commit index and the later records |
| That member has announced its start | No, if the config store already has the journal as sealing. Only a direct seal can be forgotten |
| That member has compared the epochs of its records with the config store | A majority must have done so, as in any other seal |
| Writes wait for the end of the old journal | Yes in practice. Each producer has a resend whose mark is in that slice |
| Flushes wait for the first confirmation | Yes, and writes do not |

## Fix

- Each closed file of the log ends with a summary of its uncommitted records. A replica reads the summaries first, and answers marked seals while it scans the log.
  The reply abstains, and a seal without votes also needs a majority of ready replicas. Earlier releases do not see a summary, because its marker is not the file's salt.
- The disk is read while the config store loads. The scan no longer copies each record.
- The delay before a seal is repeated grows by 1 ms for each blocked journal.
- The check of the contents gets the checkpoint delay in addition to the timeout, and no node counts as silent during it.

## Not changed

- **The copy of the table of ranges.** In profiles of the first 15 s, `State.Clone` was not among the 48 costliest functions of a node, a replica or a coordinator. A node already limits its snapshots to 61 a second at this size.
- **The 2 s for which replicas wait for the former writers.** A node could seal its own predecessor at once. The first nodes that return would then receive four times their share, because the planner would see no mass failure.

## Tests

`TestScenarioStartOfAllServersDoesNotWaitForTheScanOfALog` has a replica that needs 24 s for its log, also beside two old disks. Writes stalled until the end of the scan before.
`TestEarlySealHasEveryRecordOfTheFullOneAfterAPowerLossAtEveryDiskOperation`, `TestSummaryOfAFailedWriteHidesNoLaterEntry`, `TestStartingReplicaAnswersOnlyAMarkedSealOfItsRegisteredDisk`,
`TestSealWithoutVotesNeedsAReadyMajority` and `TestOldestNodeOfALargeClusterChecksTheContentsOnce` cover the parts.

## Cost

40 bytes in a log file for each record that is uncommitted when it closes. A start reads the active file twice. A seal after a restart of the whole group takes one more round trip.

## Measured

Six nodes, six replicas and six coordinators ran on four cores. One replica had a log of 3 GB, and was stopped for five sixths of its start. The first write followed the start after 10.8 s before, and 3.7 s after; one run each.
That replica had read its summaries after 1.1 s, and its log after 7.7 s.

## A mistake

The first version kept the error of the early read, and returned it to every inspection. One transient error then blocked a restore for good, which two random runs of the simulation found.
`TestRestoreInspectsADiskWhoseFirstReadHasFailed` covers it.
