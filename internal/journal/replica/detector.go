package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/task"
)

// detector publishes the replica's view of which writers are alive.
type detector struct {
	hasDisconnect task.Signal

	mutex       sync.Mutex
	liveness    *protocol.Liveness
	report      *pb.WatchWritersResponse
	publishedAt time.Time
	published   task.Broadcast
}

func newDetector(now time.Time) *detector {
	return &detector{hasDisconnect: task.NewSignal(), liveness: protocol.NewLiveness(now), report: &pb.WatchWritersResponse{}}
}

func (d *detector) recordHeartbeat(id cluster.JournalID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.liveness.Hear(id)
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

// update publishes a changed report at once, and an unchanged one as a heartbeat.
func (d *detector) update(scheduler task.Scheduler, listOpen func() []cluster.JournalID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := scheduler.Now()
	report := d.liveness.Report(now, listOpen())
	if now.Sub(d.publishedAt) >= protocol.HeartbeatInterval || !slices.Equal(report.Failed, d.report.Failed) {
		d.report, d.publishedAt = report, now
		d.published.Notify()
	}
}

// OpenPresence records a presence connection of the writer of a journal.
func (r *Replica) OpenPresence(id cluster.JournalID) (onClose func()) {
	return r.detector.openPresence(id)
}

// runDetector reports a closed connection without waiting for the next tick.
func (r *Replica) runDetector(ctx context.Context) {
	for r.scheduler.Wait(ctx, r.detector.hasDisconnect) {
		r.reportLiveness()
	}
}

func (r *Replica) reportLiveness() {
	r.detector.update(r.scheduler, func() (open []cluster.JournalID) {
		for _, journal := range r.configStore.Snapshot().ListJournals() {
			if journal.Group == r.config.ID.Group && journal.State == cluster.Open {
				open = append(open, journal.ID)
			}
		}
		return open
	})
}
