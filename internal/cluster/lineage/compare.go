// Package lineage decides whether one copy of the cluster state continues another. The copies are in etcd, in the
// mirrors of the servers, on the replicas' disks, in the object stores and in backups. It performs no I/O.
//
// Invariant: a copy is newer than another only if it descends from it. A higher revision of etcd is no proof.
// docs/internals/formats/checkpoint.md has the rules.
package lineage

import (
	"cmp"
	"fmt"

	"github.com/phasordb/phasordb/internal/cluster"
)

// Relation says what one history is to another.
type Relation int

// The relations.
const (
	Same       Relation = iota
	Ancestor            // The other has every change of this one, and more.
	Descendant          // This one has every change of the other, and more.
	Diverged            // Each has a change that the other lacks.
	// Unknown means that no record contradicts the order of the revisions, but the version vectors do not prove it.
	// A node's partial state and a checkpoint from before format version 3 have none, and an old writer is removed from them.
	Unknown
)

// Identity names a history within which revisions compare. Only a restore changes it.
type Identity struct {
	ClusterID, Generation, GenerationID uint64
	RangeCount                          int
}

// GetIdentity returns the identity of state.
func GetIdentity(state *cluster.State) Identity {
	return Identity{state.ClusterID, state.Generation, state.GenerationID, len(state.Ranges)}
}

// Compare returns what state is to other. If state lacks a change of other, missing describes that.
func Compare(state, other *cluster.State) (_ Relation, missing error) {
	missing = findMissingChange(state, other)
	isContinued := findMissingChange(other, state) == nil
	switch {
	case missing == nil && isContinued:
		return Same, nil
	case missing == nil && isProven(state, other):
		return Descendant, nil
	case isContinued && isProven(other, state):
		return Ancestor, missing
	case missing == nil || isContinued:
		return Unknown, missing
	default:
		return Diverged, missing
	}
}

// CheckDescent returns an error if state lacks a change of earlier, so that data which earlier had released may be unreleased in it.
func CheckDescent(state, earlier *cluster.State) error {
	_, missing := Compare(state, earlier)
	return missing
}

func isProven(later, earlier *cluster.State) bool {
	hasVectors := !later.IsPartial && len(earlier.Writers) > 0
	return later.Generation > earlier.Generation || (hasVectors && !mayHaveRemovedNewestWriter(later.Writers, earlier.Writers))
}

// findMissingChange returns at once if later has the lower version.
func findMissingChange(later, earlier *cluster.State) error {
	switch {
	case later.ClusterID != earlier.ClusterID || len(later.Ranges) != len(earlier.Ranges):
		return fmt.Errorf("the config store holds cluster %016x, expected %016x", later.ClusterID, earlier.ClusterID)
	case Promotions(later.Promotions).Compare(earlier.Promotions) == Diverged:
		return ErrPromotedTwice
	case cluster.CompareVersions(later, earlier) < 0:
		return newRollbackError("it is at generation %d revision %d, expected at least generation %d revision %d",
			later.Generation, later.Revision, earlier.Generation, earlier.Revision)
	case later.Generation > earlier.Generation:
		return nil // A restore can return a range to an older root.
	case later.GenerationID != earlier.GenerationID:
		return fmt.Errorf("the config store holds generation %d of another restore: its ID is %016x, expected %016x",
			later.Generation, later.GenerationID, earlier.GenerationID)
	case later.FormatVersion < earlier.FormatVersion:
		return newRollbackError("it has format version %d, expected at least %d", later.FormatVersion, earlier.FormatVersion)
	}
	if err := cmp.Or(checkRanges(later, earlier), checkJournals(later, earlier), checkUnchangedRecords(later, earlier)); err != nil {
		return err
	}
	if revision := findMissingRevision(later.Writers, earlier.Writers); revision != 0 && !later.IsPartial {
		return newRollbackError("it lacks the change that had the revision %d", revision)
	}
	return nil
}

func newRollbackError(format string, arguments ...any) error {
	return fmt.Errorf("the config store went backward: "+format, arguments...)
}
