package coordinator

import (
	"context"
	"log/slog"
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
	// An isolated writer has this long to reach a majority again.
	isolationTimeout = 2 * time.Second
	// A decision to seal is dropped if the config store does not take it in this
	// time, because the node may have recovered.
	beginSealTimeout = 2 * time.Second
)

// detector begins the seal of each journal whose replicas do not hear its writer.
type detector struct {
	*server.Environment
	hasReport     clock.Signal
	isolatedSince map[cluster.JournalID]time.Time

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
		beginSeals(ctx, d.Environment, d.findFailed(time.Now()))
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
		service := transport.NewClient(d.Dialer, d.Config.Snapshot().Replicas[id].Address, pbconnect.NewJournalServiceClient)
		_ = transport.ReceiveStream(ctx, reportTimeout, service.WatchWriters, &pb.WatchWritersRequest{}, setReport)
		_ = setReport(nil)
	}
}

// judge returns the verdict on the writer of each open journal.
func (d *detector) judge() map[cluster.JournalID]protocol.Verdict {
	state := d.Config.Snapshot()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	verdicts := map[cluster.JournalID]protocol.Verdict{}
	for id := range state.Replicas {
		if id.Member != 0 {
			continue
		}
		var reports []*pb.WatchWritersResponse
		for _, member := range state.ListMembers(id.Group) {
			reports = append(reports, d.reports[member.ID])
		}
		for journal, verdict := range protocol.JudgeWriters(reports) {
			if state.IsOpen(journal) {
				verdicts[journal] = verdict
			}
		}
	}
	return verdicts
}

func (d *detector) findFailed(now time.Time) map[cluster.JournalID]string {
	failed, isolatedSince := map[cluster.JournalID]string{}, map[cluster.JournalID]time.Time{}
	for id, verdict := range d.judge() {
		switch verdict {
		case protocol.Failed:
			failed[id] = "a majority of its journal group does not hear it"
		case protocol.Isolated:
			since, ok := d.isolatedSince[id]
			if !ok {
				since = now
			}
			if isolatedSince[id] = since; now.Sub(since) > isolationTimeout {
				failed[id] = "it reaches no majority of its journal group"
			}
		}
	}
	d.isolatedSince = isolatedSince
	return failed
}

// beginSeals records the seals in the config store. After a failure, the caller decides again.
func beginSeals(ctx context.Context, env *server.Environment, reasons map[cluster.JournalID]string) {
	var ids []cluster.JournalID
	state := env.Config.Snapshot()
	for id, reason := range reasons {
		if state.IsOpen(id) {
			slog.Warn("sealing a node's journal", "node", state.Journals[id].Node, "journal", id, "reason", reason)
			ids = append(ids, id)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, beginSealTimeout)
	defer cancel()
	_, _ = env.Config.Update(ctx, cluster.BeginSeal(ids...))
}
