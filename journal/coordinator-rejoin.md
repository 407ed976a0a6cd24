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
A member that resumes just after its promotion can still list itself as a learner. Not counting it let the two older logs start without the newest, and a test lost a
committed key. A running member now counts unless all newer logs run and every running voter lists a learner. A promotion that none of them has applied remains a gap.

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

## Database size

With 256 ranges flushed every 300 ms and a history of 5 s, the file had 758 kB after 20 s and 795 kB after 80 s, of which 487 to 528 kB were in use. A burst can
still reach the quota, after which etcd refuses writes until someone intervenes, so each member compacts, defragments and clears its own alarm.
