package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// Every server mirrors the records of all snapshots, and the garbage collector searches the roots of each whole one.
const (
	MaxSnapshots      = 4096
	MaxWholeSnapshots = 128
	// Beyond MaxScanSnapshots, only a caller without a scan gets one, so that others cannot block it. MaxWholeSnapshots ends that too.
	MaxScanSnapshots = 32
	// MaxOwnedScans is the share of one caller without the scope admin.
	MaxOwnedScans = 8
	// The last 1/adminSnapshotDivisor of each limit needs the scope admin, because no other scope can delete a snapshot.
	adminSnapshotDivisor = 8
)

// Snapshot is the record of a named snapshot. Its roots are in the object store.
//
// Invariant: the record is committed before any root is captured, and is
// complete only after all that it refers to is durable.
type Snapshot struct {
	series.Snapshot
	Revision int64
	// RequestID is the same in all attempts of one call, each of which has its own ID.
	RequestID uint64
	// Creator is the journal of the node that is creating the snapshot, or zero once that is complete.
	Creator JournalID
	Unknown UnknownFields
}

// IsComplete reports whether the snapshot can be read.
func (s *Snapshot) IsComplete() bool { return s.Creator == 0 }

// ListSnapshots returns the snapshots, complete or not, from the oldest to the newest.
func (s *State) ListSnapshots() []*Snapshot {
	return slices.SortedFunc(maps.Values(s.Snapshots), func(a, b *Snapshot) int {
		return cmp.Or(cmp.Compare(a.CreationTime, b.CreationTime), cmp.Compare(a.Name, b.Name))
	})
}

// ListRoots returns the root of each range of a state that is not partial.
func (s *State) ListRoots() [][]byte {
	roots := make([][]byte, len(s.Ranges))
	for index, record := range s.Ranges {
		roots[index] = record.Root
	}
	return roots
}

// FindSnapshot returns the snapshot with the given ID, complete or not, or nil.
func (s *State) FindSnapshot(id series.SnapshotID) *Snapshot {
	for _, snapshot := range s.Snapshots {
		if snapshot.ID == id {
			return snapshot
		}
	}
	return nil
}

// BeginSnapshot stores an incomplete snapshot. That replaces an incomplete one
// of the same request, or one whose creator has failed.
func BeginSnapshot(begun Snapshot, lacksAdminScope bool) Decision {
	return func(state *State) ([]Step, error) {
		current := state.Snapshots[begun.Name]
		switch {
		case !state.IsOpen(begun.Creator):
			return nil, ErrFenced
		case current == nil:
			begun.Revision = 0
			if err := state.checkSnapshotLimits(&begun, lacksAdminScope); err != nil {
				return nil, err
			}
		case current.ID == begun.ID, current.IsComplete():
			return nil, nil
		case current.RequestID != begun.RequestID && state.IsOpen(current.Creator):
			return nil, series.Errorf(series.CodeUnavailable, "another request is creating snapshot %q", begun.Name)
		default:
			begun.Revision = current.Revision
		}
		return []Step{{Guards: []*Journal{state.Journals[begun.Creator]}, Snapshot: new(begun)}}, nil
	}
}

// checkSnapshotLimits counts the snapshots of data backups and those of scans separately, so that no kind can stop another.
func (s *State) checkSnapshotLimits(added *Snapshot, lacksAdminScope bool) error {
	totalCount, wholeCount, ownedCount := 0, 0, 0
	_, scanOwner := series.ParseScanSnapshotName(added.Name)
	for _, snapshot := range s.Snapshots {
		if series.IsBackupSnapshotName(snapshot.Name) != series.IsBackupSnapshotName(added.Name) ||
			series.IsScanSnapshotName(snapshot.Name) != series.IsScanSnapshotName(added.Name) {
			continue
		}
		totalCount++
		if !snapshot.IsPartial {
			wholeCount++
		}
		if _, owner := series.ParseScanSnapshotName(snapshot.Name); owner == scanOwner {
			ownedCount++
		}
	}
	if scanOwner != "" && lacksAdminScope && ownedCount >= MaxOwnedScans {
		return series.Errorf(series.CodeTooLarge, "the caller has its limit of %d scans; delete one, wait until one expires, or pass a snapshot", ownedCount)
	}
	if scanOwner != "" && totalCount >= MaxScanSnapshots && ownedCount > 0 {
		return series.Errorf(series.CodeTooLarge, "the cluster has %d scans, which limits each caller to one; delete one, wait until one expires, or pass a snapshot", totalCount)
	}
	totalLimit, wholeLimit, condition := MaxSnapshots, MaxWholeSnapshots, ""
	if lacksAdminScope {
		totalLimit -= totalLimit / adminSnapshotDivisor
		wholeLimit -= wholeLimit / adminSnapshotDivisor
		condition = " without the scope admin"
	}
	if totalCount >= totalLimit || (!added.IsPartial && wholeCount >= wholeLimit) {
		return series.Errorf(series.CodeTooLarge, "the cluster has %d snapshots, of which %d are whole; the limits%s are %d and %d",
			totalCount, wholeCount, condition, totalLimit, wholeLimit)
	}
	return nil
}

// CompleteSnapshot makes a snapshot readable, and records the part of its cost that does not change.
func CompleteSnapshot(id series.SnapshotID, cost series.SnapshotCost) Decision {
	return func(state *State) ([]Step, error) {
		current := state.FindSnapshot(id)
		switch {
		case current == nil:
			return nil, fmt.Errorf("snapshot %v was deleted or replaced during its creation", id)
		case current.IsComplete():
			return nil, nil
		case !state.IsOpen(current.Creator):
			return nil, ErrFenced
		}
		completed := *current
		completed.Creator, completed.Cost = 0, cost
		return []Step{{Guards: []*Journal{state.Journals[current.Creator]}, Snapshot: &completed}}, nil
	}
}

// DeleteSnapshots deletes the snapshots that shouldDelete selects.
func DeleteSnapshots(shouldDelete func(*State, *Snapshot) bool) Decision {
	return func(state *State) (steps []Step, _ error) {
		for _, snapshot := range state.Snapshots {
			if shouldDelete(state, snapshot) {
				steps = append(steps, Step{DeleteSnapshot: snapshot})
			}
		}
		slices.SortFunc(steps, func(a, b Step) int { return cmp.Compare(a.DeleteSnapshot.Name, b.DeleteSnapshot.Name) })
		return steps, nil
	}
}
