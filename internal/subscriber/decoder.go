package subscriber

import (
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// layoutTable holds the layouts of one call.
type layoutTable struct {
	// nameStream is Config.NameStream.
	nameStream func(series.Stream) series.Stream
	streams    map[uint64][]series.Stream
	sizeBytes  int
}

// bindMutations also returns the memory that the mutations need in the queue.
func (t *layoutTable) bindMutations(address string, changes *pb.WriteRequest) (_ []queuedMutation, totalBytes int, _ error) {
	if changes.GetResetLayouts() || t.streams == nil {
		t.streams, t.sizeBytes = map[uint64][]series.Stream{}, 0
	}
	newLayoutBytes := map[uint64]int{}
	for _, layout := range changes.GetLayouts() {
		t.addLayout(layout)
		newLayoutBytes[layout.Id] = layoutExpansion * layout.SizeVT()
	}
	mutations := make([]queuedMutation, len(changes.GetMutations()))
	for index, mutation := range changes.GetMutations() {
		streams := t.streams[mutation.Layout]
		if len(streams) == 0 {
			return nil, 0, series.Errorf(series.CodeDataLoss, "the node at %s used the undefined layout %d", address, mutation.Layout)
		}
		sizeBytes := queuedMutationBytes + len(mutation.Points) + newLayoutBytes[mutation.Layout]
		delete(newLayoutBytes, mutation.Layout)
		mutations[index] = queuedMutation{Mutation: mutation, streams: streams, address: address, sizeBytes: sizeBytes}
		totalBytes += sizeBytes
	}
	return mutations, totalBytes, nil
}

func (t *layoutTable) addLayout(layout *pb.Layout) {
	streams := make([]series.Stream, len(layout.Columns))
	for index, column := range layout.Columns {
		if streams[index] = column.Stream.ToSeries(); t.nameStream != nil {
			streams[index] = t.nameStream(streams[index])
		}
		t.sizeBytes += columnBytes + nameCopies*len(streams[index].Name)
	}
	t.streams[layout.Id] = streams
}

func decodeMutations(mutations []queuedMutation) ([]series.Change, error) {
	changes := make([]series.Change, len(mutations))
	for index, mutation := range mutations {
		change := &changes[index]
		change.Streams = mutation.streams
		switch mutation.Kind {
		case pb.Mutation_KIND_DELETE_INTERVAL:
			change.Kind, change.Interval = series.IntervalDeleted, mutation.Interval.ToSeries()
		case pb.Mutation_KIND_DELETE_STREAM:
			change.Kind, change.Interval = series.StreamDeleted, series.AllTime
		default:
			var block batch.Block
			if err := block.Parse(mutation.Points, len(mutation.streams)); err != nil {
				return nil, err
			}
			frames := block.Frames()
			change.Times, change.Values = frames.Times, frames.Values
		}
	}
	return changes, nil
}
