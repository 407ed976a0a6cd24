package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// detector publishes the replica's view of which writers are alive.
type detector struct {
	scheduler     task.Scheduler
	hasDisconnect task.Signal

	mutex       sync.Mutex
	liveness    *protocol.Liveness
	report      *pb.WatchWritersResponse
	publishedAt time.Time
	published   task.Broadcast
}

func newDetector(scheduler task.Scheduler) *detector {
	return &detector{scheduler: scheduler, hasDisconnect: task.NewSignal(),
		liveness: protocol.NewLiveness(scheduler.Now()), report: &pb.WatchWritersResponse{}}
}

func (d *detector) recordRequest(id cluster.JournalID, echo time.Duration, sizeBytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.liveness.RecordHeartbeat(id)
	d.liveness.MeasureRequest(d.scheduler.Now(), id, echo, sizeBytes)
}

func (d *detector) getTime() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.liveness.GetTime(d.scheduler.Now())
}

func (d *detector) disconnect(id cluster.JournalID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.liveness.Disconnect(id)
	d.hasDisconnect.Notify()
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

// update publishes a failure or a stalled writer at once, and any other report as a heartbeat.
func (d *detector) update(listOpen func() []cluster.JournalID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.scheduler.Now()
	report := d.liveness.Report(now, listOpen())
	hasStalledWriter := slices.ContainsFunc(report.Lags, protocol.MayBeStalled)
	if hasStalledWriter || now.Sub(d.publishedAt) >= protocol.HeartbeatInterval || !slices.Equal(report.Failed, d.report.Failed) {
		d.report, d.publishedAt = report, now
		d.published.Notify()
	}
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
	r.detector.update(func() (open []cluster.JournalID) {
		for _, journal := range r.configStore.Snapshot().ListJournals() {
			if journal.Group == r.config.ID.Group && journal.State == cluster.Open {
				open = append(open, journal.ID)
			}
		}
		return open
	})
}
