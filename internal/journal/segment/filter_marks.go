package segment

import (
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const (
	// These bound the request marks of a block, and those of a filter's result.
	maxBlockRequestMarks = 1024
	maxSliceRequestMarks = 4096
	// A replica keeps the summaries in memory, so a block has more than minBlockRequestMarks only among the newest of its segment.
	minBlockRequestMarks   = 16
	maxSegmentRequestMarks = 1 << 16
)

// limitRequests returns marks with at most maxCount of requests. They have no positions, so it evicts the lowest numbers.
func limitRequests(marks dedup.Table, maxCount int) dedup.Table {
	return marks.Merge(dedup.Table{}, dedup.Limits{WriterCount: dedup.NoLimits.WriterCount, RequestCount: maxCount})
}

// encodeMarks returns the marks for the summaries of a segment. writers has the highest number of each producer.
func encodeMarks(writers map[cluster.RangeEpoch]map[uint64]uint64, requests map[cluster.RangeEpoch]dedup.Table) map[cluster.RangeEpoch]string {
	var numbers []uint64
	tables := make(map[cluster.RangeEpoch]dedup.Table, len(requests))
	for key, table := range requests {
		tables[key] = limitRequests(table, maxBlockRequestMarks)
		for _, mark := range tables[key].Marks {
			numbers = append(numbers, mark.Number)
		}
	}
	var minNumber uint64
	if excessCount := len(numbers) - maxSegmentRequestMarks; excessCount > 0 {
		slices.Sort(numbers)
		minNumber = numbers[excessCount]
	}
	encoded := make(map[cluster.RangeEpoch]string, len(writers))
	for key, numbersByProducer := range writers { // Each request has a number of its gateway's Writer.
		table, recentCount := tables[key], 0
		for _, mark := range table.Marks {
			if mark.Number >= minNumber {
				recentCount++
			}
		}
		for producer, number := range numbersByProducer {
			table.Marks = append(table.Marks, dedup.Mark{Producer: producer, Number: number})
		}
		encoded[key] = string(limitRequests(table, max(recentCount, minBlockRequestMarks)).EncodeSummary())
	}
	return encoded
}

// markFilter selects the marks of all Writers, and of the newest requests. It needs only the summaries.
type markFilter struct{ marks *dedup.Table }

func (f markFilter) OrderBlocks(summaries []BlockSummary) []int {
	for _, summary := range summaries {
		if f.marks.AddSummaries([]byte(summary.Marks), cluster.Position{}); len(f.marks.Marks) > 4*maxSliceRequestMarks {
			*f.marks = limitRequests(*f.marks, maxSliceRequestMarks)
		}
	}
	return nil
}

func (markFilter) NeedsBlock(BlockSummary) bool { return false }

func (markFilter) NeedsRecord(*Outline, int) bool { return false }

func (markFilter) ListStreams() []series.StreamID { return nil }

func (markFilter) AddBlock([]byte, uint64, uint64) error { return nil }

func (f markFilter) GetResult() ([][]byte, *pb.FilterResult) {
	return [][]byte{limitRequests(*f.marks, maxSliceRequestMarks).EncodeSummary()}, &pb.FilterResult{Interval: pb.NewInterval(series.AllTime)}
}
