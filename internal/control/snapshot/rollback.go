package snapshot

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// transferTimeout bounds the wait for a handoff to appear in the mirror.
const transferTimeout = time.Second

// makeRollbackDetectable lets every later checkpoint contradict a config store that lacks the present snapshots.
// Without the version vector, a lost creation looks like a deletion. No epoch ever decreases, so it raises that of range 0.
func (s *Service) makeRollbackDetectable(ctx context.Context) error {
	state := s.ConfigStore.Snapshot()
	if state.Permits(cluster.FormatVersion3) {
		return nil
	}
	before := state.Ranges[0]
	hasLaterEpoch := func(state *cluster.State) bool { return state.Ranges[0].Epoch > before.Epoch }
	return s.CallOwners(ctx, []uint32{0}, func(ctx context.Context, owner peer.Node, _ []uint32) error {
		if hasLaterEpoch(s.ConfigStore.Snapshot()) {
			return nil
		}
		move := &pb.HandOffRequest_Move{Epoch: before.Epoch, Target: uint64(before.Owner)}
		if _, err := owner.HandOff(ctx, &pb.HandOffRequest{Source: move.Target, Moves: []*pb.HandOffRequest_Move{move}}); err != nil {
			return err
		}
		ctx, cancel := s.Scheduler.WithTimeout(ctx, transferTimeout)
		defer cancel()
		if _, err := s.ConfigStore.WaitUntil(ctx, hasLaterEpoch); err != nil {
			return series.Errorf(series.CodeUnavailable, "range 0 still has epoch %d after its handoff", before.Epoch)
		}
		return nil
	})
}
