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
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// A replica gets minReadTimeout for each response. If none answers in time,
	// the next pass over the group allows four times as long.
	minReadTimeout = 500 * time.Millisecond
	maxReadTimeout = 10 * time.Second
	// A replica that failed a read, or was overtaken in one, is asked last for this long.
	failurePenalty = 5 * time.Second
	// After minHedgeDelay without a response, a second replica is asked too. While all replicas are
	// slow, that only adds load, so each useless hedge doubles the delay for hedgeBackoffLifetime.
	minHedgeDelay        = 40 * time.Millisecond
	hedgeBackoffLifetime = 2 * time.Second
)

// SliceReader reads slices. It spreads ranges over the replicas of its site, and avoids
// those that were recently slow or failed. It is safe for concurrent use.
type SliceReader struct {
	client             Client
	mutex              sync.Mutex
	failedAt           map[cluster.ReplicaID]time.Time
	raisedHedgeDelay   time.Duration
	hedgeDelayRaisedAt time.Time
	empty              emptySlices
}

// NewSliceReader returns a reader.
func NewSliceReader(client Client) *SliceReader {
	return &SliceReader{client: client, failedAt: map[cluster.ReplicaID]time.Time{}, empty: emptySlices{spans: map[sliceKey]span.Span{}}}
}

// Read passes the responses for the first pending slice of base to visit, in
// order and with whole blocks, until that returns false or they have maxBytes. It
// returns the sequence number that they reach.
func (r *SliceReader) Read(ctx context.Context, state *cluster.State, base *cluster.Range, maxBytes int64,
	visit func(*pb.ReadSliceResponse) (shouldContinue bool),
) (last uint64, err error) {
	if r.isEmpty(base) {
		return max(base.Flushed.Sequence, base.Pending[0].End), nil
	}
	cursor := protocol.NewSliceCursor(base)
	cursor.RemainingBytes = maxBytes
	hasBlock := false
	last, err = r.readSlice(ctx, state, cursor, func(response *pb.ReadSliceResponse) bool {
		hasBlock = hasBlock || len(response.Blocks)+len(response.BlockPart) > 0
		return visit(response)
	})
	if err == nil && !hasBlock && last == base.Pending[0].End {
		r.probeOtherSlices(ctx, state, base)
	}
	return last, err
}

func (r *SliceReader) readSlice(ctx context.Context, state *cluster.State, start *protocol.SliceCursor,
	visit func(*pb.ReadSliceResponse) (shouldContinue bool),
) (last uint64, err error) {
	base, index := start.Base, start.Base.Index
	read := &hedgedRead{reader: r, state: state, visit: visit, cursor: *start}
	if read.isFinished() {
		return read.cursor.Last, nil
	}
	journal := state.Journals[base.Pending[0].Journal]
	for timeout := minReadTimeout; timeout <= maxReadTimeout && ctx.Err() == nil; timeout *= 4 {
		err = read.runPass(ctx, r.orderMembers(state.ListMembers(journal.Group), index), timeout)
		if read.isFinished() {
			return read.cursor.Last, nil
		}
	}
	last = read.cursor.Last
	if last > base.Flushed.Sequence {
		return last, nil // The next read starts at the record that failed.
	}
	return 0, fmt.Errorf("read range %d of journal %v after record %d: %w", index, journal.ID, last, errors.Join(ctx.Err(), err))
}

func (r *SliceReader) penalizeMember(id cluster.ReplicaID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failedAt[id] = r.client.Scheduler.Now()
}

func (r *SliceReader) getHedgeDelay() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.client.Scheduler.Since(r.hedgeDelayRaisedAt) < hedgeBackoffLifetime {
		return r.raisedHedgeDelay
	}
	return minHedgeDelay
}

// raiseHedgeDelay takes the delay after which a useless hedge was started.
func (r *SliceReader) raiseHedgeDelay(usedDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.raisedHedgeDelay, r.hedgeDelayRaisedAt = min(2*usedDelay, minReadTimeout), r.client.Scheduler.Now()
}

func (r *SliceReader) orderMembers(members []*cluster.Replica, index uint32) []*cluster.Replica {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var local, remote, suspected []*cluster.Replica
	for offset := range members {
		member := members[(int(index)+offset)%len(members)]
		switch {
		case member.Rebuilding || member.IsExcluded || r.client.Scheduler.Since(r.failedAt[member.ID]) < failurePenalty,
			r.client.IsSilent != nil && r.client.IsSilent(member.ID):
			suspected = append(suspected, member)
		case member.Location.GetSite() == r.client.Site:
			local = append(local, member)
		default:
			remote = append(remote, member)
		}
	}
	return slices.Concat(local, remote, suspected)
}
