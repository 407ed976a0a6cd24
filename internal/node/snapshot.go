package node

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// snapshotTimeout bounds the wait for replay and for the read barrier. The client retries.
const snapshotTimeout = 10 * time.Second

// snapshotSource implements query.Source.
type snapshotSource struct{ *node }

func (s snapshotSource) SnapshotStreams(ctx context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
	rangeCount := len(s.Config.Snapshot().Ranges)
	selection := map[uint32][]series.StreamID{}
	indexes := make([]uint32, len(ids))
	for position, id := range ids {
		indexes[position] = series.RangeOf(id, rangeCount)
		selection[indexes[position]] = append(selection[indexes[position]], id)
	}
	return s.snapshot(ctx, indexes, selection)
}

func (s snapshotSource) SnapshotRanges(ctx context.Context, indexes []uint32) ([]tree.RangeState, func(), error) {
	if rangeCount := len(s.Config.Snapshot().Ranges); int(slices.Max(indexes)) >= rangeCount {
		return nil, nil, series.Errorf(series.CodeInvalid, "range %d does not exist: the cluster has %d ranges", slices.Max(indexes), rangeCount)
	}
	return s.snapshot(ctx, indexes, nil)
}

// snapshot returns one state for each element of indexes. It has the streams
// that selection lists for the range, or the identities of all if selection is nil.
func (s snapshotSource) snapshot(ctx context.Context, indexes []uint32, selection map[uint32][]series.StreamID) ([]tree.RangeState, func(), error) {
	inc, err := s.getIncarnation()
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	ranges, err := inc.findRanges(ctx, indexes)
	if err != nil {
		return nil, nil, err
	}
	hold := s.pins.NewHold(inc.journal.ID)
	snapshots, err := inc.buffers.Read(writebuffer.Query{Ranges: ranges, Streams: selection, OmitsPoints: selection == nil, GetState: hold.PinRange,
		WaitForReplay: func(listReplaying func(*cluster.State) []uint32) error { return inc.waitForReplay(ctx, listReplaying) },
		ConfirmOpen:   func() error { return inc.writer.ConfirmOpen(ctx) }})
	if err != nil {
		hold.Release()
		return nil, nil, err
	}
	states := make([]tree.RangeState, len(indexes))
	for position, index := range indexes {
		states[position] = snapshots[index]
	}
	return states, hold.Release, nil
}

// findRanges returns the buffers of the distinct ranges in indexes.
func (inc *incarnation) findRanges(ctx context.Context, indexes []uint32) ([]*writebuffer.Range, error) {
	ranges := make(map[uint32]*ownedRange, len(indexes))
	revision := inc.Config.Snapshot().Revision
	inc.waitForRanges(ctx, func() bool {
		for _, index := range indexes {
			ranges[index] = inc.ranges[index]
		}
		return inc.revision >= revision
	})
	buffers := make([]*writebuffer.Range, 0, len(ranges))
	for index, owned := range ranges {
		if owned == nil {
			return nil, writebuffer.NewNotServedError(index)
		}
		buffers = append(buffers, owned.buffer)
	}
	return buffers, nil
}

func (inc *incarnation) waitForReplay(ctx context.Context, listReplaying func(*cluster.State) []uint32) error {
	_, err := inc.Config.WaitUntil(ctx, func(state *cluster.State) bool {
		replaying := listReplaying(state)
		for _, index := range replaying {
			inc.replay.prioritize(index)
		}
		return len(replaying) == 0
	})
	if err != nil {
		return series.Errorf(series.CodeUnavailable, "node %s is still replaying the journal of a failed node: %v", inc.config.Name, err)
	}
	return nil
}
