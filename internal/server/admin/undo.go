package admin

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const maxPlannedUndos = 64

// UndoDeletions implements peer.Node.
func (s *Service) UndoDeletions(ctx context.Context, request *pb.UndoDeletionsRequest) (*pb.UndoDeletionsResponse, error) {
	byRange := s.groupDeletions(request.Deletions)
	err := s.snapshots.CallOwners(ctx, slices.Sorted(maps.Keys(byRange)), func(ctx context.Context, node peer.Node, indexes []uint32) error {
		owned := new(pb.UndoDeletionsRequest)
		for _, index := range indexes {
			owned.Deletions = append(owned.Deletions, byRange[index]...)
		}
		_, err := node.UndoOwnDeletions(ctx, owned)
		return err
	})
	if err != nil {
		return nil, err
	}
	slog.Info("undid deletions", "count", len(request.Deletions))
	return &pb.UndoDeletionsResponse{}, s.saveCommittedSteps(ctx)
}

// saveCommittedSteps stores a checkpoint. No journal has the points of a step, so a restore of the config store needs its root.
func (s *Service) saveCommittedSteps(ctx context.Context) error {
	state, err := s.configStore.ReadState(ctx)
	if err != nil {
		return err
	}
	return s.saveCheckpoint(ctx, state)
}

func (s *Service) groupDeletions(deletions []*pb.Deletion) map[uint32][]*pb.Deletion {
	byRange, rangeCount := map[uint32][]*pb.Deletion{}, len(s.configStore.Snapshot().Ranges)
	for _, deletion := range deletions {
		index := series.RangeOf(deletion.Stream.ToSeries().ID, rangeCount)
		byRange[index] = append(byRange[index], deletion)
	}
	return byRange
}

// UndoOwnDeletions implements peer.Node.
func (s *Service) UndoOwnDeletions(ctx context.Context, request *pb.UndoDeletionsRequest) (*pb.UndoDeletionsResponse, error) {
	owner, err := s.getOwner()
	if err != nil {
		return nil, err
	}
	// Two concurrent undos of one stream would each leave out the interval of the other.
	s.maintenance.UndoMutex.Lock()
	defer s.maintenance.UndoMutex.Unlock()
	hold := s.pins.NewHold(owner.GetJournal().ID)
	defer hold.Release()
	if len(request.ExpiredRanges) > 0 {
		return &pb.UndoDeletionsResponse{}, s.expireAllDeletions(ctx, owner, request, hold.PinRange)
	}
	undos, restored, err := s.planUndos(ctx, owner, request.Deletions, hold.PinRange)
	if err != nil {
		return nil, err
	}
	if err := checkRestoredNames(s.configStore.Snapshot(), restored); err != nil {
		return nil, err
	}
	releaseNames, err := owner.HoldRestoredNames(ctx, restored)
	defer releaseNames()
	if err != nil {
		return nil, err
	}
	return &pb.UndoDeletionsResponse{}, s.commitAllSteps(ctx, owner, undos)
}

func (s *Service) commitAllSteps(ctx context.Context, owner Owner, undos []flush.RangeUndo) (err error) {
	for err == nil && len(undos) > 0 {
		if err = ctx.Err(); err == nil {
			undos, err = owner.CommitUndoStep(undos)
		}
	}
	return err
}

// checkRestoredNames refuses a stream of release 0.4.0 that its name would not find, until the finalization that adds that name to the record.
func checkRestoredNames(state *cluster.State, restored []series.Stream) error {
	record := state.GetFormerNames()
	for _, stream := range restored {
		if record.GetPhase() == formernames.Listed && !state.Permits(cluster.FormatVersion6) && formernames.IsFormer(stream) && !record.ContainsName(stream.Name) {
			return series.Errorf(series.CodeInvalid, "stream %q of release 0.4.0 can get its name back only at format version 6; repeat the undo after phasordb finalize", stream.Name)
		}
	}
	return nil
}

// planUndos first flushes the deletions, which gives each of them a record in the undo log of its range.
func (s *Service) planUndos(ctx context.Context, owner Owner, deletions []*pb.Deletion, pinRange func(uint32) *cluster.State,
) (_ []flush.RangeUndo, restored []series.Stream, _ error) {
	byRange := s.groupDeletions(deletions)
	records, err := s.flushRanges(ctx, owner, slices.Sorted(maps.Keys(byRange)), pinRange)
	if err != nil {
		return nil, nil, err
	}
	undos, restoredByRange := make([]flush.RangeUndo, len(records)), make([][]series.Stream, len(records))
	err = s.scheduler.ForEach(ctx, len(records), maxPlannedUndos, func(ctx context.Context, position int) (err error) {
		record, requested := records[position], tree.DeletionSet{}
		for _, message := range byRange[record.Index] {
			deletion := message.ToSeries()
			requested[tree.DeletionKey{Stream: deletion.Stream.ID, ID: deletion.ID}] = true
		}
		undos[position].RangeEpoch = cluster.RangeEpoch{Range: record.Index, Epoch: record.Epoch}
		if undos[position].Steps, err = s.trees.PlanUndo(ctx, record.Root, requested); err == nil {
			restoredByRange[position], err = s.trees.ListRestoredStreams(ctx, record.Root, requested)
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return slices.DeleteFunc(undos, flush.RangeUndo.IsFinished), slices.Concat(restoredByRange...), nil
}

// SetUndoPeriod implements peer.Node.
func (s *Service) SetUndoPeriod(ctx context.Context, request *pb.SetUndoPeriodRequest) (*pb.SetUndoPeriodResponse, error) {
	period := time.Duration(request.Period)
	if period != 0 && period < time.Second {
		return nil, series.Errorf(series.CodeInvalid, "the undo period is %v, expected 0 or at least 1s", period)
	}
	err := s.changeSetting(ctx, request.Ticket, "undo period", period, cluster.SetUndoPeriod(period))
	if err != nil || period != 0 {
		return &pb.SetUndoPeriodResponse{}, err
	}
	if err := s.makeDeletionsPermanent(ctx); err != nil {
		return nil, series.AsError(err).WithPrefix("the undo period is now 0, but not all deletions are permanent yet")
	}
	return &pb.SetUndoPeriodResponse{}, nil
}

// makeDeletionsPermanent returns once no range has a record of an earlier deletion, so that a later period revives none.
func (s *Service) makeDeletionsPermanent(ctx context.Context) error {
	state, err := s.configStore.ReadState(ctx)
	if err != nil {
		return err
	}
	return s.snapshots.CallOwners(ctx, listRangeIndexes(state), func(ctx context.Context, node peer.Node, owned []uint32) error {
		_, err := node.UndoOwnDeletions(ctx, &pb.UndoDeletionsRequest{ExpiredRanges: owned, SettingsRevision: state.Settings.Revision})
		return err
	})
}

// expireAllDeletions flushes the deletions of the node, and removes their records while the undo period is 0. It requires UndoMutex.
func (s *Service) expireAllDeletions(ctx context.Context, owner Owner, request *pb.UndoDeletionsRequest, pinRange func(uint32) *cluster.State) error {
	state, err := s.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return state.Settings.Revision >= request.SettingsRevision })
	if err != nil {
		return err
	}
	if period := state.GetUndoPeriod(); period != 0 {
		return series.Errorf(series.CodeInvalid, "another call has set the undo period to %v", period)
	}
	records, err := owner.ReadFlushedRanges(ctx, request.ExpiredRanges, pinRange)
	if err != nil {
		return err
	}
	work, err := s.maintenance.PlanUndoExpiry(ctx, owner.GetJournal().ID, state.Settings, math.MaxInt64)
	if err != nil {
		return err
	}
	if err := owner.MaintainTrees(work); err != nil {
		return err
	}
	for _, index := range request.ExpiredRanges {
		if s.configStore.Snapshot().Ranges[index].Epoch != state.Ranges[index].Epoch { // The commit may have left it out.
			return writebuffer.NewNotServedError(index)
		}
	}
	for position := 0; position < len(records) && err == nil; position++ {
		err = s.trees.RequireAppliedDeletions(ctx, records[position].Root)
	}
	return err
}
