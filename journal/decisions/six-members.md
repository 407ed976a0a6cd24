# Six members in three sites

## Problem

With three or five members, the loss of a site followed by one restart stopped takeovers until an operator acted. A restarted disk may be an old copy, so it does not vote.
An acknowledged record can be on exactly the absent members and the restarted one, so no rule can decide.

With n members and a commit quorum w, any n − w + 1 members intersect every quorum. For odd n that is a majority. For six, it is three, while a commit needs four.
Two sites of two members each therefore still have three trustworthy members after one restart.

## Journal groups

A seal needs replies from a majority, of which n − w + 1 do not abstain. `TestSealQuorum` runs `DecideSeal` in a model with restarts, reverted disks and replacements
whose former disk keeps acknowledging: 879,310 states for six members. It finds each of five mutants, for three, five and six members.

Every other use of a majority was read for even sizes:

| Use | Result |
| --- | --- |
| Commit, read barrier, stored tail, free quota | A majority. The fourth acknowledgement comes from the second nearest site |
| Possible loss, `HasLostMajority`, refusals of a restore | A majority, because three lost disks of six lose nothing |
| Median clock | It already took both medians of an even number |
| Freeing | It counts no members |
| A writer has failed | Changed to three of six: with three silent members it cannot commit, and was never sealed |
| Replacement of a running or unverified disk | Changed to three complete members of six. The reading missed this one |

The simulation with a lost site found three defects:

| Symptom | Cause | Change |
| --- | --- | --- |
| 6 of 100 random runs never recovered | The third bad disk waited for four complete members, and the rebuild of the others waited for a seal that needed it | Three suffice. 0 of 100 then failed |
| A restarted replica needed 1.14 s for its first transaction | Its first listing went to a member of the lost site, and listings are hedged after 1 s | A small hedged read selects the member first |
| A takeover waited over 2 s after that restart, in 17 of 30 runs | The seal had called the replica before its start, and then waited 3 s for the lost site before it retried | A failed call is repeated while others wait, and a changed replica record restarts the attempt. With the previous change, 0 of 24 |

## Coordinators

[A restarted coordinator](coordinator-rejoin.md) joins under a new ID, which needs a quorum of the others. Three of six are none.

| Option | Objection |
| --- | --- |
| Resume from the own disk if three voters run | Two members can do that at once, each unreachable for the other, and then elect a leader with two that lag. The model finds this. Raft also panics if the leader remembers a longer log, and an empty disk or one with a former ID cannot resume at all |
| The same, with a lock that the three grant | It needs a rule for releasing the lock, and leaves the empty disk |
| Remove the voters of a silent site, so that three of four are a quorum | It does not help if the restart follows within the detection time. It changes the membership at each partition, and with two sites it lets one commit alone |
| Copy the disk of the newest of three voters | Chosen. It is one path for intact, old, damaged and empty disks, and no disk that may be old votes |

Only the last was built. A recovery has three steps:

1. It reads the terms and memberships of the running voters, its *donors*. Each must have applied an entry that was committed after its own start.
2. It moves them to the next multiple of 2^32 above all those terms and its own. Each reports its last entry once that term is durable.
3. It copies the database and the log of the donor with the newest log, and starts with its existing member ID.

An entry that commits with a forgotten acknowledgement needs one donor too. That donor acknowledged it before step 2, so the newest log has it.
The new term also resets what a leader remembers about the member's log.

Two of the rules came from counterexamples, which the models now keep as mutants:

- **The next term is not enough.** A candidate that no donor has heard of can hold forgotten votes for a higher term, and two members would then vote twice in it.
- **The donors' membership is not enough.** etcd uses a membership from the time that it applies it. After a change from five voters to six, the leader can still commit with three of five,
  while three donors already list six. Raft accepts a further change only once the leader has applied the last, so an empty change followed by a key proves that this period has ended.

`TestCoordinatorRecovery` has 62,097 states and six mutants. It treats each round as one step: with a step for each donor, one mutant alone took 23 million states, and the design did not finish in 150 s.
`TestCoordinatorRecoveryDuringChange` covers five changes of the voters. Neither models a resumption after all members have answered, which is unchanged.

With real members in one process and two of six stopped, a key was committed 0.17 to 0.22 s after the start of a third, with an intact, old or empty disk (one run of five restarts).

With real processes and 18 clients that wrote keys, 77 further restarts with two members killed or paused lost none of 57,000 acknowledged keys. Most members were healthy after 0.3 to 0.5 s,
or after 0.8 s if the two were paused, because a probe waits 0.5 s. Three of the first 30 needed 2.4 to 3.4 s, which matched a fixed retry delay of 2 s; it is now a backoff from 0.1 s.
In one round on a busy host, a recovery took 9 s and the return of the two others 22 s. Its cause was not found.

In `fleet-sites` at a twentieth of its size, with a site lost, a replica that was down for 0.2 s stalled writes for 1.0 s, and a coordinator for no measurable time (one run, on four cores).

**A slow first start.** Six new coordinators took 19 s to become voters. A joining etcd asks every member for its version, and two that joined at once held each other's
requests until the timeout. A starting member now refuses them at once, and `dev --sites 3` is ready after 3 s.

## Peer addresses

A join used to infer from keys, disks and probes whether it moved, replaced or duplicated a member. Each fix of that inference left another case: two moves at once, a swap, a return after two unfinished joins.
A member is now its name and its peer URL. A join that matches only one of the two is refused, and `phasordb remove --coordinator` frees both with a quorum.
The same command shrinks the config store, which was impossible: the stopped members remained voters.

The cost is one command for a replacement at a new address. Without a quorum, an empty machine at a new address no longer answers for a lost one.

`--peers` can list removed members, so a resumption now takes its majority from the newest disk. With six names and three voters, all three would otherwise resume, and an old disk could elect a lagging one.

## Tests on real processes

Each server had its own network namespace, and a lost site sent no FIN or RST. No acknowledged key or point was missing after any step.

| Scenario | Result |
| --- | --- |
| Three coordinators of 0.4.0 grow to six with mixed releases, are upgraded, lose a site, restart members with empty disks, and shrink to three, under load | The longest write took 1.2 s in a run up to the removals. In a complete run it took 3.1 s, at the loss of the site, with a client timeout of 3 s |
| Ten rounds of a site that is cut off, with three restarts of another coordinator 0.5 to 1.1 s apart, on intact, old or empty disks | It was healthy within 1 s of the end of those restarts |
| With TLS and round trips of 6 to 40 ms, four rounds of a site lost during a rejoin, and then a recovery | A recovery took 1.1 to 2.3 s. A request for the copy without a certificate fails in the handshake |
| An empty coordinator with another name recovers at a member's address | It took that member over, although a join refuses it. The name in the copy is now checked |
| One of two sites is lost during a rejoin in the other | There are five voters, of which two survive, so `phasordb promote` refuses. Service resumed when the site returned |

**A slow rejoin.** Three of those four rejoins took 7 to 25 s. A joining etcd requests the members and then the version from one peer after another, with timeouts of 10 s and 9 s,
and has no option for either. That is a known issue, and may explain the 22 s above.

A recovery in place of each rejoin would avoid those requests and the five voters. It was not built: each restart would cause an election,
and a replaced process that still runs would keep its member ID, whereas a rejoin stops it.

## Size

The inference had 129 lines in `replacement.go` and about 40 elsewhere, and the admission check has 91. Removal adds 142 and recovery about 470.
The package grew from 2,382 to 2,987 lines without tests.
