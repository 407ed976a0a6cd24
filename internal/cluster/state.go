// Package cluster defines the state that the config store holds, and the
// decisions about it: the transitions of ranges, journals and replicas, and the
// release rule. It performs no I/O and reads no clock.
package cluster

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
)

// JournalID identifies the journal of one node incarnation, and thereby that
// incarnation. IDs are random and never reused. Zero is no journal.
type JournalID uint64

func (id JournalID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// LogValue makes JSON logs show the ID as the status and the file names do.
func (id JournalID) LogValue() slog.Value { return slog.StringValue(id.String()) }

// JournalState is a stage in the life of a journal. It only advances.
type JournalState int

// The journal states.
const (
	Open    JournalState = iota
	Sealing              // Replicas are being told to refuse appends.
	Sealed               // The end is decided.
)

func (s JournalState) String() string { return [...]string{"open", "sealing", "sealed"}[s] }

// Journal describes a journal and the node that writes it.
type Journal struct {
	ID             JournalID
	Revision       int64 // The config store revision of the last change.
	CreateRevision int64
	FlushRevision  int64 // The revision of its last known flush.
	Node           string
	Address        string
	Group          string
	NonVoters      MemberSet // The members that were excluded when the journal was opened.
	State          JournalState
	End            uint64
	Draining       bool
	Location       Location
	Unknown        UnknownFields
}

// ReplicaID names a member of a journal group.
type ReplicaID struct {
	Group  string
	Member int
}

func (id ReplicaID) String() string { return fmt.Sprintf("%s/%d", id.Group, id.Member) }

// Replica describes a member of a journal group.
type Replica struct {
	ID         ReplicaID
	Revision   int64
	GroupSize  int
	Address    string
	DiskID     uint64
	StartToken uint64 // It names the process that serves the disk: see AnnounceProcess.
	// SavedStartToken is a StartToken that the checkpoint on the disk has reached.
	SavedStartToken uint64
	// HasNewAddress is set until a node has found Address in the object store's checkpoint.
	HasNewAddress bool
	// IsExcluded is set by a promotion without this member, and cleared by the member once it has caught up.
	IsExcluded bool
	Rebuilding bool
	Draining   bool
	// DrainChangeCount counts the changes of Draining since format version 5.
	DrainChangeCount uint64
	Location         Location
	Unknown          UnknownFields
}

// State is a consistent, immutable snapshot of the config store. Successive
// snapshots share the records that did not change.
type State struct {
	Revision int64
	// IsPartial marks the state of a node, which does not receive the flushes of other nodes. Only the ranges
	// that it owns have a current Root, Flushed and Pending, and its own flushes do not advance Revision.
	IsPartial bool
	// HasRecordRevisions marks a state from the config store. The records of a checkpoint have no revisions.
	HasRecordRevisions bool
	ClusterID          uint64
	// Generation counts the restores. Revisions compare only within a generation.
	Generation uint64
	// GenerationID distinguishes restores that chose the same Generation, as those onto two copies of an object store can.
	// It is random, or zero if no restore has set it. The restore of an earlier release keeps that of its base.
	GenerationID  uint64
	Promotions    []uint64 // See lineage.Promotions.
	FormatVersion FormatVersion
	Upgrade       Upgrade
	Settings      Settings
	Stores        StoreList
	Tokens        TokenList
	Ranges        []*Range
	Journals      map[JournalID]*Journal
	Replicas      map[ReplicaID]*Replica
	Quarantines   map[string]*Quarantine // By node name.
	Snapshots     map[string]*Snapshot   // By name.
	// Writers is empty before format version 3, and in a partial state.
	Writers      VersionVector
	Checkpointed CheckpointProgress
	// Unknown belongs to the record that has ClusterID.
	Unknown UnknownFields
	// UnknownKeys has the value of each key that this program does not define. It may be nil.
	UnknownKeys map[string]string
}

// NewState returns the state of a new cluster.
func NewState(clusterID uint64, rangeCount int) *State {
	state := &State{ClusterID: clusterID, FormatVersion: NewestFormatVersion, Ranges: make([]*Range, rangeCount),
		Journals: map[JournalID]*Journal{}, Replicas: map[ReplicaID]*Replica{}, Quarantines: map[string]*Quarantine{},
		Snapshots: map[string]*Snapshot{}, Writers: VersionVector{}}
	for index := range state.Ranges {
		state.Ranges[index] = &Range{Index: uint32(index)}
	}
	return state
}

// Clone returns a copy whose records can be replaced.
func (s *State) Clone() *State {
	clone := s.CloneWithSharedRanges()
	clone.Ranges = slices.Clone(s.Ranges)
	return clone
}

// SharesRanges reports whether s and other have the same slice of ranges, and not merely equal ones.
func (s *State) SharesRanges(other *State) bool {
	return len(s.Ranges) > 0 && len(s.Ranges) == len(other.Ranges) && &s.Ranges[0] == &other.Ranges[0]
}

// CloneWithSharedRanges returns a copy whose records can be replaced, except those of the ranges.
func (s *State) CloneWithSharedRanges() *State {
	clone := *s
	clone.Journals = maps.Clone(s.Journals)
	clone.Replicas = maps.Clone(s.Replicas)
	clone.Quarantines = maps.Clone(s.Quarantines)
	clone.Snapshots = maps.Clone(s.Snapshots)
	clone.Writers = maps.Clone(s.Writers)
	clone.UnknownKeys = maps.Clone(s.UnknownKeys)
	return &clone
}

// IsOpen reports whether the journal is open. An absent journal is sealed.
func (s *State) IsOpen(id JournalID) bool {
	journal := s.Journals[id]
	return journal != nil && journal.State == Open
}

func compareCreation(a, b *Journal) int {
	return cmp.Or(cmp.Compare(a.CreateRevision, b.CreateRevision), cmp.Compare(a.ID, b.ID))
}

// IsOldestOpen reports whether the journal is open, and no open one was created before it.
func (s *State) IsOldestOpen(id JournalID) bool {
	if !s.IsOpen(id) {
		return false
	}
	for _, other := range s.Journals {
		if other.State == Open && compareCreation(other, s.Journals[id]) < 0 {
			return false
		}
	}
	return true
}

// ListJournals returns the journals in the order of their creation.
func (s *State) ListJournals() []*Journal {
	return slices.SortedFunc(maps.Values(s.Journals), compareCreation)
}

// ListOpenJournals returns the open journals in the order of their creation.
func (s *State) ListOpenJournals() []*Journal {
	return s.ListMatchingJournals(func(journal *Journal) bool { return journal.State == Open })
}

// ListMatchingJournals returns the journals that satisfy predicate, in the order of their creation.
// It sorts only those, because a series of failures leaves thousands of sealed journals.
func (s *State) ListMatchingJournals(predicate func(*Journal) bool) (journals []*Journal) {
	for _, journal := range s.Journals {
		if predicate(journal) {
			journals = append(journals, journal)
		}
	}
	slices.SortFunc(journals, compareCreation)
	return journals
}

// CompareReplicaIDs orders replicas by group, and then by member.
func CompareReplicaIDs(a, b ReplicaID) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Member, b.Member))
}

// ListReplicas returns the replicas in the order of CompareReplicaIDs.
func (s *State) ListReplicas() []*Replica {
	return slices.SortedFunc(maps.Values(s.Replicas), func(a, b *Replica) int { return CompareReplicaIDs(a.ID, b.ID) })
}

// ListChangedRanges returns the records that s does not share with previous, or
// all of them if that is nil. It reads no record, so it is much faster than a scan.
func (s *State) ListChangedRanges(previous *State) (changed []*Range) {
	if previous == nil {
		return s.Ranges
	}
	if s.SharesRanges(previous) {
		return nil
	}
	for index, r := range s.Ranges {
		if r != previous.Ranges[index] {
			changed = append(changed, r)
		}
	}
	return changed
}

// ListTransferredRanges returns the ranges that have an owner, and another epoch than in previous, which may be nil.
func (s *State) ListTransferredRanges(previous *State) (transferred []*Range) {
	for _, r := range s.ListChangedRanges(previous) {
		if r.Owner != 0 && (previous == nil || previous.Ranges[r.Index].Epoch != r.Epoch) {
			transferred = append(transferred, r)
		}
	}
	return transferred
}

// RangeCounts has the number of ranges of each journal that owns any.
type RangeCounts map[JournalID]int

// ApplyChanges turns the counts of previous, which are empty if that is nil, into those of state. It reads only the changed records.
func (c RangeCounts) ApplyChanges(previous, state *State) {
	for _, r := range state.ListChangedRanges(previous) {
		c[r.Owner]++
		if previous != nil {
			c[previous.Ranges[r.Index].Owner]--
		}
	}
	maps.DeleteFunc(c, func(id JournalID, count int) bool { return id == 0 || count == 0 })
}

// ListMembers returns the members of a group by index. It returns nil until
// every member has registered.
func (s *State) ListMembers(group string) []*Replica {
	first := s.Replicas[ReplicaID{group, 0}]
	if first == nil {
		return nil
	}
	members := make([]*Replica, first.GroupSize)
	for index := range members {
		members[index] = s.Replicas[ReplicaID{group, index}]
		if members[index] == nil {
			return nil
		}
	}
	return members
}

// IsReady reports whether every range has an open owner and no pending slice.
func (s *State) IsReady() bool { return s.CountUnreadyRanges(1) == 0 }

// CountUnreadyRanges counts the ranges without an open owner or with a pending slice, up to maxCount.
func (s *State) CountUnreadyRanges(maxCount int) (count int) {
	var openOwners [1024]JournalID // This cache saves the lookup in Journals, which would take most of the time.
	for _, r := range s.Ranges {
		cached := &openOwners[r.Owner%JournalID(len(openOwners))]
		if len(r.Pending) == 0 && r.Owner != 0 && (*cached == r.Owner || s.IsOpen(r.Owner)) {
			*cached = r.Owner
		} else if count++; count >= maxCount {
			break
		}
	}
	return count
}

// Majority returns the size of a quorum in a group of groupSize members.
func Majority(groupSize int) int { return groupSize/2 + 1 }
