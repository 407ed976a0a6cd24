# Which history is current

## Problem

A site that was cut off came back to life with the history from before a promotion or a restore. Its queries then lacked 1,600 acknowledged points, and its own writes were lost.
The models had checked promotion and recovery apart. Three donors of six intersect every quorum, but not every promotion, which also takes three.
Three places also chose between two config stores by counting members.

## The model

`test/modelcheck/history_test.go` has six coordinators, one promotion or restore, any restarts, two bad disks, and any subset of answers for each start. It calls the servers' own choice of an etcd cluster.
With the former rules as mutants, it finds both defects:

| Former rule | Shortest trace |
| --- | --- |
| Three donors suffice | Members 3 to 5 are promoted. 3 restarts with an empty disk, and recovers from 0 to 2 |
| The largest etcd cluster is current | 5 stops. 3 and 4 are restored. 5 hears all members, and resumes with 0 to 2 |

The present rules pass in 37,104 states for a promotion in two sites, 21,456 for one in three, and 27,576 for a restore in two.

## Options for a recovery

| Option | Result |
| --- | --- |
| Never recover from three | Safe. Every restart while a site is lost would need an operator |
| Permit promotions only of some sets of three | With three sites, the donors are a site and one member, and so are the survivors of a promotion. No choice keeps both |
| Record the promotion in the object stores | The former side may reach none of those that the promoted side reached |
| Trust a disk without a fence | An empty disk and an old copy have none either. The model finds both |
| Require a disk that proves the absence of a fence | Chosen, and the only one that was built |

The proof has to exclude copies. The file `promotion` contains its own inode number and creation time, and a fence replaces the file, so no copy of files passes, not even one that overwrites it in place.
A snapshot of the volume keeps both numbers. The member's ID, and the commit index that it last reported to the donors, exclude all but a snapshot from about the time of its last contact with them.
The donors' own commit index would have needed no reports, but would refuse an intact member that was stopped before the site was lost.

## What cannot be fixed

In both rows, the starting member has the same bytes on its disk, and gets the same answers: three donors of two sites, and two silent members.

| An ordinary restart, which must continue | A later history, which must not be contradicted |
| --- | --- |
| A site is lost, and a coordinator of another restarts | That coordinator and the silent site were promoted. Its volume then returned to a snapshot from between the cut and the promotion |
| The same | The silent site was restored while this coordinator was down and the three were cut off |

Four former coordinators that keep their quorum during a restore are the second case without a restart. The former history ends as soon as one of its coordinators reaches a restored one.
`TestKnownIssueFormerHistoryRegainsAQuorumInThreeSites` shows both. With two sites, the donors are a whole site, and the ordinary case does not have to continue, so two witnesses are required there.

An operator who promotes both sides, or attests an old disk, gives the command the input of a correct promotion. The command exists to decide what no program can tell, so nothing can refuse that either.

## The replicas

They have no such flaw of their own. A restarted replica first writes its key to the config store and reads the seals there, and an empty one registers there. It became the fourth member of the former journals only because the former config store had a quorum again.
Without a new history of the config store, an exclusion changes no quorum of an existing journal, which `TestExclusionOfReplicas` checks with an old disk.

## Cost

- While a site is lost, a coordinator with an empty disk, or with a copy of its directory, waits for that site or for `phasordb promote`. Flushes, takeovers and starting servers wait with it. It used to recover within a second.
- So does one that last ran release 0.5.0, whose directory has no proof.
- With two sites, one coordinator no longer gives the other site a quorum while both others of its own site are down. A site that returns with three empty disks needs `phasordb promote`.
- Each coordinator sends one request to each other every 2 s, and writes one small file twice at each start.
