package readview

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// pendingSlices implements tree.PendingMutations for the slices of record, which include that of its spilled mutations.
type pendingSlices struct {
	source *Source
	state  *cluster.State
	record *cluster.Range
	// These two let the streams of a view share reads. They are nil in a view of all streams, and batches also in that of one.
	selected *selectedIdentities
	batches  *sectionBatches
}

// openPendingSlices returns a reader for the streams of ids, or for all streams if ids is nil.
func (s *Source) openPendingSlices(state *cluster.State, record *cluster.Range, ids []series.StreamID) pendingSlices {
	pending := pendingSlices{source: s, state: state, record: record}
	if len(ids) > 0 {
		pending.selected = &selectedIdentities{ids: ids, sharedRead: sharedRead{done: make(chan struct{})}}
	}
	if len(ids) > 1 {
		pending.batches = s.newSectionBatches(ids)
	}
	return pending
}

func (p pendingSlices) ReadSection(
	ctx context.Context, request tree.SectionRequest,
) ([]memtable.Delta, series.Interval, error) {
	if p.batches != nil {
		if deltas, interval, err := p.takeFirstSection(ctx, request); err != nil || interval.Start < interval.End {
			return deltas, interval, err
		}
	}
	filter := group.PointFilter{Interval: request.Interval, IsBackward: request.IsBackward, MaxBytes: request.MaxBytes}
	var deltas writebuffer.Deltas
	var interval series.Interval
	var err error
	admission.WaitForPeer(ctx, func() {
		if request.ReserveMemory != nil {
			if err = request.ReserveMemory(); err != nil {
				return
			}
		}
		err = p.readSlices(ctx, func(ctx context.Context) (err error) {
			deltas, interval, err = p.source.Slices.Filter(ctx, p.state, p.record, []series.StreamID{request.ID}, filter)
			return err
		})
	})
	return deltas[request.ID], interval, err
}

// sharedRead is a read that several streams of one view need.
type sharedRead struct {
	isStarted atomic.Bool
	done      chan struct{}
	err       error // It is valid once done is closed.
}

// runOnce returns the result of the first call of read. The later callers hold no lock while they wait for their slots.
func (r *sharedRead) runOnce(ctx context.Context, scheduler task.Scheduler, read func() error) error {
	if wasStarted := r.isStarted.Swap(true); !wasStarted {
		admission.WaitForPeer(ctx, func() {
			defer close(r.done)
			r.err = read()
		})
		return r.err
	}
	if task.TryReceive(r.done) {
		return r.err
	}
	admission.Release(ctx)
	if !scheduler.Wait(ctx, r.done) {
		return ctx.Err()
	}
	return cmp.Or(r.err, admission.Yield(ctx))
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
	remaining.record, remaining.selected, remaining.batches = record, nil, remaining.batches.getSkipped(position)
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
