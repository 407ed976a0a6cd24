package subscriber

import (
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

const (
	// A link waits while the queue has maxQueueBytes, unless none of them are its own.
	maxQueueBytes       = 4 << 20
	queuedMutationBytes = 256
	// A batch ends with the mutation at which it reaches fullBatchPoints. A deletion counts as one point for each stream.
	fullBatchPoints = 512 << 10
)

// queue holds received mutations, which stay encoded until they are taken. The Subscriber's mutex guards it.
type queue struct {
	mutations      []queuedMutation
	sizeBytes      int
	bytesByAddress map[string]int
	taken          task.Broadcast
}

type queuedMutation struct {
	*pb.Mutation
	streams []series.Stream
	address string
	// previousCursor is valid for a caller that has taken all earlier mutations.
	previousCursor stamp.Stamp
}

func (q *queue) isFull(address string) bool {
	return q.sizeBytes >= maxQueueBytes && q.bytesByAddress[address] > 0
}

// countBytes adds the size of mutation if sign is 1, and removes it if sign is -1.
func (q *queue) countBytes(mutation queuedMutation, sign int) {
	sizeBytes := sign * (len(mutation.Points) + queuedMutationBytes)
	q.sizeBytes += sizeBytes
	q.bytesByAddress[mutation.address] += sizeBytes
}

func (q *queue) add(mutations []queuedMutation, previousCursor stamp.Stamp) {
	for _, mutation := range mutations {
		mutation.previousCursor = previousCursor
		q.mutations = append(q.mutations, mutation)
		q.countBytes(mutation, 1)
	}
}

func (q *queue) takeBatch() []queuedMutation {
	count := 0
	for totalPoints := 0; count < len(q.mutations) && totalPoints < fullBatchPoints; count++ {
		next := q.mutations[count]
		pointCount, _ := batch.Measure(next.Points, len(next.streams))
		totalPoints += max(int(pointCount), len(next.streams))
		q.countBytes(next, -1)
	}
	taken := slices.Clone(q.mutations[:count])
	clear(q.mutations[:count])
	q.mutations = q.mutations[count:]
	q.taken.Notify()
	return taken
}

// layoutTable holds the layouts of one call.
type layoutTable map[uint64][]series.Stream

func (t layoutTable) bindMutations(address string, changes *pb.WriteRequest) ([]queuedMutation, error) {
	if changes.GetResetLayouts() {
		clear(t)
	}
	for _, layout := range changes.GetLayouts() {
		streams := make([]series.Stream, len(layout.Columns))
		for index, column := range layout.Columns {
			streams[index] = column.Stream.ToSeries()
		}
		t[layout.Id] = streams
	}
	mutations := make([]queuedMutation, len(changes.GetMutations()))
	for index, mutation := range changes.GetMutations() {
		mutations[index] = queuedMutation{Mutation: mutation, streams: t[mutation.Layout], address: address}
		if len(mutations[index].streams) == 0 {
			return nil, series.Errorf(series.CodeDataLoss, "the node at %s used the undefined layout %d", address, mutation.Layout)
		}
	}
	return mutations, nil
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
