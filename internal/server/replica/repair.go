package replica

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	repairInterval = 100 * time.Millisecond
	// A peer gets quickRepairTimeout for each response, and repairIdleTimeout if no other one has the records.
	quickRepairTimeout = 200 * time.Millisecond
	repairIdleTimeout  = 2 * time.Second
	repairBatchBytes   = 1 << 20
)

// IsCaughtUp reports whether the replica is ready, and its disk accounts for every committed record.
func (r *Replica) IsCaughtUp() bool { return task.TryReceive(r.ready) && r.store.IsCaughtUp() }

// repair copies the missing records of every journal from the peers.
func (r *Replica) repair(ctx context.Context) {
	state := r.configStore.Snapshot()
	for _, peer := range r.repairFromQuickPeers(ctx, state) {
		if err := r.fetchMissing(ctx, state, peer, r.store.ListRepairs(), repairIdleTimeout); err != nil {
			slog.Debug("repair failed", "peer", peer.ID, "error", err)
		}
	}
	if state.Replicas[r.config.ID].IsExcluded {
		r.endExclusion(ctx)
	}
	if state.Replicas[r.config.ID].Rebuilding && r.store.IsCaughtUp() {
		if err := r.recordRebuild(state); err != nil {
			r.logFailure("record the end of the rebuild", store.WrapWriteError(err))
			return
		}
		ctx, cancel := r.scheduler.WithTimeout(ctx, repairIdleTimeout)
		defer cancel()
		if _, err := r.configStore.Update(ctx, cluster.FinishRebuild(r.config.ID, r.diskID)); err == nil {
			slog.Info("rebuilt the disk from the peers")
		}
	}
}

// endExclusion makes the replica a voter of new journals again, once it has the records of the sealed ones.
func (r *Replica) endExclusion(ctx context.Context) {
	if len(r.store.ListRepairs()) > 0 {
		return
	}
	ctx, cancel := r.scheduler.WithTimeout(ctx, repairIdleTimeout)
	defer cancel()
	if _, err := r.configStore.Update(ctx, cluster.SetExcluded(false, r.config.ID)); err == nil {
		slog.Info("caught up after a promotion, and votes in new journals again")
	}
}

// recordRebuild lets a restore count the disk as complete, even if no checkpoint has the end of its rebuild.
func (r *Replica) recordRebuild(state *cluster.State) error {
	return diskid.WriteRebuilt(r.directory, r.config.ID, r.diskID, state)
}

// repairFromQuickPeers uses the peers in the order in which they answer, until no record is missing.
// If records remain missing, it returns the peers that failed or were too slow.
func (r *Replica) repairFromQuickPeers(ctx context.Context, state *cluster.State) (failedPeers []*cluster.Replica) {
	isRepairing := len(r.store.ListRepairs()) > 0
	if r.detector.setRepairing(isRepairing); !isRepairing {
		return nil
	}
	peers := r.listPeers(state)
	groups := group.Client{Scheduler: r.scheduler, Network: r.network}
	probes := task.StartCalls(r.scheduler, len(peers), func(index int) error {
		ctx, cancel := r.scheduler.WithTimeout(ctx, quickRepairTimeout)
		defer cancel()
		_, err := groups.GetStatus(ctx, state, peers[index].ID)
		return err
	})
	for range peers {
		index, err := probes.Next()
		if err == nil {
			err = r.fetchMissing(ctx, state, peers[index], r.store.ListRepairs(), quickRepairTimeout)
		}
		if err != nil {
			failedPeers = append(failedPeers, peers[index])
		}
		if len(r.store.ListRepairs()) == 0 {
			return nil
		}
	}
	return failedPeers
}

func (r *Replica) listPeers(state *cluster.State) []*cluster.Replica {
	return slices.DeleteFunc(state.ListMembers(r.config.ID.Group), func(member *cluster.Replica) bool { return member.ID == r.config.ID })
}

func (r *Replica) fetchMissing(
	ctx context.Context, state *cluster.State, peer *cluster.Replica, requests []*pb.FetchRequest, idleTimeout time.Duration,
) error {
	for _, request := range requests {
		request.Target = protocol.MakeTarget(state, peer.ID)
		if err := r.fetch(ctx, peer, request, idleTimeout); err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) fetch(
	ctx context.Context, peer *cluster.Replica, request *pb.FetchRequest, idleTimeout time.Duration,
) error {
	request.AcceptsParts = true
	repair := r.store.BeginRepair(cluster.JournalID(request.Journal))
	defer func() { r.logFailure("end a repair", repair.Close()) }()
	var entries []*pb.ReplicationEntry
	var size int
	applyFacts := func() error {
		batch := entries
		entries, size = nil, 0
		return r.checkDisk(repair.ApplyEntries(batch))
	}
	source := r.network.Replica(peer.Address)
	err := transport.ReceiveWhileActive(ctx, r.scheduler, idleTimeout, source.Fetch, request, func(entry *pb.ReplicationEntry) error {
		if entries, size = append(entries, entry), size+entry.SizeVT(); size >= repairBatchBytes {
			return applyFacts()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return applyFacts()
}
