package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/server"
	"github.com/phasordb/phasordb/internal/transport"
)

const (
	reportTimeout = 5 * protocol.HeartbeatInterval
	rewatchDelay  = 50 * time.Millisecond
	// A decision to seal is dropped if the config store does not take it in this
	// time, because the node may have recovered.
	beginSealTimeout = 2 * time.Second
)

// detector begins the seal of each journal whose replicas do not hear its writer.
type detector struct {
	*server.Environment
	hasReport clock.Signal
	failures  protocol.FailureDetector

	mutex   sync.Mutex
	reports map[cluster.ReplicaID]*pb.WatchWritersResponse
}

func newDetector(env *server.Environment) *detector {
	return &detector{Environment: env, hasReport: clock.NewSignal(), reports: map[cluster.ReplicaID]*pb.WatchWritersResponse{}}
}

func (d *detector) run(ctx context.Context) {
	isWatched := map[cluster.ReplicaID]bool{}
	go d.Config.Follow(ctx, func(state *cluster.State) {
		for id := range state.Replicas {
			if !isWatched[id] {
				isWatched[id] = true
				go d.watchReplica(ctx, id)
			}
		}
	})
	for d.hasReport.Wait(ctx) {
		beginSeals(ctx, d.Environment, d.failures.FindFailed(time.Now(), d.judge()))
	}
}

func (d *detector) watchReplica(ctx context.Context, id cluster.ReplicaID) {
	setReport := func(report *pb.WatchWritersResponse) error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.reports[id] = report
		d.hasReport.Notify()
		return nil
	}
	for ok := true; ok; ok = clock.Sleep(ctx, rewatchDelay) {
		state, err := d.Config.WaitUntil(ctx, func(state *cluster.State) bool { return !state.IsGroupDrained(id.Group) })
		if err != nil {
			return
		}
		service := transport.NewClient(d.Dialer, state.Replicas[id].Address, pbconnect.NewJournalServiceClient)
		request := &pb.WatchWritersRequest{Target: protocol.MakeTarget(state, id)}
		_ = transport.ReceiveStream(ctx, reportTimeout, service.WatchWriters, request, setReport)
		_ = setReport(nil)
	}
}

// judge returns the verdict on the writer of each open journal.
func (d *detector) judge() map[cluster.JournalID]protocol.Verdict {
	state := d.Config.Snapshot()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return protocol.JudgeCluster(state, d.reports)
}

// beginSeals records the seals in the config store. After a failure, the caller decides again.
func beginSeals(ctx context.Context, env *server.Environment, reasons map[cluster.JournalID]string) {
	var ids []cluster.JournalID
	state := env.Config.Snapshot()
	for id, reason := range reasons {
		if !state.IsOpen(id) {
			continue
		}
		ids = append(ids, id)
		journal := state.Journals[id]
		if journal.Draining && !slices.ContainsFunc(state.Ranges, func(r *cluster.Range) bool { return r.Owner == id }) {
			slog.Info("sealing the journal of a node that left after a complete drain", "node", journal.Node, "journal", id)
		} else {
			slog.Warn("sealing a node's journal", "node", journal.Node, "journal", id, "reason", reason)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, beginSealTimeout)
	defer cancel()
	_, _ = env.Config.Update(ctx, cluster.BeginSeal(ids...))
}
