package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	reportTimeout = 5 * protocol.HeartbeatInterval
	rewatchDelay  = 50 * time.Millisecond
)

// detector begins the seal of each journal whose replicas receive no heartbeats from its
// writer, or receive them much later than those of other writers.
type detector struct {
	scheduler  task.Scheduler
	network    peer.Network
	store      configStore
	beginSeals beginSealsFunc
	hasReport  task.Signal

	mutex    sync.Mutex
	reports  map[cluster.ReplicaID]*pb.WatchWritersResponse
	outliers []protocol.Outlier
}

func newDetector(scheduler task.Scheduler, network peer.Network, store configStore, beginSeals beginSealsFunc) *detector {
	return &detector{
		scheduler:  scheduler,
		network:    network,
		store:      store,
		beginSeals: beginSeals,
		hasReport:  task.NewSignal(),
		reports:    map[cluster.ReplicaID]*pb.WatchWritersResponse{},
	}
}

func (d *detector) run(ctx context.Context) {
	d.scheduler.Go(func() { d.watchReplicas(ctx) })
	var failureDetector protocol.FailureDetector
	var outlierDetector protocol.OutlierDetector
	for d.scheduler.Wait(ctx, d.hasReport) {
		now, state := d.scheduler.Now(), d.store.Snapshot()
		reasons := failureDetector.FindFailed(now, d.classifyWriters())
		if len(reasons) > 0 {
			d.beginSeals(ctx, listFailures(reasons))
			continue
		}
		d.mutex.Lock()
		outliers := outlierDetector.FindOutliers(now, state, d.reports)
		d.outliers = outliers
		d.mutex.Unlock()
		if len(outliers) > 0 {
			d.beginSeals(ctx, placement.ChooseSuspects(now, state, outliers, d.findRestrictions(state).Excluded))
		}
	}
}

// findRestrictions adds the writers that are slow now to the quarantined nodes.
func (d *detector) findRestrictions(state *cluster.State) placement.Restrictions {
	d.mutex.Lock()
	outliers := d.outliers
	d.mutex.Unlock()
	return placement.FindRestrictions(d.scheduler.Now(), state, outliers)
}

func (d *detector) watchReplicas(ctx context.Context) {
	isWatched := map[cluster.ReplicaID]bool{}
	d.store.Follow(ctx, func(state *cluster.State) {
		if len(isWatched) == len(state.Replicas) {
			return // No replica is ever deleted.
		}
		for _, replica := range state.ListReplicas() {
			if !isWatched[replica.ID] {
				isWatched[replica.ID] = true
				d.scheduler.Go(func() { d.watchReplica(ctx, replica.ID) })
			}
		}
	})
}

func (d *detector) watchReplica(ctx context.Context, id cluster.ReplicaID) {
	isNeeded := func(state *cluster.State) bool { return !state.IsGroupDrained(id.Group) }
	consumeReport := func(report *pb.WatchWritersResponse) error {
		d.setReport(id, report)
		return nil
	}
	for ctx.Err() == nil {
		state, err := d.store.WaitUntil(ctx, isNeeded)
		if err != nil {
			return
		}
		replica := d.network.Replica(state.Replicas[id].Address)
		request := &pb.WatchWritersRequest{Target: protocol.MakeTarget(state, id)}
		_ = transport.ReceiveWhileActive(ctx, d.scheduler, reportTimeout, replica.WatchWriters, request, consumeReport)
		d.setReport(id, nil)
		d.scheduler.Sleep(ctx, rewatchDelay)
	}
}

func (d *detector) setReport(id cluster.ReplicaID, report *pb.WatchWritersResponse) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reports[id] = report
	d.hasReport.Notify()
}

// classifyWriters returns the status of the writer of each open journal.
func (d *detector) classifyWriters() map[cluster.JournalID]protocol.WriterStatus {
	state := d.store.Snapshot()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return protocol.ClassifyAllWriters(state, d.reports)
}

func (d *detector) countHealthyMembers(state *cluster.State, group string) (memberCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id, replica := range state.Replicas {
		if id.Group == group && d.reports[id] != nil && !replica.Rebuilding {
			memberCount++
		}
	}
	return memberCount
}
