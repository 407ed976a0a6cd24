package admin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// GetSnapshotService returns the node's access to the named snapshots.
func (s *Service) GetSnapshotService() *snapshot.Service { return s.snapshots }

// CaptureRanges implements peer.Node.
func (s *Service) CaptureRanges(ctx context.Context, request *pb.CaptureRangesRequest) (*pb.CaptureRangesResponse, error) {
	owner, err := s.getOwner()
	if err != nil {
		return nil, err
	}
	hold := s.pins.NewHold(owner.GetJournal().ID)
	defer hold.Release()
	records, err := s.flushRanges(ctx, owner, request.Ranges, hold.PinRange)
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
		return &pb.CaptureRangesResponse{Roots: roots, Cost: s.countContent(ctx, roots)}, nil
	}
	selection, err := makeCopySelection(request.Selection)
	if err != nil {
		return nil, err
	}
	if err := owner.WaitUntilStoreConfirmed(ctx); err != nil {
		return nil, err
	}
	objectPrefix := fmt.Sprintf("%s%016x", snapshot.FormatPrefix(series.SnapshotID(request.Snapshot)), s.scheduler.Random().Uint64())
	ctx, uploads := storeset.WithUploadBatch(ctx)
	copies, cost, err := s.trees.Copy(ctx, objectPrefix, roots, selection)
	if err == nil {
		err = uploads.Confirm(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &pb.CaptureRangesResponse{Roots: copies, Cost: pb.NewSnapshotCost(cost)}, nil
}

// countContent returns nil if it cannot count. The snapshot is still valid, and each list then counts instead.
func (s *Service) countContent(ctx context.Context, roots [][]byte) *pb.SnapshotCost {
	content, err := s.trees.CountContent(ctx, roots)
	if err != nil {
		slog.Warn("cannot count the streams and points of a new snapshot", "error", err)
		return nil
	}
	return pb.NewSnapshotCost(content)
}

// flushRanges is ReadFlushedRanges, but fails unless the trees hold all mutations.
func (s *Service) flushRanges(ctx context.Context, owner Owner, indexes []uint32, pinRange func(uint32) *cluster.State,
) ([]*cluster.Range, error) {
	ranges := s.configStore.Snapshot().Ranges
	if slices.ContainsFunc(indexes, func(index uint32) bool {
		return int(index) < len(ranges) && tree.RequireApplied(ranges[index].Root) != nil
	}) {
		_ = owner.ApplyDeferred() // An object may have been restored. Damage that remains is reported below.
	}
	records, err := owner.ReadFlushedRanges(ctx, indexes, pinRange)
	for position := 0; position < len(records) && err == nil; position++ {
		err = tree.RequireApplied(records[position].Root)
	}
	return records, err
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
func (s *Service) waitUntilWritable(ctx context.Context) (cluster.JournalID, error) {
	owner, err := s.getOwner()
	if err != nil {
		return 0, err
	}
	return owner.GetJournal().ID, owner.WaitUntilStoreConfirmed(ctx)
}
