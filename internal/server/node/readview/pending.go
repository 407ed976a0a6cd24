package readview

import (
	"context"
	"errors"
	"slices"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// pendingSlices implements tree.PendingMutations for the slices of record, which include that of its spilled mutations.
type pendingSlices struct {
	source   *Source
	state    *cluster.State
	record   *cluster.Range
	selected *selectedIdentities // It may be nil.
}

// selectedIdentities lets the streams of a view share one read of their identities.
type selectedIdentities struct {
	ids   []series.StreamID
	mutex task.Mutex
	// deltas is nil until a read has succeeded. It omits the other streams of the range.
	deltas writebuffer.Deltas
}

// openPendingSlices returns a reader for the streams of ids, or for all streams if ids is nil.
func (s *Source) openPendingSlices(state *cluster.State, record *cluster.Range, ids []series.StreamID) tree.PendingMutations {
	pending := pendingSlices{source: s, state: state, record: record}
	if len(ids) > 0 {
		pending.selected = &selectedIdentities{ids: ids, mutex: s.Scheduler.NewMutex()}
	}
	return pending
}

func (p pendingSlices) ReadSection(
	ctx context.Context, request tree.SectionRequest,
) ([]memtable.Delta, series.Interval, error) {
	filter := &pb.SliceFilter{
		Stream: request.ID[:], Interval: pb.NewInterval(request.Interval), IsBackward: request.IsBackward, MaxBytes: int64(request.MaxBytes),
	}
	var deltas writebuffer.Deltas
	var interval series.Interval
	err := p.readSlices(ctx, func(ctx context.Context) (err error) {
		deltas, interval, err = p.source.Slices.Filter(ctx, p.state, p.record, filter)
		return err
	})
	return deltas[request.ID], interval, err
}

func (p pendingSlices) ReadIdentities(ctx context.Context) (writebuffer.Deltas, error) {
	selected := p.selected
	if selected == nil {
		return p.readIdentitiesBetween(ctx, uuid.Nil, uuid.Max)
	}
	if !selected.mutex.LockUnlessDone(ctx) {
		return nil, ctx.Err()
	}
	defer selected.mutex.Unlock()
	if selected.deltas == nil {
		deltas, err := p.readIdentitiesBetween(ctx, slices.MinFunc(selected.ids, treeformat.CompareIDs), slices.MaxFunc(selected.ids, treeformat.CompareIDs))
		if err != nil {
			return nil, err
		}
		selected.deltas = writebuffer.Deltas{}
		for _, id := range selected.ids {
			if deltas[id] != nil {
				selected.deltas[id] = slices.Clip(deltas[id]) // The callers append to it.
			}
		}
	}
	return selected.deltas, nil
}

func (p pendingSlices) readIdentitiesBetween(ctx context.Context, first, last series.StreamID) (deltas writebuffer.Deltas, _ error) {
	err := p.readSlices(ctx, func(ctx context.Context) (err error) {
		deltas, err = p.source.Slices.ReadIdentities(ctx, p.state, p.record, first, last)
		return err
	})
	return deltas, err
}

// readSlices ends with a read barrier, because an answer needs one that follows each of its reads.
func (p pendingSlices) readSlices(ctx context.Context, read func(context.Context) error) error {
	s := p.source
	ctx, cancel := s.Scheduler.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := p.waitForConfirmedStore(ctx); err != nil {
		return err
	}
	if err := read(ctx); err != nil {
		return p.waitForNewerRoot(ctx, err)
	}
	return s.Writer.ConfirmOpen(ctx)
}

// waitForConfirmedStore keeps a new node with a wrong object store from reporting the inherited root as lost.
func (p pendingSlices) waitForConfirmedStore(ctx context.Context) error {
	s := p.source
	isInherited := p.record.Pending[0].Epoch != p.record.Epoch
	if !isInherited || (!task.TryReceive(s.StoreGate.Confirmed()) && s.StoreGate.HasRoot(ctx, p.record.Root)) {
		return nil
	}
	for !task.TryReceive(s.StoreGate.Confirmed()) {
		state, changed := s.ConfigStore.Watch()
		if p.isObsolete(state) {
			return tree.ErrPendingReplayed
		}
		if s.Scheduler.Select(task.Channels{ctx.Done(), s.StoreGate.Confirmed(), changed}) == 0 {
			return series.Errorf(series.CodeUnavailable,
				"node %s has not confirmed its object store: %v", s.Journal.Node, ctx.Err())
		}
	}
	return nil
}

// isObsolete reports whether the range is replayed or transferred in state.
func (p pendingSlices) isObsolete(state *cluster.State) bool {
	current, last := state.Ranges[p.record.Index], p.record.Pending[len(p.record.Pending)-1]
	return current.Epoch != p.record.Epoch || !current.Flushed.Before(cluster.Position{Epoch: last.Epoch, Sequence: max(last.End, 1)})
}

// waitForNewerRoot returns tree.ErrPendingReplayed once a new snapshot will not fail with cause again.
// After a release, that only needs the mirror to catch up. Otherwise the replicas cannot
// filter the slices, and the query waits for the replay.
func (p pendingSlices) waitForNewerRoot(ctx context.Context, cause error) error {
	base, isReleased := p.state.Ranges[p.record.Index], errors.Is(cause, group.ErrReleased)
	err := p.source.waitForReplay(ctx, func(state *cluster.State) []uint32 {
		if p.isObsolete(state) || (isReleased && state.Ranges[p.record.Index].Flushed != base.Flushed) {
			return nil
		}
		return []uint32{p.record.Index}
	})
	if err != nil {
		return series.AsError(err).WithPrefix("%v", cause)
	}
	return tree.ErrPendingReplayed
}

// SkipPending returns the part of the pending mutations of a view that follows position, or nil.
func SkipPending(pending tree.PendingMutations, position cluster.Position) tree.PendingMutations {
	remaining, isPending := pending.(pendingSlices)
	if !isPending {
		return nil
	}
	record := skipSlices(remaining.record, position)
	if len(record.Pending) == 0 {
		return nil
	}
	remaining.record, remaining.selected = record, nil
	return remaining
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
