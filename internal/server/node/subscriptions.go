package node

import (
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/subscription"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	// The log of the subscribers has at most 1/changeLogDivisor of the buffer limit, in addition to the buffers.
	changeLogDivisor = 8
	// maxUnflushedReads bounds the concurrent requests of one call of ReadUnflushed.
	maxUnflushedReads = 2
)

var errUnflushedTooLarge = errors.New("the unflushed mutations exceed the size limit")

// Subscribe passes the responses of that RPC to send, until it fails or ctx ends.
func (n *Node) Subscribe(ctx context.Context, request *pb.SubscribeRequest, send func(*pb.SubscribeResponse) error) error {
	if !n.configStore.Snapshot().Permits(cluster.FormatVersion2) {
		code := series.CodeInvalid
		if len(request.Starts) > 0 && request.Starts[0].After != nil {
			code = series.CodeUnavailable // A stamp proves that this node's state is stale.
		}
		return series.Errorf(code, "subscriptions need format version 2; run phasordb finalize")
	}
	inc, err := n.getIncarnation()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stopWatching := n.scheduler.AfterDone(inc.ctx, func() {
		cancel(series.Errorf(series.CodeNotOwner, "journal %v is closed", inc.journal.ID))
	})
	defer stopWatching()
	inc.sequencer.WaitForRevision(ctx, n.configStore.Snapshot().Revision)
	server := &subscription.Server{
		Scheduler: n.scheduler, Log: inc.changeLog, Source: n, Trees: n.trees.(*tree.Store),
		GetClosedSequence: inc.writer.GetClosedSequence,
	}
	return server.Serve(ctx, request, send)
}

// GetSubscriptionUsage returns the number of subscriptions, and the memory that they share.
func (n *Node) GetSubscriptionUsage() (count int, logBytes int64) {
	inc, err := n.getIncarnation()
	if err != nil {
		return 0, 0
	}
	return inc.changeLog.GetUsage()
}

// ReadUnflushed implements subscription.Source.
func (n *Node) ReadUnflushed(
	ctx context.Context, ids []series.StreamID, after cluster.Position, maxBytes int,
) (tree.RangeState, error) {
	states, release, err := n.SnapshotStreams(ctx, ids)
	if err != nil {
		return tree.RangeState{}, err
	}
	release()
	state, maxStreamBytes := states[0], maxBytes/len(ids)/2 // For its buffers, and again for its slices.
	for _, deltas := range state.Deltas {
		if slices.ContainsFunc(deltas, func(delta memtable.Delta) bool { return delta.SizeBytes() > maxStreamBytes }) {
			return state, errUnflushedTooLarge
		}
	}
	pending, hasPending := state.Pending.(pendingSlices)
	if !hasPending {
		return state, nil
	}
	inherited, err := pending.readAfter(ctx, ids, after, maxStreamBytes)
	if err != nil {
		return state, err
	}
	for index, id := range ids {
		state.Deltas[id] = append(inherited[index], state.Deltas[id]...)
	}
	state.Pending = nil
	return state, nil
}

// readAfter returns the deltas of each of ids that follow a position.
func (p pendingSlices) readAfter(
	ctx context.Context, ids []series.StreamID, after cluster.Position, maxStreamBytes int,
) ([][]memtable.Delta, error) {
	inc, byStream := p.incarnation, make([][]memtable.Delta, len(ids))
	state := p.state.Clone()
	state.Ranges[p.rangeIndex] = skipSlices(state.Ranges[p.rangeIndex], after)
	if len(state.Ranges[p.rangeIndex].Pending) == 0 {
		return byStream, nil
	}
	ctx, cancel := inc.scheduler.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	err := inc.scheduler.ForEach(ctx, len(ids), maxUnflushedReads, func(ctx context.Context, index int) error {
		filter := &pb.SliceFilter{Stream: ids[index][:], Interval: pb.NewInterval(series.AllTime), MaxBytes: int64(maxStreamBytes)}
		deltas, interval, err := inc.querySlices.Filter(ctx, state, p.rangeIndex, filter)
		if err == nil && interval != series.AllTime {
			return errUnflushedTooLarge
		}
		byStream[index] = deltas[ids[index]]
		return err
	})
	if err != nil {
		return nil, err
	}
	return byStream, inc.writer.ConfirmOpen(ctx)
}

// skipSlices returns r as if it had replayed its pending slices up to a position.
func skipSlices(r *cluster.Range, position cluster.Position) *cluster.Range {
	for len(r.Pending) > 0 && r.Pending[0].Epoch < position.Epoch {
		r = r.Advance(r.Root, r.Pending[0].End)
	}
	if len(r.Pending) > 0 && r.Pending[0].Epoch == position.Epoch {
		r = r.Advance(r.Root, position.Sequence)
	}
	return r
}
