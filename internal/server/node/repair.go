package node

import (
	"context"
	"errors"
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
func (n *Node) DropDamage(ctx context.Context, request *pb.DropDamageRequest) (*pb.DropDamageResponse, error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, err
	}
	// All data looks damaged in an unmounted store.
	if err := storeidentity.RequireCheckpoint(ctx, n.objects); err != nil {
		return nil, err
	}
	verified, err := n.verifyOwnRange(ctx, inc, request.Range)
	if err != nil || len(verified.Damages) == 0 {
		return &pb.DropDamageResponse{}, err
	}
	if request.DamageDigest != 0 && request.DamageDigest != verified.ComputeDigest() {
		return nil, series.Errorf(series.CodeDataLoss, "the damage of range %d has changed since it was reported; verify it again", request.Range)
	}
	if err := inc.storeGate.WaitUntilConfirmed(ctx); err != nil {
		return nil, err
	}
	saved, err := salvage.SavePoints(ctx, n.salvage, request.Range, verified)
	if err != nil {
		return nil, err
	}
	if saved.Prefix != "" {
		slog.Warn("saved the points that a repair gives up", "range", request.Range, "prefix", saved.Prefix, "point_count", saved.PointCount)
	}
	if err := inc.repairRange(ctx, request.Range, verified); err != nil {
		return nil, err
	}
	n.applyDeferred(ctx)
	return &pb.DropDamageResponse{SalvagePrefix: saved.Prefix, SalvagedPointCount: saved.PointCount}, nil
}

// repairRange drops deferred writes only from a root that has every earlier deletion, because it records in that root
// what their undo must omit. The first step removes all damage that keeps the range from being replayed and flushed.
func (inc *incarnation) repairRange(ctx context.Context, index uint32, verified *tree.Verification) error {
	first, second := verified.SplitRepair()
	if err := inc.commitRepair(index, first); err != nil || len(second.Damages) == 0 {
		return err
	}
	if err := inc.flushRange(ctx, index); err != nil {
		return series.AsError(err).WithPrefix("flush range %d before its deferred writes are dropped", index)
	}
	return inc.commitRepair(index, second)
}

func (inc *incarnation) commitRepair(index uint32, step *tree.Verification) error {
	if len(step.Damages) == 0 {
		return nil
	}
	resume := inc.changeLog.Suspend(index)
	defer resume()
	return inc.flusher.DropDamage(inc.ctx, index, step)
}

// flushRange returns once the root of the range index has all mutations that were acknowledged before the call.
func (inc *incarnation) flushRange(ctx context.Context, index uint32) error {
	for startTime := inc.scheduler.Now(); len(inc.configStore.Snapshot().Ranges[index].Pending) > 0; {
		if inc.scheduler.Since(startTime) > repairReplayTimeout {
			return series.Errorf(series.CodeUnavailable, "its replay has not finished after %v", repairReplayTimeout)
		}
		if !inc.scheduler.Sleep(ctx, repairReplayPollInterval) {
			return ctx.Err()
		}
	}
	err := inc.flusher.Flush(inc.ctx)
	if skipped, isPartial := errors.AsType[tree.SkippedRangesError](err); isPartial {
		return skipped[index]
	}
	return err
}

// verifyOwnRange reads all of a range, so it must not delay flushes.
func (n *Node) verifyOwnRange(ctx context.Context, inc *incarnation, index uint32) (*tree.Verification, error) {
	if ranges := n.configStore.Snapshot().Ranges; int(index) >= len(ranges) || ranges[index].Owner != inc.journal.ID {
		return nil, writebuffer.NewNotServedError(index)
	}
	hold := n.pins.NewHold(inc.journal.ID)
	defer hold.Release()
	result := new(tree.Verification)
	return result, n.trees.VerifyRange(ctx, index, hold.PinRange(index).Ranges[index].Root, result)
}
