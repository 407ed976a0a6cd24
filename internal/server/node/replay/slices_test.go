package replay

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// epochReader has one block in each record, whose only timestamp is the epoch of its slice.
type epochReader struct {
	t           *testing.T
	streamCount int
	// The read of failingEpoch fails after its first block.
	failingEpoch uint64
}

func (e epochReader) Read(_ context.Context, _ *cluster.State, base *cluster.Range, _ int64, visit func(*pb.ReadSliceResponse) bool) (uint64, error) {
	slice, last := base.Pending[0], base.Flushed.Sequence
	block := makeBlock(e.t, e.streamCount, writeZeros([]int64{int64(slice.Epoch)}))
	for shouldContinue := true; shouldContinue && last < slice.End; {
		last++
		shouldContinue = visit(&pb.ReadSliceResponse{Span: &pb.Span{First: last, Last: last}, Blocks: [][]byte{block}})
		if slice.Epoch == e.failingEpoch {
			return last, errors.New("injected failure")
		}
	}
	return last, nil
}

func TestStepReadsConsecutiveSlices(t *testing.T) {
	for name, test := range map[string]struct {
		reader epochReader
		// ends has the end of each inherited slice. Their epochs start at 1.
		ends            []uint64
		hasSpilledSlice bool
		// expectedBlocks has the epoch and the sequence number of each block.
		expectedBlocks [][2]uint64
		expectedEnd    [2]uint64
	}{
		"all fit":       {epochReader{streamCount: 1}, []uint64{2, 0, 1}, false, [][2]uint64{{1, 1}, {1, 2}, {3, 1}}, [2]uint64{3, 1}},
		"empty slices":  {epochReader{streamCount: 1}, []uint64{0, 1, 0}, false, [][2]uint64{{2, 1}}, [2]uint64{3, 0}},
		"spilled slice": {epochReader{streamCount: 1}, []uint64{1, 1}, true, [][2]uint64{{1, 1}, {2, 1}}, [2]uint64{2, 1}},
		"failed read":   {epochReader{streamCount: 1, failingEpoch: 3}, []uint64{1, 1, 1, 1}, false, [][2]uint64{{1, 1}, {2, 1}}, [2]uint64{2, 1}},
		// A step holds three blocks of 40,000 streams.
		"full in a slice":     {epochReader{streamCount: 40_000}, []uint64{2, 2, 1}, false, [][2]uint64{{1, 1}, {1, 2}, {2, 1}}, [2]uint64{2, 1}},
		"full between slices": {epochReader{streamCount: 40_000}, []uint64{2, 1, 1}, false, [][2]uint64{{1, 1}, {1, 2}, {2, 1}}, [2]uint64{2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			record := (&cluster.Range{}).Transfer(1, 0)
			for _, end := range test.ends {
				record = record.Transfer(record.Owner+1, end)
			}
			if test.hasSpilledSlice {
				record.Pending = append(record.Pending, cluster.Slice{Journal: record.Owner, Epoch: record.Epoch, End: 1})
			}
			var actualBlocks [][2]uint64
			test.reader.t = t
			r := New(Config{Scheduler: task.System, Slices: test.reader, OnRead: func(_ *cluster.Range, blocks []Block) {
				actualBlocks = nil // Only one call may have blocks, because a subscriber can arrive between two.
				for _, block := range blocks {
					actualBlocks = append(actualBlocks, [2]uint64{block.End.Epoch, block.End.Sequence})
				}
			}})
			update := r.readStep(t.Context(), nil, []*cluster.Range{record}, &replayStep{limitBytes: defaultStepBytes})[0]
			require.Equal(t, test.expectedEnd, [2]uint64{update.GetEnd().Epoch, update.GetEnd().Sequence})
			require.Equal(t, test.expectedBlocks, actualBlocks)
			deltas := update.Deltas[journaltest.GetStreamID(0)]
			require.Len(t, deltas, len(test.expectedBlocks))
			for index, delta := range deltas {
				require.EqualValues(t, test.expectedBlocks[index][0], delta.Chunks()[0].First)
			}
		})
	}
}
