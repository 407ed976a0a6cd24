package node

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// pendingSlices implements tree.PendingMutations for the slices that a range has in state.
type pendingSlices struct {
	incarnation *incarnation
	state       *cluster.State
	rangeIndex  uint32
}

func (inc *incarnation) openPendingSlices(state *cluster.State, rangeIndex uint32) tree.PendingMutations {
	return pendingSlices{inc, state, rangeIndex}
}

func (p pendingSlices) ReadSection(
	ctx context.Context, request tree.SectionRequest,
) ([]memtable.Delta, series.Interval, error) {
	deltas, interval, err := p.filterSlices(ctx, &pb.SliceFilter{
		Stream: request.ID[:], Interval: pb.NewInterval(request.Interval),
		IsBackward: request.IsBackward, MaxBytes: int64(request.MaxBytes),
	})
	return deltas[request.ID], interval, err
}

func (p pendingSlices) ReadIdentities(ctx context.Context) (writebuffer.Deltas, error) {
	deltas, _, err := p.filterSlices(ctx, new(pb.SliceFilter))
	return deltas, err
}

// filterSlices ends with a read barrier, because an answer needs one that follows each of its reads.
func (p pendingSlices) filterSlices(
	ctx context.Context, filter *pb.SliceFilter,
) (writebuffer.Deltas, series.Interval, error) {
	inc := p.incarnation
	ctx, cancel := inc.scheduler.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	deltas, interval, err := inc.querySlices.Filter(ctx, p.state, p.rangeIndex, filter)
	if err != nil {
		return nil, interval, p.waitForNewerRoot(ctx, err)
	}
	return deltas, interval, inc.writer.ConfirmOpen(ctx)
}

// waitForNewerRoot returns tree.ErrPendingReplayed once a new snapshot will not fail with cause again.
// After a release, that only needs the mirror to catch up. Otherwise the replicas cannot
// filter the slices, as those of the first release cannot, and the query waits for the replay.
func (p pendingSlices) waitForNewerRoot(ctx context.Context, cause error) error {
	base, isReleased := p.state.Ranges[p.rangeIndex], errors.Is(cause, group.ErrReleased)
	err := p.incarnation.waitForReplay(ctx, func(state *cluster.State) []uint32 {
		record := state.Ranges[p.rangeIndex]
		if record.Epoch != base.Epoch || len(record.Pending) == 0 || (isReleased && record.Flushed != base.Flushed) {
			return nil
		}
		return []uint32{p.rangeIndex}
	})
	if err != nil {
		return series.AsError(err).WithPrefix("%v", cause)
	}
	return tree.ErrPendingReplayed
}
