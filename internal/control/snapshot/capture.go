package snapshot

import (
	"context"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// capture collects the roots of a new snapshot from the owners of their ranges.
type capture struct {
	id            series.SnapshotID
	selection     series.SnapshotSelection
	keepsUndoLogs bool
	// allowsMissingStreams says that a listed stream need not exist.
	allowsMissingStreams bool

	resultMutex sync.Mutex
	roots       Roots
	cost        series.SnapshotCost
	// lacksCost is set if an owner has not reported its part of cost, which then stays zero.
	lacksCost bool
}

// listRanges returns, in ascending order, the ranges that can have a selected stream.
func (c *capture) listRanges() (indexes []uint32) {
	for _, id := range c.selection.Streams {
		indexes = append(indexes, series.RangeOf(id, len(c.roots)))
	}
	if len(c.selection.Streams) == 0 {
		for index := range c.roots {
			indexes = append(indexes, uint32(index))
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (c *capture) captureRanges(ctx context.Context, owner peer.Node, indexes []uint32) error {
	response, err := owner.CaptureRanges(ctx, c.makeRequest(indexes))
	if err != nil {
		return err
	}
	if len(response.Roots) != len(indexes) {
		return series.Errorf(series.CodeDataLoss, "response has %d roots for %d ranges", len(response.Roots), len(indexes))
	}
	c.resultMutex.Lock()
	defer c.resultMutex.Unlock()
	for position, index := range indexes {
		c.roots[index] = response.Roots[position]
	}
	c.cost.Add(response.Cost.ToSeries())
	c.lacksCost = c.lacksCost || response.Cost == nil
	if c.lacksCost {
		c.cost = series.SnapshotCost{}
	}
	return nil
}

// makeRequest takes ascending indexes.
func (c *capture) makeRequest(indexes []uint32) *pb.CaptureRangesRequest {
	request := &pb.CaptureRangesRequest{Snapshot: uint64(c.id), Ranges: indexes, KeepsUndoLogs: c.keepsUndoLogs}
	if selection := c.selection; selection.IsPartial() {
		selection.Streams = slices.DeleteFunc(slices.Clone(selection.Streams), func(id series.StreamID) bool {
			_, isIncluded := slices.BinarySearch(indexes, series.RangeOf(id, len(c.roots)))
			return !isIncluded
		})
		request.Selection = pb.NewSnapshotSelection(selection)
	}
	return request
}

// checkStreamCount rejects a selection that names no existing stream, or lists a missing one.
func (c *capture) checkStreamCount() error {
	isListed := map[series.StreamID]bool{}
	for _, id := range c.selection.Streams {
		isListed[id] = true
	}
	if missingCount := len(isListed) - int(c.cost.StreamCount); missingCount > 0 && !c.allowsMissingStreams {
		return series.Errorf(series.CodeNotFound, "%d of the %d listed streams do not exist", missingCount, len(isListed))
	}
	if c.selection.IsPartial() && c.cost.StreamCount == 0 {
		return series.Errorf(series.CodeNotFound, "no stream matches the selection")
	}
	return nil
}
