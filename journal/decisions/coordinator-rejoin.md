# A coordinator that returns with an empty, old or corrupt disk

## Problem

Raft assumes that a member never forgets a vote or a log entry. The first version started etcd on whatever the directory held. A test shows the result: members
0 and 2 commit a key while member 1 is down, member 0 gets an older copy of its disk, and members 0 and 1 start. They elect a leader, and the key is gone. In this
store, such a key is a seal or a tree root whose journal segments are already freed.

What etcd 3.7.4 does by itself, from its source:

| Disk | Behavior |
| --- | --- |
| Empty | `isMemberBootstrapped` refuses the start if a peer answers. If none does, the member starts under its old ID and votes. |
| Old | It starts and votes. If the same leader is still in office, its heartbeat makes `raftLog.commitTo` panic, at every restart. |
| Corrupt log | A fatal error at every restart |
| Corrupt database | A panic, or wrong values: only bbolt's two meta pages have checksums |

## Options

| Option | Objection |
| --- | --- |
| A start counter that the peers remember | Misses a copy that was taken during the last run |
| Inode, birth time and boot ID as evidence of the same disk | Misses an overwrite in place, and says nothing after a reboot |
| Verify the disk, let the others commit a write, and keep the member ID | The leader's progress record still causes the panic, and values cannot be verified |
| Discard the disk at every start at which the others have a quorum | Chosen. The database has 4 MB at 16,384 ranges, and the rare path becomes the only path. |

Only the last was built.

## Why it is safe

**The others have a quorum.** The starting member first commits a write through them, after which a quorum without it holds every earlier entry. Only then does it
discard its disk, remove its old ID and join as a learner. A new ID has never voted, and so has forgotten nothing.

**They have none.** Every committed entry was on a majority, so with at most a minority of bad disks the newest log (by term, then index) has them all. Finding
it takes an answer from every member. Starting all of them would still let the old and the lagging member elect each other. So members start in the order of their
logs until exactly a majority runs. The election then needs the vote of the newest log, which no older log gets.

That count is right only if a resumed member says that it is a voter. Two rules ensure it. A member commits its database after its promotion, before it is healthy. And
a disk whose database lists its member as a learner ranks below every other log. Such a disk is an old copy or an unfinished join, so it is one of the minority of bad
disks, and the good majority resumes before it. It resumes only if too few others can, which is beyond the guarantee but recovers from crashes during overlapping joins.

**All are empty.** The first name creates a store with itself alone, and the others join as learners. With etcd's usual static bootstrap, an empty member could not
tell a peer that had just bootstrapped from one that had data.

## Cost

- Two restarted members wait for the third, where plain etcd would resume. The file `attest` overrides that. Journal replicas follow the same rule.
- During a rejoin, two voters remain and both are needed. If one loses its disk in that second, only a restore helps.

## Failures on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| 4 of 10 rejoins took 5.9 to 6.5 s, and the others under 1 s | A learner serves no client until it applies its own announcement. If that arrives inside a snapshot, it waits out a fixed 5.6 s timeout. | Detect this, and restart the member inside the process |
| A first attempt, to promote without waiting for the announcement, left members as learners for good | A joining member lists itself as a voter until it applies the entry that added it. The tests passed until the local cluster's readiness check included the coordinators. | Wait for the announcement again |
| With the restart, the slow rejoins took 7.4 to 7.7 s | `Close` waits until the member is ready | `HardStop` first. 20 of 20 then took 0.3 to 1.6 s, on 4 busy cores. |
| 1 of 16 runs with overlapping random crashes never recovered | The same wrong self-description: a restarted voter counted a learner that had no log yet, and waited for their quorum | A member counts as a voter only once it lists its client URLs |
| One member of a new cluster joined 1 s late | A concurrent join failed its validation, and etcd derives a new member ID from the current second | Reuse a learner that this process added and never started |
| A rejoin took 20 s on an overloaded host | Probably this: the four requests and the removal of the disk shared one timeout of 1 s, and each retry began again, even removing a learner that it had added. With the joining process paused for 300 of every 320 ms, 3 of the attempts for 3 rejoins timed out, and the rejoins took 8.1 to 13.1 s. | A timeout for each request. 4 rejoins then took 4.9 to 9.5 s. |

An announcement that is lost, as in a change of leader, still costs etcd's 5.6 s. etcd also asks every member for its version before a join, with that timeout for a paused one.

## A lost key

A test lost a committed key once: the two older logs resumed without the newest. A member had probably resumed and listed itself as a learner, so that the third did not
count it. That run was not reproduced, but its precondition is common. etcd loads the membership from its database (`bootstrappedCluster.Finalize`), commits that every
100 ms, and answers peers before it has applied its log. In 27 of 30 starts, a copy of the database taken when the member became healthy did not list it as a voter.

| Option | Objection |
| --- | --- |
| Count every running member | A real learner and one of two voters would wait for the other voter for ever |
| Count a running learner unless every running voter also lists one | The first fix (1c3ed6e). The voters' lists are stale for the same reason. |
| Answer only after the committed log is applied | etcd owns the peer handler. Its log may also lack the commit index, which `WAL.Save` does not sync by itself. |
| Commit the promotion, and rank a learner's disk last | Chosen. It uses only what is on the disks before any member starts. 0 of 30 copies then lacked the voter. |

## Database size

With 256 ranges flushed every 300 ms and a history of 5 s, the file had 758 kB after 20 s and 795 kB after 80 s, of which 487 to 528 kB were in use. A burst can
still reach the quota, after which etcd refuses writes until someone intervenes, so each member compacts, defragments and clears its own alarm.
