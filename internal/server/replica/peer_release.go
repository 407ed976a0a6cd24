package replica

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	peerReleaseInterval = 5 * time.Second
	// mirrorTimeout is the wait for the mirror to reach a peer's checkpoint, after which that is used instead.
	mirrorTimeout = 5 * time.Second
)

// applyPeerCheckpoints lets a replica that cannot reach the config store free its released segments.
func (r *Replica) applyPeerCheckpoints(ctx context.Context) {
	state := r.configStore.Snapshot()
	for _, peer := range r.listPeers(state) {
		if err := r.applyPeerCheckpoint(ctx, state, peer); err != nil {
			slog.Debug("cannot use the checkpoint of a peer", "peer", peer.ID, "error", err)
		}
	}
}

func (r *Replica) applyPeerCheckpoint(ctx context.Context, state *cluster.State, peer *cluster.Replica) error {
	request := &pb.FetchRequest{Target: protocol.MakeTarget(state, peer.ID),
		CheckpointAfterRevision: max(r.configStore.Snapshot().Revision, r.checkpoints.saved.Load().Revision)}
	var checkpoint *cluster.State
	err := transport.ReceiveWhileActive(ctx, r.scheduler, repairIdleTimeout, r.network.Replica(peer.Address).Fetch, request,
		func(entry *pb.ReplicationEntry) (err error) {
			checkpoint, err = configstore.DecodeCheckpoint(entry.Checkpoint)
			return err
		})
	if err != nil || checkpoint == nil {
		return err
	}
	waitContext, cancel := r.scheduler.WithTimeout(ctx, mirrorTimeout)
	defer cancel()
	_, err = r.configStore.WaitUntil(waitContext, func(state *cluster.State) bool { return state.Revision >= checkpoint.Revision })
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	if err := lineage.CheckDescent(checkpoint, r.configStore.Snapshot()); err != nil {
		return err
	}
	if err := r.checkClone(checkpoint); err != nil {
		return err
	}
	if err := r.checkpoints.saveFromPeer(checkpoint); err != nil {
		if !errors.Is(err, errOtherHistory) {
			r.logFailure("save a checkpoint", store.WrapWriteError(err))
		}
		return err
	}
	r.store.ApplyCheckpoint(checkpoint)
	return nil
}

// sendCheckpoint answers a request of applyPeerCheckpoint.
func (r *Replica) sendCheckpoint(afterRevision int64, send func(*pb.ReplicationEntry) error) error {
	if saved := r.checkpoints.saved.Load(); saved.Revision > afterRevision {
		return send(&pb.ReplicationEntry{Checkpoint: configstore.EncodeCheckpoint(saved)})
	}
	return nil
}

// fetchFreedSpans frees the incomplete segments that a peer has freed. Its requests transfer no file, so it may run beside repair.
func (r *Replica) fetchFreedSpans(ctx context.Context) {
	state := r.configStore.Snapshot()
	for _, peer := range r.listPeers(state) {
		if err := r.fetchMissing(ctx, state, peer, r.store.ListStaleJournals(r.scheduler.Now()), repairIdleTimeout); err != nil {
			slog.Debug("cannot fetch the freed spans of a peer", "peer", peer.ID, "error", err)
		}
	}
}
