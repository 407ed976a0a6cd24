package node

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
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
	return s.snapshot(ctx, indexes, nil)
}

// snapshot returns one state for each element of indexes. It has the streams
// that selection lists for the range, or all of them if there is no list.
func (s snapshotSource) snapshot(ctx context.Context, indexes []uint32, selection map[uint32][]series.StreamID) ([]tree.RangeState, func(), error) {
	inc, err := s.getIncarnation()
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	ranges, err := inc.waitForReplay(ctx, indexes)
	if err != nil {
		return nil, nil, err
	}
	// The barrier follows the replay, so it proves that no successor had
	// acknowledged a write or freed a segment before the replay ended.
	if err := inc.writer.ConfirmOpen(ctx); err != nil {
		return nil, nil, err
	}
	snapshots := make(map[uint32]tree.RangeState, len(ranges))
	hold := s.pins.NewHold(inc.journal.ID)
	for index, owned := range ranges {
		record, deltas := inc.buffers.Snapshot(owned.buffer, selection[index], func() *cluster.State { return hold.PinRange(index) })
		if !owned.isServed.Load() || record.Epoch != owned.Epoch {
			hold.Release()
			return nil, nil, errNotServed(index)
		}
		snapshots[index] = tree.RangeState{Root: record.Root, Deltas: deltas}
	}
	states := make([]tree.RangeState, len(indexes))
	for position, index := range indexes {
		states[position] = snapshots[index]
	}
	return states, hold.Release, nil
}

func errNotServed(index uint32) error {
	return series.Errorf(series.CodeNotOwner, "the node does not serve range %d", index)
}

// waitForReplay returns the served ranges once they have no pending slice.
func (inc *incarnation) waitForReplay(ctx context.Context, indexes []uint32) (map[uint32]*ownedRange, error) {
	ranges := make(map[uint32]*ownedRange, len(indexes))
	revision := inc.Config.Snapshot().Revision
	inc.waitForRanges(ctx, func() bool {
		for _, index := range indexes {
			ranges[index] = inc.ranges[index]
		}
		return inc.revision >= revision
	})
	for index, owned := range ranges {
		if owned == nil {
			return nil, errNotServed(index)
		}
	}
	_, err := inc.Config.WaitUntil(ctx, func(state *cluster.State) bool {
		isReplayed := true
		for index, owned := range ranges {
			if state.Ranges[index].IsReplaying(owned.Epoch) {
				inc.replay.prioritize(index)
				isReplayed = false
			}
		}
		return isReplayed
	})
	if err != nil {
		return nil, series.Errorf(series.CodeUnavailable, "node %s is still replaying the journal of a failed node: %v", inc.config.Name, err)
	}
	return ranges, nil
}
