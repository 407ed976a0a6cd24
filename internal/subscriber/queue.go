package subscriber

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// A link waits while the queue has maxQueueBytes, unless none of them are its own.
	maxQueueBytes       = 2 << 20
	queuedMutationBytes = 256
	// A decoded layout has about layoutExpansion times its encoded size.
	layoutExpansion = 2
	// A batch ends with the mutation at which it reaches its limit. A deletion counts as one point for each stream.
	// A large mutation ends it too. The limit grows with the points taken, so that even a short connection keeps about half of what it has received.
	maxBatchPoints = 256 << 10
)

// queue holds received mutations, which stay encoded until they are taken. The Subscriber's mutex guards it.
type queue struct {
	mutations      []queuedMutation
	sizeBytes      int
	bytesByAddress map[string]int
	limitBytes     int
	// batchPoints is the limit of the next batch. It grows to fullBatchPoints.
	batchPoints, fullBatchPoints, lastBatchPoints int
	taken                                         task.Broadcast
}

type queuedMutation struct {
	*pb.Mutation
	streams []series.Stream
	address string
	// sizeBytes includes streams if this is the first mutation of its layout.
	sizeBytes int
	// previousCursor is valid for a caller that has taken all earlier mutations.
	previousCursor Cursor
}

func newQueue(ctx context.Context) queue {
	return queue{
		bytesByAddress: map[string]int{}, limitBytes: budget.ScaleBatch(ctx, maxQueueBytes),
		batchPoints: 1, fullBatchPoints: budget.ScaleBatch(ctx, maxBatchPoints),
	}
}

func (q *queue) isFull(address string) bool {
	return q.sizeBytes >= q.limitBytes && q.bytesByAddress[address] > 0
}

func (q *queue) add(mutations []queuedMutation, previousCursor Cursor) {
	for _, mutation := range mutations {
		mutation.previousCursor = previousCursor
		q.mutations = append(q.mutations, mutation)
		q.sizeBytes += mutation.sizeBytes
		q.bytesByAddress[mutation.address] += mutation.sizeBytes
	}
}

func (q *queue) takeBatch() []queuedMutation {
	count, totalPoints := 0, 0
	for ; count < len(q.mutations) && totalPoints < q.batchPoints && (count == 0 || !q.mutations[count-1].isLarge()); count++ {
		next := q.mutations[count]
		totalPoints += max(next.countPoints(), len(next.streams))
		q.sizeBytes -= next.sizeBytes
		q.bytesByAddress[next.address] -= next.sizeBytes
	}
	q.batchPoints = min(q.batchPoints+totalPoints, q.fullBatchPoints)
	q.lastBatchPoints = totalPoints
	taken := slices.Clone(q.mutations[:count])
	clear(q.mutations[:count])
	q.mutations = q.mutations[count:]
	q.taken.Notify()
	return taken
}
