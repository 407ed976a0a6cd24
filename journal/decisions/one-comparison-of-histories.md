# One comparison of histories

## Problem

Ten mechanisms asked whether a copy of the cluster state continues another. The rules for two states were in four files of two packages. The mirror ran the general check and then its own,
because the general one missed a snapshot that `etcdutl` had restored with a higher revision. Promotions would have added a rule to each.

## Design

`lineage.Compare` takes any two states, and returns same, ancestor, descendant, diverged or unknown, with the change that the first lacks. `lineage.Identity` is the part that only a restore changes, and the mirror uses it too.
The mirror's own check and `unchanged_records.go` became one check of unchanged records, which compares revisions where both states have them, and contents otherwise.
A diverged list of promotions is the first rule, so it also holds across a restore.

## The estimate was wrong

A review expected about 1,000 fewer lines. The fourteen files had 1,270 lines before, and their successors have 1,325, with the new relations. The task was to keep every refusal, and each candidate for deletion is the only evidence in one case:

| Mechanism | The case that only it refuses |
| --- | --- |
| The check of unchanged records | A node's state, and a checkpoint from before format version 3, have no version vector. |
| The settings and snapshots of the head | The vector keeps 2,048 writers, so it proves nothing about an older checkpoint. |
| The samples of a watch | A watch delivers single events, and no state that could be compared. |
| The vote of the endpoints | A starting server has no state of its own yet. |
| Successions | A higher generation does not show that the lower one has stopped. A cluster that was opened from a copy has one too. |
| Start tokens and disk IDs | They identify a disk and a process, and not a history. |

One idea would remove the first two: every transaction extends a hash chain, whose head each copy stores. All writers would then contend for one key, and a comparison would need the whole chain between the two heads. It was not built.

The gain is therefore one place for the rules, and not fewer lines.
