package node

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// SnapshotStreams implements query.Source.
func (n *Node) SnapshotStreams(ctx context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
	rangeCount := len(n.configStore.Snapshot().Ranges)
	selection := map[uint32][]series.StreamID{}
	indexes := make([]uint32, len(ids))
	for position, id := range ids {
		indexes[position] = series.RangeOf(id, rangeCount)
		selection[indexes[position]] = append(selection[indexes[position]], id)
	}
	return n.openViews(ctx, indexes, selection)
}

const maxConcurrentDescriptions = 32

// describeStreams is an ingest.DescribeFunc.
func (n *Node) describeStreams(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	states, release, err := n.SnapshotStreams(ctx, ids)
	if err != nil {
		return nil, err
	}
	defer release()
	streams := make([]*series.Stream, len(ids))
	return streams, n.scheduler.ForEach(ctx, len(ids), maxConcurrentDescriptions, func(ctx context.Context, index int) (err error) {
		streams[index], err = n.describeStream(ctx, states[index], ids[index])
		return err
	})
}

// describeStream returns nil if the stream does not exist.
func (n *Node) describeStream(ctx context.Context, state tree.RangeState, id series.StreamID) (*series.Stream, error) {
	var stream series.Stream
	reader, err := n.trees.OpenStream(ctx, state, id)
	if err == nil {
		stream, err = reader.Stream(ctx)
	}
	if series.HasCode(err, series.CodeNotFound) {
		return nil, nil
	}
	return &stream, err
}

// SnapshotRanges implements query.Source.
func (n *Node) SnapshotRanges(ctx context.Context, indexes []uint32) ([]tree.RangeState, func(), error) {
	if rangeCount := len(n.configStore.Snapshot().Ranges); int(slices.Max(indexes)) >= rangeCount {
		return nil, nil, series.Errorf(series.CodeInvalid, "range %d does not exist: the cluster has %d ranges", slices.Max(indexes), rangeCount)
	}
	return n.openViews(ctx, indexes, nil)
}

func (n *Node) openViews(
	ctx context.Context, indexes []uint32, selection map[uint32][]series.StreamID,
) ([]tree.RangeState, func(), error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, nil, err
	}
	return inc.views.Open(ctx, indexes, selection)
}
