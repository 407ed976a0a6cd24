package node

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// snapshotTimeout bounds the wait for replay and for the read barrier. The client retries.
const snapshotTimeout = 10 * time.Second

// SnapshotStreams implements query.Source.
func (n *Node) SnapshotStreams(ctx context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
	rangeCount := len(n.configStore.Snapshot().Ranges)
	selection := map[uint32][]series.StreamID{}
	indexes := make([]uint32, len(ids))
	for position, id := range ids {
		indexes[position] = series.RangeOf(id, rangeCount)
		selection[indexes[position]] = append(selection[indexes[position]], id)
	}
	return n.takeSnapshot(ctx, indexes, selection)
}

// SnapshotRanges implements query.Source.
func (n *Node) SnapshotRanges(ctx context.Context, indexes []uint32) ([]tree.RangeState, func(), error) {
	if rangeCount := len(n.configStore.Snapshot().Ranges); int(slices.Max(indexes)) >= rangeCount {
		return nil, nil, series.Errorf(series.CodeInvalid, "range %d does not exist: the cluster has %d ranges", slices.Max(indexes), rangeCount)
	}
	return n.takeSnapshot(ctx, indexes, nil)
}

// takeSnapshot returns one state for each element of indexes. It has the streams
// that selection lists for the range, or the identities of all if selection is nil.
func (n *Node) takeSnapshot(
	ctx context.Context, indexes []uint32, selection map[uint32][]series.StreamID,
) ([]tree.RangeState, func(), error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := n.scheduler.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	inc.sequencer.WaitForRevision(ctx, n.configStore.Snapshot().Revision)
	ranges, err := inc.sequencer.FindBuffers(indexes)
	if err != nil {
		return nil, nil, err
	}
	hold := n.pins.NewHold(inc.journal.ID)
	snapshots, err := inc.buffers.Read(writebuffer.Query{
		Ranges: ranges, Streams: selection, OmitsPoints: selection == nil, GetState: hold.PinRange,
		OpenPending: inc.openPendingSlices,
		ConfirmOpen: func() error { return inc.writer.ConfirmOpen(ctx) },
	})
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

func (inc *incarnation) waitForReplay(ctx context.Context, listReplaying func(*cluster.State) []uint32) error {
	_, err := inc.configStore.WaitUntil(ctx, func(state *cluster.State) bool {
		replaying := listReplaying(state)
		for _, index := range replaying {
			inc.replayer.Prioritize(index)
		}
		return len(replaying) == 0
	})
	if err != nil {
		return series.Errorf(series.CodeUnavailable,
			"node %s is still replaying the journal of a failed node: %v", inc.journal.Node, err)
	}
	return nil
}
