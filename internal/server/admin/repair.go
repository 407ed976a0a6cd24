package admin

import (
	"context"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/control/salvage"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	repairReplayTimeout      = time.Minute
	repairReplayPollInterval = 20 * time.Millisecond
)

// DropDamage implements peer.Node.
func (s *Service) DropDamage(ctx context.Context, request *pb.DropDamageRequest) (*pb.DropDamageResponse, error) {
	owner, err := s.getOwner()
	if err != nil {
		return nil, err
	}
	// All data looks damaged in an unmounted store.
	if err := storeidentity.RequireCheckpoint(ctx, s.objects); err != nil {
		return nil, err
	}
	unionContext, err := s.objects.WithAllStores(ctx)
	if err != nil {
		return nil, series.Errorf(series.CodeDataLoss, "nothing was given up: %w", err)
	}
	verified, err := s.verifyOwnRange(unionContext, owner, request.Range)
	if err != nil || len(verified.Damages) == 0 {
		return &pb.DropDamageResponse{}, err
	}
	if request.DamageDigest != 0 && request.DamageDigest != verified.ComputeDigest() {
		return nil, series.Errorf(series.CodeDataLoss, "the damage of range %d has changed since it was reported; verify it again", request.Range)
	}
	if err := owner.WaitUntilStoreConfirmed(ctx); err != nil {
		return nil, err
	}
	saved, err := salvage.SavePoints(unionContext, s.salvage, request.Range, verified)
	if err == nil {
		_, err = s.objects.WithAllStores(ctx) // A store that was unmounted meanwhile has hidden points.
	}
	if err != nil {
		return nil, err
	}
	if saved.Prefix != "" {
		slog.Warn("saved the points that a repair gives up", "range", request.Range, "prefix", saved.Prefix, "point_count", saved.PointCount)
	}
	if err := s.repairRange(ctx, owner, request.Range, verified); err != nil {
		return nil, err
	}
	s.maintenance.ApplyDeferred(ctx)
	return &pb.DropDamageResponse{SalvagePrefix: saved.Prefix, SalvagedPointCount: saved.PointCount}, nil
}

// repairRange drops deferred writes only from a root that has every earlier deletion, because it records in that root
// what their undo must omit. The first step removes all damage that keeps the range from being replayed and flushed.
func (s *Service) repairRange(ctx context.Context, owner Owner, index uint32, verified *tree.Verification) error {
	first, second := verified.SplitRepair()
	if err := owner.CommitRepair(index, first); err != nil || len(second.Damages) == 0 {
		return err
	}
	if err := s.flushRange(ctx, owner, index); err != nil {
		return series.AsError(err).WithPrefix("flush range %d before its deferred writes are dropped", index)
	}
	return owner.CommitRepair(index, second)
}

// flushRange returns once the root of the range index has all mutations that were acknowledged before the call.
func (s *Service) flushRange(ctx context.Context, owner Owner, index uint32) error {
	for startTime := s.scheduler.Now(); len(s.configStore.Snapshot().Ranges[index].Pending) > 0; {
		if s.scheduler.Since(startTime) > repairReplayTimeout {
			return series.Errorf(series.CodeUnavailable, "its replay has not finished after %v", repairReplayTimeout)
		}
		if !s.scheduler.Sleep(ctx, repairReplayPollInterval) {
			return ctx.Err()
		}
	}
	return owner.FlushRanges(ctx, []uint32{index})
}

// verifyOwnRange reads all of a range, so it must not delay flushes.
func (s *Service) verifyOwnRange(ctx context.Context, owner Owner, index uint32) (*tree.Verification, error) {
	if ranges := s.configStore.Snapshot().Ranges; int(index) >= len(ranges) || ranges[index].Owner != owner.GetJournal().ID {
		return nil, writebuffer.NewNotServedError(index)
	}
	hold := s.pins.NewHold(owner.GetJournal().ID)
	defer hold.Release()
	result := new(tree.Verification)
	return result, s.trees.VerifyRange(ctx, index, hold.PinRange(index).Ranges[index].Root, result)
}
