package cluster

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// The reasons for which a disk does not become, or does not stay, a member of its group.
var (
	ErrSuperseded      = errors.New("another disk has replaced this one")
	ErrGroupRebuilding = errors.New("replacing a running replica would leave no majority of complete disks")
)

// Registration is the request of a starting replica to be the member of its group.
//
// Invariant: a disk ID that a member has lost never becomes its ID again, and two
// addresses never hold the same one. A disk that moves therefore gets a new ID, so
// that a copy which stays behind is superseded.
type Registration struct {
	ID        ReplicaID
	GroupSize int
	Address   string
	// StoredDiskID is the ID on the disk, or zero on a new disk.
	StoredDiskID uint64
	// RandomDiskID is used if the disk does not continue the registered one.
	RandomDiskID uint64
	// SilentDiskID is a registered disk that did not answer at its address, or zero.
	SilentDiskID uint64
	// IsUnverified means that the disk has lost the checkpoint by which it would notice a config store that went backward,
	// or that it is a copy whose original has served since.
	IsUnverified bool
	// IsReverted means that such a copy starts at the registered address. It then replaces the original, as an empty disk does.
	IsReverted bool
}

// Decide is the Decision that registers the disk. In the state on which it returns
// no step, the member's record has the ID that the caller must store on the disk.
func (r Registration) Decide(state *State) ([]Step, error) {
	for _, other := range state.ListReplicas() {
		if other.ID.Group == r.ID.Group && other.GroupSize != r.GroupSize {
			return nil, fmt.Errorf("group %q has %d members, and cannot be resized to %d: add a new group and drain this one",
				r.ID.Group, other.GroupSize, r.GroupSize)
		}
	}
	current := state.Replicas[r.ID]
	if current == nil {
		diskID := cmp.Or(r.StoredDiskID, r.RandomDiskID)
		return []Step{{Replica: &Replica{ID: r.ID, GroupSize: r.GroupSize, Address: r.Address, DiskID: diskID}}}, nil
	}
	steps, err := r.changeMember(state, current)
	if len(steps) > 0 && current.Address != r.Address {
		steps[0].Replica.HasNewAddress = true
	}
	return steps, err
}

// changeMember is Decide for a member that has the record current.
func (r Registration) changeMember(state *State, current *Replica) ([]Step, error) {
	if !r.Continues(current) {
		return r.replaceDisk(state, current)
	}
	if r.IsUnverified && current.DiskID != r.RandomDiskID {
		r.SilentDiskID = 0 // Only a majority of other disks can verify the config store instead.
		if r.IsReverted && current.Address == r.Address {
			r.SilentDiskID = current.DiskID
		}
		return r.beginRebuild(state, current, r.RandomDiskID)
	}
	if current.Address == r.Address {
		return nil, nil
	}
	if current.DiskID != r.SilentDiskID {
		// This is a copy, which lacks what the running original has acknowledged since.
		return r.beginRebuild(state, current, r.deriveMovedDiskID())
	}
	return []Step{{Replica: r.Move(current)}}, nil
}

// Move returns record after its disk has moved to r.Address.
func (r Registration) Move(record *Replica) *Replica {
	moved := *record
	moved.Address, moved.DiskID = r.Address, r.deriveMovedDiskID()
	return &moved
}

// Continues reports whether record, which may be nil, describes the disk of r.
func (r Registration) Continues(record *Replica) bool {
	switch {
	case record == nil || record.DiskID == 0:
		return false
	case record.DiskID == r.RandomDiskID:
		return true
	default:
		return record.DiskID == r.StoredDiskID || record.DiskID == r.deriveMovedDiskID()
	}
}

// deriveMovedDiskID is not random, so that a replica which crashes before it has
// stored the ID recognizes its registration at the next start.
func (r Registration) deriveMovedDiskID() uint64 {
	return max(xxhash.Sum64String(fmt.Sprintf("%d %s", r.StoredDiskID, r.Address)), 1)
}

// replaceDisk registers a disk that lacks what the member has acknowledged.
func (r Registration) replaceDisk(state *State, current *Replica) ([]Step, error) {
	mayBeRunning := current.DiskID != r.SilentDiskID
	// A former disk returns only on the machine of its successor, as when a volume is mounted late.
	if r.StoredDiskID != 0 && (mayBeRunning || current.Address != r.Address) {
		return nil, newSupersededError(current)
	}
	return r.beginRebuild(state, current, r.RandomDiskID)
}

// beginRebuild supersedes current by the incomplete disk diskID, unless current runs and is still needed.
func (r Registration) beginRebuild(state *State, current *Replica, diskID uint64) ([]Step, error) {
	next := *current
	next.Address, next.DiskID, next.Rebuilding = r.Address, diskID, true
	if current.DiskID == r.SilentDiskID || current.Rebuilding {
		return []Step{{Replica: &next}}, nil
	}
	var complete []*Replica
	included := state.ListIncludedMembers(r.ID.Group)
	for _, member := range included {
		if member.ID != r.ID && !member.Rebuilding {
			complete = append(complete, member)
		}
	}
	// The incomplete disks must stay fewer than a majority, which could be all that stores a record.
	if len(complete) < IntersectingQuorum(len(included)) {
		return nil, fmt.Errorf("%w: replica %v may still run at %s, and %d of the other members are complete",
			ErrGroupRebuilding, r.ID, current.Address, len(complete))
	}
	return []Step{{ReplicaGuards: complete, Replica: &next}}, nil
}

func newSupersededError(current *Replica) error {
	return fmt.Errorf("%w: replica %v is now the disk %016x at %s", ErrSuperseded, current.ID, current.DiskID, current.Address)
}

// CheckDisk returns ErrSuperseded unless diskID is the disk of a registered member.
func (s *State) CheckDisk(id ReplicaID, diskID uint64) error {
	if current := s.Replicas[id]; current.DiskID != diskID {
		return newSupersededError(current)
	}
	return nil
}

// FinishRebuild records that the disk diskID has caught up.
func FinishRebuild(id ReplicaID, diskID uint64) Decision {
	return func(state *State) ([]Step, error) {
		if err := state.CheckDisk(id, diskID); err != nil {
			return nil, err
		}
		next := *state.Replicas[id]
		if !next.Rebuilding {
			return nil, nil
		}
		next.Rebuilding = false
		return []Step{{Replica: &next}}, nil
	}
}
