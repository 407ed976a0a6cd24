package restore

import (
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
)

// candidate is a saved state from which a restore could start.
type candidate struct {
	state  *cluster.State
	source string
	// disk is nil unless state is the checkpoint of a replica.
	disk *disk
	// isCompared is set if the replaced config store is at least as new as state. contradiction is then the change that it lacks.
	isCompared    bool
	contradiction error
}

// compareWithReplaced uses the revisions of the records of replaced, which may be nil. Without
// the version vector, only those show that a checkpoint of a rolled-back history lacks a change.
func (c *candidate) compareWithReplaced(replaced *cluster.State) {
	if replaced != nil && replaced.Generation == c.state.Generation && replaced.Revision >= c.state.Revision {
		c.isCompared, c.contradiction = true, lineage.CheckDescent(replaced, c.state)
	}
}

// checkSucceeds also fails if the replaced config store descends from c, and not from other.
func (c candidate) checkSucceeds(other candidate) error {
	err := lineage.CheckDescent(c.state, other.state)
	if err == nil && c.isCompared && c.contradiction == nil {
		return other.contradiction
	}
	return err
}

// chooseBase returns the candidate that descends from all others, which knows the most about seals and disks. After a rollback
// of etcd there can be none. The base is then head, the object store's checkpoint, because the journals have all later writes.
func chooseBase(candidates []candidate, head *cluster.State) (base candidate, risks []string) {
	base, risks = chooseByDescent(candidates)
	if len(risks) == 0 || head == nil || !permitsAllDeletions(head, candidates) {
		return base, risks
	}
	risks = nil
	for _, other := range candidates {
		if other.state == head {
			base = other
		} else if other.hasWritesBelow(head) {
			risks = append(risks, fmt.Sprintf("the states of the object store and of %s have diverged, and the first has flushed "+
				"an epoch of which the second has writes", other.source))
		}
	}
	return base, risks
}

// permitsAllDeletions relies on the checkpoint that a replica saves before it frees anything.
func permitsAllDeletions(head *cluster.State, candidates []candidate) bool {
	return !slices.ContainsFunc(candidates, func(other candidate) bool { return !lineage.PermitsDeletionsOf(head, other.state) })
}

// hasWritesBelow reports whether c is a disk of another history than head, with writes of an epoch that head
// would not replay. Each history can have given that epoch to another journal.
func (c candidate) hasWritesBelow(head *cluster.State) bool {
	if relation, _ := lineage.Compare(c.state, head); c.disk == nil || relation != lineage.Diverged {
		return false
	}
	for _, journal := range c.disk.journals {
		for position, index := range journal.Ranges {
			if int(index) < len(head.Ranges) && journal.Epochs[position] < head.Ranges[index].GetOldestEpoch() {
				return true
			}
		}
	}
	return false
}

// chooseByDescent is chooseBase without a chain, as at format version 4, or with an outdated
// copy of the object store. If no candidate descends from all others, it returns the one that descends from the most, with a risk for each of the others.
func chooseByDescent(candidates []candidate) (base candidate, risks []string) {
	compareNewestFirst := func(a, b candidate) int { return cluster.CompareVersions(b.state, a.state) }
	for index, next := range slices.SortedStableFunc(slices.Values(candidates), compareNewestFirst) {
		if nextRisks := describeDivergences(next, candidates); index == 0 || len(nextRisks) < len(risks) {
			base, risks = next, nextRisks
		}
		if len(risks) == 0 {
			break
		}
	}
	return base, risks
}

func describeDivergences(base candidate, candidates []candidate) (risks []string) {
	isReported := map[string]bool{} // Several disks of one member must not outvote the other members.
	for _, other := range candidates {
		if err := base.checkSucceeds(other); err != nil && !other.isLostDiskOf(base.state) && !isReported[other.source] {
			isReported[other.source] = true
			risks = append(risks, fmt.Sprintf("the states of %s and of %s have diverged: in the first, %v", base.source, other.source, err))
		}
	}
	return risks
}

// isLostDiskOf reports whether c is from a new disk that joined another history, at the address of a member
// of base. The plan counts that member as lost, and fewer than a majority of a group acknowledge no write.
func (c candidate) isLostDiskOf(base *cluster.State) bool {
	if c.disk == nil || lineage.CheckDescent(c.state, base) == nil {
		return false
	}
	record := base.Replicas[c.disk.replica]
	return record != nil && record.Address == c.disk.address && !c.disk.isRegisteredAs(record)
}

// findCommonAncestor returns a state that every mix of the ranges of base and stored continues. Unless base is known
// to descend from stored, that is an empty state at the start of the generation of base, with its replicas.
func findCommonAncestor(base, stored *cluster.State) *cluster.State {
	if base.Generation == stored.Generation && lineage.CheckDescent(base, stored) == nil {
		return stored
	}
	first := cluster.NewState(base.ClusterID, len(base.Ranges))
	first.Generation, first.Revision, first.FormatVersion, first.Replicas = base.Generation, firstRevision, base.FormatVersion, base.Replicas
	first.GenerationID = base.GenerationID
	return first
}
