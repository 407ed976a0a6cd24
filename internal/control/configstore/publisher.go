package configstore

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// A snapshot costs time in proportion to the range count, on every server. After
// snapshotBurst of them, which cover a takeover, revisions therefore share snapshots.
const (
	snapshotBurst            = 8
	snapshotIntervalPerRange = 2 * time.Microsecond
)

var errRedundantWatch = errors.New("another member delivers the revisions earlier")

type snapshot struct {
	state      *cluster.State
	superseded chan struct{}
}

// publisher turns listings and watch events into a sequence of immutable snapshots.
type publisher struct {
	scheduler        task.Scheduler
	minimizesLag     bool
	current          atomic.Pointer[snapshot]
	receivedRevision atomic.Int64

	mutex        sync.Mutex
	sourceMember int // The index of the member that delivered the latest revision.
	// unpublished, unless nil, is the state at receivedRevision. It waits for limiter.
	unpublished *cluster.State
	limiter     *rate.Limiter
}

// getCurrent returns nil before the first listing.
func (p *publisher) getCurrent() *snapshot { return p.current.Load() }

func (p *publisher) getReceivedRevision() int64 { return p.receivedRevision.Load() }

// applyListing publishes state, unless a watch has already delivered its revision.
func (p *publisher) applyListing(state *cluster.State) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.limiter == nil {
		interval := snapshotIntervalPerRange * time.Duration(len(state.Ranges))
		p.limiter = rate.NewLimiter(rate.Every(interval), snapshotBurst)
	}
	if state.Revision > p.getReceivedRevision() {
		p.publishState(state)
	}
}

// applyEvents takes one watch response of a member, and reports whether it had a new revision.
func (p *publisher) applyEvents(memberIndex int, events []*mvccpb.Event) (hasAdvanced bool, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	knownRevision := p.getReceivedRevision()
	if getLastRevision(events) <= knownRevision {
		if p.minimizesLag || memberIndex == p.sourceMember {
			return false, nil
		}
		return false, errRedundantWatch
	}
	isScheduled := p.unpublished != nil
	if !isScheduled {
		p.unpublished = p.getCurrent().state.Clone()
	}
	for _, event := range events {
		if event.Kv.ModRevision <= knownRevision {
			continue
		}
		if err := applyEntry(p.unpublished, event.Kv, event.Type == mvccpb.Event_DELETE); err != nil {
			slog.Error("config store mirror cannot advance", "error", err)
			p.publishState(p.getCurrent().state) // Every watch fails at this event, and restarts from the snapshot.
			return false, err
		}
		p.unpublished.Revision = event.Kv.ModRevision
	}
	p.receivedRevision.Store(p.unpublished.Revision)
	p.sourceMember = memberIndex
	if !isScheduled {
		p.schedulePublication()
	}
	return true, nil
}

func getLastRevision(events []*mvccpb.Event) int64 { return events[len(events)-1].Kv.ModRevision }

// publishState replaces the snapshot and the unpublished state. It requires mutex.
func (p *publisher) publishState(state *cluster.State) {
	p.unpublished = nil
	p.receivedRevision.Store(state.Revision)
	previous := p.current.Swap(&snapshot{state, make(chan struct{})})
	if previous != nil {
		close(previous.superseded)
	}
}

// schedulePublication requires mutex.
func (p *publisher) schedulePublication() {
	now := p.scheduler.Now()
	delay := p.limiter.ReserveN(now, 1).DelayFrom(now)
	if delay == 0 || p.minimizesLag {
		p.publishState(p.unpublished)
		return
	}
	p.scheduler.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.unpublished != nil {
			p.publishState(p.unpublished)
		}
	})
}
