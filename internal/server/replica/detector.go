package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// Every report has every writer and goes to every coordinator, and on busy hosts some lag is always urgent. So urgent reports are limited by their
// entries. With 64 writers, the burst lasts for over 1 s at each tick, and a report then follows every 40 ms.
const (
	urgentLagsPerSecond = 1600
	urgentLagBurst      = 4 * urgentLagsPerSecond
)

// The appends are late for lateAppendTime after the round trip to half of the active writers has exceeded its normal value by minLateAppendLag.
const (
	minLateAppendLag = 4 * protocol.MinLag
	lateAppendTime   = time.Second
)

// detector publishes the replica's view of which writers are alive.
type detector struct {
	scheduler     task.Scheduler
	startedAt     time.Time
	hasDisconnect task.Signal

	mutex       sync.Mutex
	liveness    *protocol.Liveness
	state       *cluster.State
	open        []cluster.JournalID // The open journals of the group in state.
	report      *pb.WatchWritersResponse
	typicalRate int64
	activeCount int64 // The writers that have recently sent records.
	roundTrips  cluster.SiteRoundTrips
	publishedAt time.Time
	urgentLags  *rate.Limiter
	published   task.Broadcast
	// syncStartedAt is zero unless a sync is running. longestSync is of those that have ended since publishedAt.
	syncStartedAt time.Time
	longestSync   time.Duration
	isRepairing   bool
	appendsLateAt time.Time
}

func newDetector(scheduler task.Scheduler) *detector {
	return &detector{scheduler: scheduler, startedAt: scheduler.Now(), hasDisconnect: task.NewSignal(),
		liveness: protocol.NewLiveness(scheduler.Now()), report: &pb.WatchWritersResponse{}, urgentLags: rate.NewLimiter(urgentLagsPerSecond, urgentLagBurst)}
}

func (d *detector) recordRequest(id cluster.JournalID, echo time.Duration, request *pb.AppendRequest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.liveness.RecordHeartbeat(id)
	d.liveness.MeasureRequest(d.scheduler.Now(), id, echo, len(request.Record.GetBody()), request.Health)
}

func (d *detector) addMeasurements(response *pb.AppendResponse) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	response.Time = int64(d.liveness.GetTime(d.scheduler.Now()))
	response.TypicalBytesPerSecond, response.ActiveWriterCount = d.typicalRate, d.activeCount
}

func (d *detector) setRepairing(isRepairing bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isRepairing = isRepairing
}

func (d *detector) beginSync() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncStartedAt = d.scheduler.Now()
}

func (d *detector) endSync() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.longestSync = d.getSyncLag(d.scheduler.Now())
	d.syncStartedAt = time.Time{}
}

// getSyncLag requires the mutex.
func (d *detector) getSyncLag(now time.Time) time.Duration {
	if d.syncStartedAt.IsZero() {
		return d.longestSync
	}
	return max(d.longestSync, now.Sub(d.syncStartedAt))
}

func (d *detector) disconnect(id cluster.JournalID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.liveness.Disconnect(id)
	d.hasDisconnect.Notify()
}

func (d *detector) recordSeal(id cluster.JournalID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.liveness.RecordSeal(id)
}

func (d *detector) openPresence(id cluster.JournalID) (onClose func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.liveness.OpenPresence(id)
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.liveness.ClosePresence(id)
		d.hasDisconnect.Notify()
	}
}

// watch returns the current report, and a channel that is closed at the next one.
func (d *detector) watch() (*pb.WatchWritersResponse, <-chan struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.report, d.published.Next()
}

// update publishes a failure or an urgent measurement at once, and any other report as a heartbeat.
func (d *detector) update(getState func() *cluster.State, replica cluster.ReplicaID, site cluster.Location) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.scheduler.Now()
	d.applyState(getState(), replica)
	report := d.liveness.Report(now, d.open)
	timing := d.roundTrips.GetTiming(site)
	isLagUrgent := func(lag *pb.WriterLag) bool { return protocol.IsUrgent(lag, timing) }
	isUrgent := slices.ContainsFunc(report.Lags, isLagUrgent) || slices.ContainsFunc(d.report.Lags, isLagUrgent)
	if (isUrgent && d.urgentLags.AllowN(now, len(report.Lags))) || now.Sub(d.publishedAt) >= protocol.HeartbeatInterval || !slices.Equal(report.Failed, d.report.Failed) {
		report.Uptime = int64(now.Sub(d.startedAt))
		report.SyncLag, report.IsRepairing = int64(d.getSyncLag(now)), d.isRepairing
		d.report, d.publishedAt, d.longestSync = report, now, 0
		d.typicalRate, d.activeCount = getTypicalRate(report)
		d.recordRoundTrips(now, site, report.Lags)
		d.published.Notify()
	}
}

// recordRoundTrips requires the mutex.
func (d *detector) recordRoundTrips(now time.Time, site cluster.Location, lags []*pb.WriterLag) {
	lateCount := 0
	for _, lag := range lags {
		writerSite := d.state.Journals[cluster.JournalID(lag.Journal)].Location.GetSite()
		d.roundTrips.Record(now, site, writerSite, time.Duration(lag.Peak))
		normal, _ := d.roundTrips.GetNormal(site, writerSite)
		if time.Duration(lag.Current-lag.Overdue)-normal >= minLateAppendLag {
			lateCount++
		}
	}
	if lateCount > 0 && 2*int64(lateCount) >= d.activeCount {
		d.appendsLateAt = now
	}
}

func (d *detector) areAppendsLate() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.Since(d.appendsLateAt).Abs() < lateAppendTime
}

// applyState requires the mutex.
func (d *detector) applyState(state *cluster.State, replica cluster.ReplicaID) {
	if state == d.state {
		return
	}
	for _, r := range state.ListTransferredRanges(d.state) {
		d.liveness.TransferRevision = max(d.liveness.TransferRevision, r.Revision)
	}
	d.state, d.open = state, nil
	for _, journal := range state.ListOpenJournals() {
		if journal.Group == replica.Group && !journal.NonVoters.Contains(replica.Member) {
			d.open = append(d.open, journal.ID)
		}
	}
}

// getTypicalRate returns the median rate that the writers would have if all of them sent records, or zero, and the number that do.
func getTypicalRate(report *pb.WatchWritersResponse) (bytesPerSecond, activeCount int64) {
	var rates []int64
	for _, lag := range report.Lags {
		if lag.BytesPerSecond > 0 {
			rates = append(rates, lag.BytesPerSecond)
		}
	}
	if len(rates) == 0 {
		return 0, 0
	}
	slices.Sort(rates)
	return rates[(len(rates)-1)/2] * int64(len(rates)) / int64(len(report.Lags)), int64(len(rates))
}

// OpenPresence records a presence connection of the writer of a journal.
func (r *Replica) OpenPresence(id cluster.JournalID) (onClose func()) {
	return r.detector.openPresence(id)
}

// ListWriterLags returns the measurements that the coordinators last received.
func (r *Replica) ListWriterLags() []*pb.WriterLag {
	report, _ := r.detector.watch()
	return report.Lags
}

// runDetector reports a closed connection without waiting for the next tick.
func (r *Replica) runDetector(ctx context.Context) {
	for r.scheduler.Wait(ctx, r.detector.hasDisconnect) {
		r.reportLiveness()
	}
}

func (r *Replica) reportLiveness() {
	r.detector.update(r.configStore.Snapshot, r.config.ID, r.config.Location.GetSite())
	r.store.SetAppendsLate(r.detector.areAppendsLate())
}
