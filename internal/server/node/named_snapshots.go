package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// GetSnapshotService returns the node's access to the named snapshots.
func (n *Node) GetSnapshotService() *snapshot.Service { return n.snapshots }

// CaptureRanges implements peer.Node.
func (n *Node) CaptureRanges(ctx context.Context, request *pb.CaptureRangesRequest) (*pb.CaptureRangesResponse, error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, err
	}
	hold := n.pins.NewHold(inc.journal.ID)
	defer hold.Release()
	records, err := inc.flushRanges(ctx, request.Ranges, hold.PinRange)
	if err != nil {
		return nil, err
	}
	roots := make([][]byte, len(records))
	for position, record := range records {
		if request.KeepsUndoLogs {
			roots[position] = record.Root
		} else if roots[position], err = tree.RemoveUndoLog(record.Root); err != nil {
			return nil, err
		}
	}
	if request.Selection == nil {
		return &pb.CaptureRangesResponse{Roots: roots, Cost: n.countContent(ctx, roots)}, nil
	}
	selection, err := makeCopySelection(request.Selection)
	if err != nil {
		return nil, err
	}
	if err := inc.storeGate.WaitUntilConfirmed(ctx); err != nil {
		return nil, err
	}
	objectPrefix := fmt.Sprintf("%s%016x", snapshot.FormatPrefix(series.SnapshotID(request.Snapshot)), n.scheduler.Random().Uint64())
	copies, cost, err := n.trees.Copy(ctx, objectPrefix, roots, selection)
	if err != nil {
		return nil, err
	}
	return &pb.CaptureRangesResponse{Roots: copies, Cost: pb.NewSnapshotCost(cost)}, nil
}

// countContent returns nil if it cannot count. The snapshot is still valid, and each list then counts instead.
func (n *Node) countContent(ctx context.Context, roots [][]byte) *pb.SnapshotCost {
	content, err := n.trees.CountContent(ctx, roots)
	if err != nil {
		slog.Warn("cannot count the streams and points of a new snapshot", "error", err)
		return nil
	}
	return pb.NewSnapshotCost(content)
}

// flushRanges is readFlushedRanges, but fails unless the trees hold all mutations.
func (inc *incarnation) flushRanges(ctx context.Context, indexes []uint32, pinRange func(uint32) *cluster.State,
) ([]*cluster.Range, error) {
	ranges := inc.configStore.Snapshot().Ranges
	if slices.ContainsFunc(indexes, func(index uint32) bool {
		return int(index) < len(ranges) && tree.RequireApplied(ranges[index].Root) != nil
	}) {
		_ = inc.flusher.ApplyDeferred(inc.ctx) // An object may have been restored. Damage that remains is reported below.
	}
	records, err := inc.readFlushedRanges(ctx, indexes, pinRange)
	for position := 0; position < len(records) && err == nil; position++ {
		err = tree.RequireApplied(records[position].Root)
	}
	return records, err
}

// readFlushedRanges is readview.Source.ReadFlushed. It ignores the failed flush of another range.
func (inc *incarnation) readFlushedRanges(ctx context.Context, indexes []uint32, pinRange func(uint32) *cluster.State,
) ([]*cluster.Range, error) {
	return inc.views.ReadFlushed(ctx, indexes, pinRange, func() error {
		err := inc.flusher.Flush(inc.ctx)
		if skipped, isPartial := errors.AsType[tree.SkippedRangesError](err); isPartial {
			err = nil
			for _, index := range indexes {
				err = cmp.Or(err, skipped[index])
			}
		}
		return err
	})
}

func makeCopySelection(message *pb.SnapshotSelection) (tree.CopySelection, error) {
	selection, err := message.ToSeries()
	resolved := tree.CopySelection{Accepts: selection.Filter.Matches, Interval: selection.GetInterval()}
	if err != nil || len(selection.Streams) == 0 {
		return resolved, err
	}
	isListed := map[series.StreamID]bool{}
	for _, id := range selection.Streams {
		isListed[id] = true
	}
	resolved.Accepts = func(stream series.Stream) bool { return isListed[stream.ID] }
	return resolved, nil
}

// waitUntilWritable implements snapshot.Dependencies.WaitUntilWritable.
func (n *Node) waitUntilWritable(ctx context.Context) (cluster.JournalID, error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return 0, err
	}
	return inc.journal.ID, inc.storeGate.WaitUntilConfirmed(ctx)
}

// reclaimSnapshots runs beside the garbage collector of journal, until ctx ends.
func (n *Node) reclaimSnapshots(ctx context.Context, journal cluster.JournalID, interval time.Duration,
	readSavedState func(context.Context) (*cluster.State, error),
) {
	trees := n.newTreeStore(n.objects, 0)
	hintDifferences := func(ctx context.Context, roots, bases [][]byte) error {
		objectPrefix, settle := n.pins.BeginFlush(journal)
		settle() // It stores no root, and a long comparison must not delay the collection of later flushes.
		return trees.HintDifferences(ctx, objectPrefix, roots, bases)
	}
	reclaimer := snapshot.Reclaimer{
		Dependencies: n.snapshots.Dependencies, ReadSavedState: readSavedState, HintDifferences: hintDifferences,
	}
	reclaimer.Run(ctx, interval)
}
