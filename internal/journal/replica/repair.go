package replica

import (
	"context"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/task"
	"github.com/phasordb/phasordb/internal/transport"
)

const (
	repairInterval    = 100 * time.Millisecond
	repairIdleTimeout = 2 * time.Second
	repairBatchBytes  = 1 << 20
)

// IsCaughtUp reports whether the replica is ready, and its disk accounts for every committed record.
func (r *Replica) IsCaughtUp() bool { return task.TryReceive(r.ready) && r.store.IsCaughtUp() }

// repair copies the missing records of every journal from the peers.
func (r *Replica) repair(ctx context.Context) {
	state := r.configStore.Snapshot()
	for _, peer := range state.ListMembers(r.config.ID.Group) {
		if peer.ID == r.config.ID {
			continue
		}
		for _, request := range r.store.ListRepairs() {
			request.Target = protocol.MakeTarget(state, peer.ID)
			if err := r.fetch(ctx, peer, request); err != nil {
				slog.Debug("repair failed", "peer", peer.ID, "error", err)
				break
			}
		}
	}
	if state.Replicas[r.config.ID].Rebuilding && r.store.IsCaughtUp() {
		ctx, cancel := r.scheduler.WithTimeout(ctx, repairIdleTimeout)
		defer cancel()
		if _, err := r.configStore.Update(ctx, cluster.FinishRebuild(r.config.ID, r.diskID)); err == nil {
			slog.Info("rebuilt the disk from the peers")
		}
	}
}

func (r *Replica) fetch(ctx context.Context, peer *cluster.Replica, request *pb.FetchRequest) error {
	request.AcceptsParts = true
	defer func() { r.logFailure("end a repair", r.store.EndRepair()) }()
	var facts []*pb.JournalFact
	var size int
	applyFacts := func() error {
		batch := facts
		facts, size = nil, 0
		return r.checkDisk(r.store.ApplyRepair(cluster.JournalID(request.Journal), batch))
	}
	source := r.network.Replica(peer.Address)
	err := transport.ReceiveWhileActive(ctx, r.scheduler, repairIdleTimeout, source.Fetch, request, func(fact *pb.JournalFact) error {
		if facts, size = append(facts, fact), size+fact.SizeVT(); size >= repairBatchBytes {
			return applyFacts()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return applyFacts()
}
