package segment

import (
	"bytes"
	"slices"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

const maxIdentityBytes = maxFilterBytes + maxExcessBytes

// identityFilter selects the existence and the metadata of streams. It omits the deltas that change neither,
// so its size follows the number of streams and not the length of the slice.
type identityFilter struct {
	first, last series.StreamID
	isPaged     bool
	ids         []series.StreamID // Nil selects all from first to last.
	// next, unless nil, is the lowest ID that did not fit.
	next      *series.StreamID
	deltas    []filteredDelta
	known     KnownIdentities
	sizeBytes int
}

// KnownIdentities recognizes the deltas that change neither the existence nor the metadata of their streams.
type KnownIdentities map[series.StreamID]knownIdentity

// knownIdentity is what the selected deltas of a stream have established since its last deletion.
type knownIdentity struct{ isDescribed, hasPoints bool }

func newIdentityFilter(request *pb.SliceFilter, ids []series.StreamID) (Filter, error) {
	f := &identityFilter{last: uuid.Max, isPaged: len(request.FirstStream) > 0, ids: ids, known: KnownIdentities{}}
	if f.isPaged && (f.first.UnmarshalBinary(request.FirstStream) != nil || f.last.UnmarshalBinary(request.LastStream) != nil) {
		return nil, series.Errorf(series.CodeInvalid, "slice filter: first_stream has %d bytes and last_stream %d, expected 16 each",
			len(request.FirstStream), len(request.LastStream))
	}
	return f, nil
}

// OrderBlocks omits a block that repeats an earlier one, unless a stream was deleted in between.
func (f *identityFilter) OrderBlocks(summaries []BlockSummary) (indexes []int) {
	isKnown := map[uint64]bool{}
	for index, summary := range summaries {
		if summary.IdentityDigest == 0 {
			clear(isKnown)
		}
		if !isKnown[summary.IdentityDigest] {
			indexes = append(indexes, index)
		}
		isKnown[summary.IdentityDigest] = true
	}
	return indexes
}

func (f *identityFilter) NeedsBlock(BlockSummary) bool { return true }

func (f *identityFilter) NeedsRecord(outline *Outline, recordIndex int) bool {
	return outline.recordIntervals[recordIndex] == series.AllTime
}

func (f *identityFilter) ListStreams() []series.StreamID { return f.ids }

func compareIDs(a, b series.StreamID) int { return bytes.Compare(a[:], b[:]) }

func (f *identityFilter) isSelected(id series.StreamID) bool {
	return compareIDs(f.first, id) <= 0 && compareIDs(id, f.last) <= 0 && (f.next == nil || compareIDs(id, *f.next) < 0) &&
		(f.ids == nil || containsID(f.ids, id))
}

func (f *identityFilter) AddBlock(block []byte, sequence, _ uint64) error {
	err := visitSelectedDeltas(block, f.isSelected, func(id series.StreamID, delta memtable.Delta) {
		if f.known.RecordIdentity(id, delta) {
			encoded := delta.SelectIdentity().AppendWithReplacedTags(nil)
			f.deltas = append(f.deltas, filteredDelta{sequence, id, encoded})
			f.sizeBytes += itemOverheadBytes + len(encoded)
		}
	})
	if err == nil && f.sizeBytes > maxIdentityBytes {
		return f.shortenPage()
	}
	return err
}

// RecordIdentity reports whether delta adds anything to the earlier ones of its stream. Only the first description has an effect.
func (known KnownIdentities) RecordIdentity(id series.StreamID, delta memtable.Delta) (isNew bool) {
	previous, isKnown := known[id]
	if delta.DeletesStream() {
		previous, isKnown = knownIdentity{}, false
	}
	next := knownIdentity{previous.isDescribed || delta.Stream() != nil, previous.hasPoints || delta.HasPoints()}
	known[id] = next
	return !isKnown || next != previous || delta.TagChanges() != nil || len(delta.ReplacedTags()) > 0
}

// shortenPage leaves the highest IDs to a further request, so that the others have some room to grow.
func (f *identityFilter) shortenPage() error {
	if !f.isPaged {
		return ErrResultTooLarge
	}
	slices.SortStableFunc(f.deltas, func(a, b filteredDelta) int { return compareIDs(a.id, b.id) })
	keptBytes := 0
	for _, delta := range f.deltas {
		if keptBytes += itemOverheadBytes + len(delta.encoded); keptBytes > maxIdentityBytes*7/8 && delta.id != f.deltas[0].id {
			f.next = new(delta.id)
			break
		}
	}
	f.sizeBytes = 0
	f.deltas = slices.DeleteFunc(f.deltas, func(delta filteredDelta) bool {
		if !f.isSelected(delta.id) {
			delete(f.known, delta.id)
			return true
		}
		f.sizeBytes += itemOverheadBytes + len(delta.encoded)
		return false
	})
	if f.sizeBytes > maxIdentityBytes {
		return ErrResultTooLarge
	}
	return nil
}

func (f *identityFilter) GetResult() ([][]byte, *pb.FilterResult) {
	result := &pb.FilterResult{Interval: pb.NewInterval(series.AllTime)}
	if f.next != nil {
		result.NextStream = f.next[:]
	}
	return encodeBlocks(f.deltas), result
}
