package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// detector publishes the replica's view of which writers are alive.
type detector struct {
	hasDisconnect clock.Signal

	mutex       sync.Mutex
	liveness    *protocol.Liveness
	report      *pb.WatchWritersResponse
	publishedAt time.Time
	published   clock.Broadcast
}

func newDetector() *detector {
	return &detector{hasDisconnect: clock.NewSignal(), liveness: protocol.NewLiveness(time.Now()), report: &pb.WatchWritersResponse{}}
}

func (d *detector) hear(id cluster.JournalID) {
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
func (d *detector) update(open []cluster.JournalID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	report := d.liveness.Report(now, open)
	if now.Sub(d.publishedAt) >= protocol.HeartbeatInterval || !slices.Equal(report.Failed, d.report.Failed) {
		d.report, d.publishedAt = report, now
		d.published.Notify()
	}
}

func (r *replica) runDetector(ctx context.Context) {
	ticker := time.NewTicker(protocol.LivenessTickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-r.detector.hasDisconnect:
		}
		var open []cluster.JournalID
		for _, journal := range r.Config.Snapshot().ListJournals() {
			if journal.Group == r.id.Group && journal.State == cluster.Open {
				open = append(open, journal.ID)
			}
		}
		r.detector.update(open)
	}
}
