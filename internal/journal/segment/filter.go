package segment

import (
	"cmp"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxFilterBytes is the highest SliceFilter.MaxBytes that has an effect.
	maxFilterBytes = 4 << 20
	// maxExcessBytes bounds what no smaller part can avoid: the identity of one stream, or the mutations that span one timestamp.
	maxExcessBytes = 4 << 20
	// itemOverheadBytes is the memory of a delta, a chunk or a deletion on the node, apart from its encoding.
	itemOverheadBytes = 256
)

// ErrResultTooLarge means that the result of a Filter cannot be divided into parts of bounded memory.
var ErrResultTooLarge = errors.New("the filtered mutations exceed the size limit")

// Filter collects what one query needs from the blocks of a slice. It is not safe for concurrent use.
type Filter interface {
	// OrderBlocks receives the summaries of a slice in journal order. It returns the indexes
	// of the blocks that can contribute, in the order that lets NeedsBlock exclude the most.
	OrderBlocks(summaries []BlockSummary) []int
	// NeedsBlock reports whether such a block can still contribute.
	NeedsBlock(summary BlockSummary) bool
	// NeedsRecord is NeedsBlock for a record of a segment without a file.
	NeedsRecord(outline *Outline, recordIndex int) bool
	// ListStreams returns the selected streams in ascending order, or nil for all.
	ListStreams() []series.StreamID
	// AddBlock adds the block of the records up to sequence, without retaining it. The order of the calls is
	// that of the journal for identities, and otherwise arbitrary. identityDigest is zero unless the block is that of a whole segment.
	AddBlock(block []byte, sequence, identityDigest uint64) error
	// GetResult returns the filtered blocks in journal order, and how far they are complete.
	GetResult() (blocks [][]byte, result *pb.FilterResult)
}

// NewFilter returns an empty Filter.
func NewFilter(request *pb.SliceFilter) (Filter, error) {
	if request.SelectsMarks {
		return markFilter{new(dedup.Table)}, nil
	}
	ids, err := parseIDs(request)
	if err != nil {
		return nil, err
	}
	if len(request.Stream) == 0 {
		return newIdentityFilter(request, ids)
	}
	return &pointFilter{
		ids: ids, interval: request.Interval.ToSeries(), isBackward: request.IsBackward,
		maxBytes: int(min(max(request.MaxBytes, 1), maxFilterBytes)), lacksStream: map[uint64]bool{},
	}, nil
}

// parseIDs returns the stream and the listed streams of request in ascending order, or nil if it has none.
func parseIDs(request *pb.SliceFilter) (ids []series.StreamID, _ error) {
	const idBytes = len(series.StreamID{})
	if len(request.Stream) != 0 && len(request.Stream) != idBytes || len(request.ListedStreams)%idBytes != 0 {
		return nil, series.Errorf(series.CodeInvalid, "slice filter: stream has %d bytes and listed_streams %d, expected %d for each ID",
			len(request.Stream), len(request.ListedStreams), idBytes)
	}
	for id := range slices.Chunk(slices.Concat(request.Stream, request.ListedStreams), idBytes) {
		ids = append(ids, series.StreamID(id))
	}
	slices.SortFunc(ids, compareIDs)
	return slices.Compact(ids), nil
}

func containsID(sorted []series.StreamID, id series.StreamID) bool {
	_, isFound := slices.BinarySearchFunc(sorted, id, compareIDs)
	return isFound
}

// filteredDelta is the part of a delta that a Filter has selected.
type filteredDelta struct {
	sequence uint64
	id       series.StreamID
	encoded  []byte
}

// encodeBlocks returns one block for each sequence number.
func encodeBlocks(deltas []filteredDelta) (blocks [][]byte) {
	slices.SortStableFunc(deltas, func(a, b filteredDelta) int { return cmp.Compare(a.sequence, b.sequence) })
	block := new(pb.RangeBlock)
	for position, delta := range deltas {
		block.StreamIds = append(block.StreamIds, delta.id[:])
		block.Deltas = append(block.Deltas, delta.encoded)
		if position+1 == len(deltas) || deltas[position+1].sequence != delta.sequence {
			blocks = append(blocks, pb.Marshal(block))
			block = new(pb.RangeBlock)
		}
	}
	return blocks
}
