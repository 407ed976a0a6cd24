package segment

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// markBytes is the size of a producer and of its highest mutation number, both little-endian.
const markBytes = 16

func encodeMarks(numbersByProducer map[uint64]uint64) []byte {
	encoded := make([]byte, 0, len(numbersByProducer)*markBytes)
	for _, producer := range slices.Sorted(maps.Keys(numbersByProducer)) {
		encoded = binary.LittleEndian.AppendUint64(encoded, producer)
		encoded = binary.LittleEndian.AppendUint64(encoded, numbersByProducer[producer])
	}
	return encoded
}

// VisitMarks decodes BlockSummary.Marks, ReadSliceResponse.Marks, or the block that a filter with SelectsMarks returns.
func VisitMarks(encoded []byte, visit func(producer, number uint64)) {
	for ; len(encoded) >= markBytes; encoded = encoded[markBytes:] {
		visit(binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[markBytes/2:]))
	}
}

// markFilter selects the highest mutation number of each producer. It needs only the summaries.
type markFilter map[uint64]uint64

func (f markFilter) OrderBlocks(summaries []BlockSummary) []int {
	for _, summary := range summaries {
		VisitMarks([]byte(summary.Marks), func(producer, number uint64) { f[producer] = max(f[producer], number) })
	}
	return nil
}

func (markFilter) NeedsBlock(BlockSummary) bool { return false }

func (markFilter) NeedsRecord(*Outline, int) bool { return false }

func (markFilter) ListStreams() []series.StreamID { return nil }

func (markFilter) AddBlock([]byte, uint64, uint64) error { return nil }

func (f markFilter) GetResult() ([][]byte, series.Interval) {
	return [][]byte{encodeMarks(f)}, series.AllTime
}
