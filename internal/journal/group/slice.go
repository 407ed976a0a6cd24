package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/transport"
)

const (
	// A replica gets minReadTimeout for each response. If none answers in time,
	// the next pass over the group allows four times as long.
	minReadTimeout = 500 * time.Millisecond
	maxReadTimeout = 10 * time.Second
	// A replica that failed a read is asked last for this long.
	failurePenalty = 5 * time.Second
)

// SliceReader reads slices. It spreads ranges over the replicas, and avoids
// those that failed recently. It is safe for concurrent use.
type SliceReader struct {
	client   Client
	mutex    sync.Mutex
	failedAt map[cluster.ReplicaID]time.Time
}

// NewSliceReader returns a reader.
func NewSliceReader(client Client) *SliceReader {
	return &SliceReader{client: client, failedAt: map[cluster.ReplicaID]time.Time{}}
}

// Read passes the responses for the first pending slice of a range to visit, in
// order and with whole blocks, until that returns false. It returns the sequence
// number that they reach.
func (r *SliceReader) Read(ctx context.Context, state *cluster.State, index uint32,
	visit func(*pb.ReadSliceResponse) (shouldContinue bool),
) (last uint64, err error) {
	cursor := protocol.NewSliceCursor(state.Ranges[index])
	if cursor.IsDone() {
		return cursor.Last, nil
	}
	journal := state.Journals[state.Ranges[index].Pending[0].Journal]
	isStopped := false
	consume := func(response *pb.ReadSliceResponse) error {
		if err := cursor.Advance(response); err != nil {
			return err
		}
		isStopped = !visit(response)
		if isStopped && !cursor.IsDone() {
			return transport.ErrStopStream
		}
		return nil
	}
	for timeout := minReadTimeout; timeout <= maxReadTimeout && ctx.Err() == nil; timeout *= 4 {
		err = nil
		for _, member := range r.orderMembers(state.ListMembers(journal.Group), index) {
			request := cursor.MakeRequest()
			request.Target = protocol.MakeTarget(state, member.ID)
			replica := r.client.Network.Replica(member.Address)
			failure := transport.ReceiveWhileActive(ctx, r.client.Scheduler, timeout, replica.ReadSlice, request, consume)
			if isStopped || cursor.IsDone() {
				return cursor.Last, nil
			}
			r.mutex.Lock()
			r.failedAt[member.ID] = r.client.Scheduler.Now()
			r.mutex.Unlock()
			err = errors.Join(err, failure)
		}
	}
	if cursor.Last > state.Ranges[index].Flushed.Sequence {
		return cursor.Last, nil // The next read starts at the obstacle.
	}
	return 0, fmt.Errorf("read range %d of journal %v after record %d: %w", index, journal.ID, cursor.Last, errors.Join(ctx.Err(), err))
}

func (r *SliceReader) orderMembers(members []*cluster.Replica, index uint32) []*cluster.Replica {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var healthy, suspected []*cluster.Replica
	for offset := range members {
		member := members[(int(index)+offset)%len(members)]
		if member.Rebuilding || r.client.Scheduler.Since(r.failedAt[member.ID]) < failurePenalty {
			suspected = append(suspected, member)
		} else {
			healthy = append(healthy, member)
		}
	}
	return slices.Concat(healthy, suspected)
}
