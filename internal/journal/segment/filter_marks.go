package segment

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/requestmarks"
	"github.com/phasordb/phasordb/series"
)

const (
	// markBytes is the size of a producer and of its highest mutation number, both little-endian.
	// With the number 0, the first value is the size of a requestmarks.Table that follows.
	markBytes = 16
	// These bound the request marks of a block, and those of a filter's result.
	maxBlockRequestMarks = 1024
	maxSliceRequestMarks = 4096
	// A replica keeps the summaries in memory, so a block has more than minBlockRequestMarks only among the newest of its segment.
	minBlockRequestMarks   = 16
	maxSegmentRequestMarks = 1 << 16
)

// selectRequestMarks returns the request marks for the summaries of a segment.
func selectRequestMarks(all map[cluster.RangeEpoch]requestmarks.Table) map[cluster.RangeEpoch]requestmarks.Table {
	var startTimes []uint64
	for _, table := range all {
		for _, mark := range table.Marks {
			startTimes = append(startTimes, mark.StartTime)
		}
	}
	var minStartTime uint64
	if excessCount := len(startTimes) - maxSegmentRequestMarks; excessCount > 0 {
		slices.Sort(startTimes)
		minStartTime = startTimes[excessCount]
	}
	selected := make(map[cluster.RangeEpoch]requestmarks.Table, len(all))
	for key, table := range all {
		recentCount := 0
		for _, mark := range table.Marks {
			if mark.StartTime >= minStartTime {
				recentCount++
			}
		}
		table.Marks = slices.Clone(table.Marks)
		table.KeepNewest(min(max(recentCount, minBlockRequestMarks), maxBlockRequestMarks))
		selected[key] = table
	}
	return selected
}

func encodeMarks(numbersByProducer map[uint64]uint64, requests requestmarks.Table) []byte {
	encoded := make([]byte, 0, len(numbersByProducer)*markBytes)
	for _, producer := range slices.Sorted(maps.Keys(numbersByProducer)) {
		encoded = binary.LittleEndian.AppendUint64(encoded, producer)
		encoded = binary.LittleEndian.AppendUint64(encoded, numbersByProducer[producer])
	}
	if table := requests.Encode(); table != nil {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(len(table)))
		encoded = append(binary.LittleEndian.AppendUint64(encoded, 0), table...)
	}
	return encoded
}

// VisitMarks decodes BlockSummary.Marks, ReadSliceResponse.Marks, or the block that a filter with SelectsMarks returns.
// It adds the request marks to requests.
func VisitMarks(encoded []byte, requests *requestmarks.Table, visit func(producer, number uint64)) {
	for len(encoded) >= markBytes {
		first, number := binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[markBytes/2:])
		encoded = encoded[markBytes:]
		if number != 0 {
			visit(first, number)
			continue
		}
		tableBytes := min(first, uint64(len(encoded)))
		requests.AddTable(requestmarks.Decode(encoded[:tableBytes]))
		encoded = encoded[tableBytes:]
	}
}

// markFilter selects the highest mutation number of each producer, and the newest request marks. It needs only the summaries.
type markFilter struct {
	numbers  map[uint64]uint64
	requests *requestmarks.Table
}

func (f markFilter) OrderBlocks(summaries []BlockSummary) []int {
	for _, summary := range summaries {
		VisitMarks([]byte(summary.Marks), f.requests, func(producer, number uint64) { f.numbers[producer] = max(f.numbers[producer], number) })
	}
	f.requests.KeepNewest(maxSliceRequestMarks)
	return nil
}

func (markFilter) NeedsBlock(BlockSummary) bool { return false }

func (markFilter) NeedsRecord(*Outline, int) bool { return false }

func (markFilter) ListStreams() []series.StreamID { return nil }

func (markFilter) AddBlock([]byte, uint64, uint64) error { return nil }

func (f markFilter) GetResult() ([][]byte, series.Interval) {
	return [][]byte{encodeMarks(f.numbers, *f.requests)}, series.AllTime
}
