package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/failure"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	reportTimeout = 5 * protocol.HeartbeatInterval
	rewatchDelay  = 50 * time.Millisecond
	// An observation takes time in proportion to the nodes. After observationBurst of them, which cover the
	// detection of a fault in a calm cluster, the reports within observationIntervalPerNode for each node share one.
	observationBurst           = 64
	observationIntervalPerNode = 100 * time.Microsecond
	maxObservationInterval     = 15 * time.Millisecond
)

// detector passes the reports of all replicas to a failure.Detector, and begins the seals that this decides.
type detector struct {
	scheduler task.Scheduler
	network   peer.Network
	store     configStore
	sealer    *sealer
	hasReport task.Signal
	// hasFailure is notified with hasReport if a replica lists other failed writers than before.
	hasFailure  task.Signal
	commitProbe *commitProbe

	mutex    sync.Mutex
	reports  map[cluster.ReplicaID]*pb.WatchWritersResponse
	failures failure.Detector
}

func newDetector(scheduler task.Scheduler, network peer.Network, store configStore, sealer *sealer) *detector {
	return &detector{
		scheduler:   scheduler,
		network:     network,
		store:       store,
		sealer:      sealer,
		hasReport:   task.NewSignal(),
		hasFailure:  task.NewSignal(),
		commitProbe: &commitProbe{scheduler: scheduler, store: store, isRequested: task.NewSignal()},
		reports:     map[cluster.ReplicaID]*pb.WatchWritersResponse{},
	}
}

func (d *detector) run(ctx context.Context) {
	d.scheduler.Go(func() { d.watchReplicas(ctx) })
	d.scheduler.Go(func() { d.commitProbe.run(ctx) })
	limiter := rate.NewLimiter(rate.Every(maxObservationInterval), observationBurst)
	for d.scheduler.Wait(ctx, d.hasReport) {
		task.TryReceive(d.hasFailure)
		d.sealFailed(ctx, nil)
		d.delayNextObservation(ctx, limiter)
	}
}

// delayNextObservation returns at once for a failure, so that it never delays the takeover from a node that has exited.
func (d *detector) delayNextObservation(ctx context.Context, limiter *rate.Limiter) {
	now, interval := d.scheduler.Now(), min(observationIntervalPerNode*time.Duration(len(d.store.Snapshot().Journals)+1), maxObservationInterval)
	limiter.SetLimitAt(now, rate.Every(interval))
	if limiter.AllowN(now, 1) {
		return
	}
	ctx, cancel := d.scheduler.WithTimeout(ctx, interval)
	defer cancel()
	d.scheduler.Wait(ctx, d.hasFailure)
	limiter.AllowN(d.scheduler.Now(), 1) // A reservation would instead grow with each failure that ends the wait.
}

// sealFailed begins the seals that are due. reported has the reason for each suspect of the caller.
func (d *detector) sealFailed(ctx context.Context, reported map[cluster.JournalID]string) {
	var failures []cluster.Failure
	d.inspect(func(detector *failure.Detector) {
		failures = detector.ListFailures(reported)
		if detector.HasOverdueOwner() {
			d.sealer.majority.prepareCheck(ctx)
		}
		if detector.NeedsCommitLatency() {
			d.commitProbe.isRequested.Notify()
		}
	})
	if len(failures) > 0 {
		d.sealer.beginSeals(ctx, failures)
	}
}

// inspect updates the failure detector, and passes it to read, which must not block.
func (d *detector) inspect(read func(*failure.Detector)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failures.Observe(failure.Observation{
		Time: d.scheduler.Now(), State: d.store.Snapshot(), Reports: d.reports, CommitLatency: d.commitProbe.takeLatency(),
	})
	read(&d.failures)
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
		watchContext, endWatch := context.WithCancel(ctx)
		d.scheduler.Go(func() { d.keepSealConnections(watchContext, id) })
		_ = transport.ReceiveWhileActive(ctx, d.scheduler, reportTimeout, replica.WatchWriters, request, consumeReport)
		endWatch()
		d.setReport(id, nil)
		d.scheduler.Sleep(ctx, rewatchDelay)
	}
}

func (d *detector) setReport(id cluster.ReplicaID, report *pb.WatchWritersResponse) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.Equal(report.GetFailed(), d.reports[id].GetFailed()) {
		d.hasFailure.Notify()
	}
	d.reports[id] = report
	d.hasReport.Notify()
}

func (d *detector) countHealthyMembers(state *cluster.State, group string) (memberCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id, replica := range state.Replicas {
		if id.Group == group && d.reports[id] != nil && !replica.Rebuilding && !replica.IsExcluded {
			memberCount++
		}
	}
	return memberCount
}

// listUnreachableGroups returns the journal groups of which no majority reports.
func (d *detector) listUnreachableGroups(state *cluster.State) map[string]bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reportCounts := map[string]int{}
	for id, report := range d.reports {
		if report != nil {
			reportCounts[id.Group]++
		}
	}
	isUnreachable := map[string]bool{}
	for id, replica := range state.Replicas {
		isUnreachable[id.Group] = reportCounts[id.Group] < cluster.Majority(cmp.Or(len(state.ListIncludedMembers(id.Group)), replica.GroupSize))
	}
	return isUnreachable
}
