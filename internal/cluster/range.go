package cluster

import (
	"cmp"
	"slices"
)

// generationShift is the number of low bits of an epoch that count the owners within one generation.
const generationShift = 32

// GetFirstEpoch returns the epoch at which a restore starts generation. It is above those of every earlier one.
func GetFirstEpoch(generation uint64) uint64 { return generation << generationShift }

// GetGeneration returns the generation that epoch belongs to.
func GetGeneration(epoch uint64) uint64 { return epoch >> generationShift }

// Position totally orders the mutations of a range.
type Position struct {
	Epoch    uint64
	Sequence uint64
}

// Before reports whether p precedes other.
func (p Position) Before(other Position) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Sequence, other.Sequence)) < 0
}

// Slice is the mutations of one range and epoch in one journal, up to End.
type Slice struct {
	Journal JournalID
	Epoch   uint64
	End     uint64
	Unknown UnknownFields
}

// Range is the record of one hash range.
//
// Invariant: Root holds every mutation at or below Flushed. The later ones are
// in the Pending slices, which have ascending epochs starting at
// Flushed.Epoch, and then in the owner's journal.
type Range struct {
	Index uint32
	// Revision and FlushRevision are the config store revisions of the last transfer and of
	// the last flush. With only a key of format version 1, both are that of the last change.
	Revision, FlushRevision int64

	Epoch   uint64
	Owner   JournalID
	Root    []byte
	Flushed Position
	Pending []Slice
	// Marks is an encoded marks.Table that covers the mutations in Root.
	Marks   []byte
	Unknown UnknownFields
}

// GetLastRevision returns the config store revision of the last change.
func (r Range) GetLastRevision() int64 { return max(r.Revision, r.FlushRevision) }

// Transfer returns the range with a new owner, who inherits the previous
// owner's journal up to end.
func (r Range) Transfer(owner JournalID, end uint64) *Range {
	if r.Owner == 0 {
		r.Flushed = Position{Epoch: r.Epoch + 1}
	} else {
		r.Pending = append(slices.Clip(r.Pending), Slice{Journal: r.Owner, Epoch: r.Epoch, End: end})
	}
	r.Owner = owner
	r.Epoch++
	return &r
}

// Advance returns the range with a root that holds the mutations of the epoch
// Flushed.Epoch up to sequence. Reaching the end of an inherited slice
// completes it, which releases all of its segments.
func (r Range) Advance(root []byte, sequence uint64) *Range {
	r.Root = root
	if len(r.Pending) > 0 && sequence >= r.Pending[0].End {
		return r.CompleteSlices(1)
	}
	r.Flushed.Sequence = max(r.Flushed.Sequence, sequence)
	return &r
}

// CompleteSlices returns the range as if its root had the first sliceCount pending slices.
func (r Range) CompleteSlices(sliceCount int) *Range {
	if sliceCount > 0 {
		r.Pending = r.Pending[sliceCount:]
		r.Flushed = Position{Epoch: r.GetOldestEpoch()}
	}
	return &r
}

// GetOldestEpoch returns the epoch of the first pending slice, or else the owner's.
func (r Range) GetOldestEpoch() uint64 {
	if len(r.Pending) > 0 {
		return r.Pending[0].Epoch
	}
	return r.Epoch
}

// FindJournal returns the journal that has the mutations of epoch, or zero if that is flushed or has not begun.
func (r Range) FindJournal(epoch uint64) JournalID {
	if epoch == r.Epoch {
		return r.Owner
	}
	for _, slice := range r.Pending {
		if slice.Epoch == epoch {
			return slice.Journal
		}
	}
	return 0
}

// RangeEpoch names one period of ownership of a range.
type RangeEpoch struct {
	Range uint32
	Epoch uint64
}

// SkipReleased is the release rule. coverage lists the ranges in a segment
// whose last sequence number is last. The result is the suffix of coverage that
// starts at the first range that still needs the segment; the segment can be
// freed if that is empty. A stale state can only make the result longer.
func (s *State) SkipReleased(coverage []RangeEpoch, last uint64) []RangeEpoch {
	for index, covered := range coverage {
		if int(covered.Range) >= len(s.Ranges) || s.Ranges[covered.Range].Flushed.Before(Position{covered.Epoch, last}) {
			return coverage[index:]
		}
	}
	return nil
}
