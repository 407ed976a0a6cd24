package node

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const maxPlannedUndos = 64

// UndoDeletions implements peer.Node.
func (n *Node) UndoDeletions(ctx context.Context, request *pb.UndoDeletionsRequest) (*pb.UndoDeletionsResponse, error) {
	byRange := n.groupDeletions(request.Deletions)
	err := n.snapshots.CallOwners(ctx, slices.Sorted(maps.Keys(byRange)), func(ctx context.Context, owner peer.Node, indexes []uint32) error {
		owned := new(pb.UndoDeletionsRequest)
		for _, index := range indexes {
			owned.Deletions = append(owned.Deletions, byRange[index]...)
		}
		_, err := owner.UndoOwnDeletions(ctx, owned)
		return err
	})
	if err != nil {
		return nil, err
	}
	slog.Info("undid deletions", "count", len(request.Deletions))
	// No journal has the restored points, so a restore of the config store needs their roots.
	state, err := n.configStore.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.UndoDeletionsResponse{}, n.saveCheckpoint(ctx, state)
}

func (n *Node) groupDeletions(deletions []*pb.Deletion) map[uint32][]*pb.Deletion {
	byRange, rangeCount := map[uint32][]*pb.Deletion{}, len(n.configStore.Snapshot().Ranges)
	for _, deletion := range deletions {
		index := series.RangeOf(deletion.Stream.ToSeries().ID, rangeCount)
		byRange[index] = append(byRange[index], deletion)
	}
	return byRange
}

// UndoOwnDeletions implements peer.Node.
func (n *Node) UndoOwnDeletions(ctx context.Context, request *pb.UndoDeletionsRequest) (*pb.UndoDeletionsResponse, error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, err
	}
	// Two concurrent undos of one stream would each leave out the interval of the other.
	n.undoMutex.Lock()
	defer n.undoMutex.Unlock()
	hold := n.pins.NewHold(inc.journal.ID)
	defer hold.Release()
	undos, err := n.planUndos(ctx, inc, request.Deletions, hold.PinRange)
	for err == nil && len(undos) > 0 {
		if err = ctx.Err(); err == nil {
			undos, err = inc.flusher.CommitUndoStep(inc.ctx, undos, inc.changeLog.Suspend)
		}
	}
	return &pb.UndoDeletionsResponse{}, err
}

// planUndos first flushes the deletions, which gives each of them a record in the undo log of its range.
func (n *Node) planUndos(ctx context.Context, inc *incarnation, deletions []*pb.Deletion, pinRange func(uint32) *cluster.State,
) ([]flush.RangeUndo, error) {
	byRange := n.groupDeletions(deletions)
	records, err := inc.flushRanges(ctx, slices.Sorted(maps.Keys(byRange)), pinRange)
	if err != nil {
		return nil, err
	}
	undos := make([]flush.RangeUndo, len(records))
	err = n.scheduler.ForEach(ctx, len(records), maxPlannedUndos, func(ctx context.Context, position int) (err error) {
		record, requested := records[position], tree.DeletionSet{}
		for _, message := range byRange[record.Index] {
			deletion := message.ToSeries()
			requested[tree.DeletionKey{Stream: deletion.Stream.ID, ID: deletion.ID}] = true
		}
		undos[position].RangeEpoch = cluster.RangeEpoch{Range: record.Index, Epoch: record.Epoch}
		undos[position].Undo, err = n.trees.PlanUndo(ctx, record.Root, requested)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(undos, flush.RangeUndo.IsFinished), nil
}

// SetUndoPeriod implements peer.Node.
func (n *Node) SetUndoPeriod(ctx context.Context, request *pb.SetUndoPeriodRequest) (*pb.SetUndoPeriodResponse, error) {
	period := time.Duration(request.Period)
	if period != 0 && period < time.Second {
		return nil, series.Errorf(series.CodeInvalid, "the undo period is %v, expected 0 or at least 1s", period)
	}
	return &pb.SetUndoPeriodResponse{}, n.changeSetting(ctx, request.Ticket, "undo period", period, cluster.SetUndoPeriod(period))
}
