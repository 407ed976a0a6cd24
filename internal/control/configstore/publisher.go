package configstore

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// A snapshot costs time in proportion to the range count, on every server. After
// snapshotBurst of them, which cover a takeover, revisions therefore share snapshots.
const (
	snapshotBurst            = 8
	snapshotIntervalPerRange = 250 * time.Nanosecond
)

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

	mutex sync.Mutex
	// unpublished, unless nil, is the state at receivedRevision. It waits for limiter.
	unpublished *cluster.State
	limiter     *rate.Limiter
	samples     historySampleSet
	// finalRevisions has the journals whose root keys a limited mirror has applied after their seal began, each with the
	// revision of that read. They flush nothing later, and no snapshot lacks a root that an earlier one has, so one read suffices.
	finalRevisions map[cluster.JournalID]int64
}

// getCurrent returns nil before the first listing.
func (p *publisher) getCurrent() *snapshot { return p.current.Load() }

func (p *publisher) getReceivedRevision() int64 { return p.receivedRevision.Load() }

func (p *publisher) listHistorySamples() []historySample {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.samples.listHistorySamples()
}

func (p *publisher) waitUntil(ctx context.Context, condition func(*cluster.State) bool) (*cluster.State, error) {
	for {
		current := p.getCurrent()
		if condition(current.state) {
			return current.state, nil
		}
		// ctx comes first, so that a state which keeps changing cannot hide its end.
		if p.scheduler.Select(task.Channels{ctx.Done(), current.superseded}) == 0 {
			return nil, ctx.Err()
		}
	}
}

// applyListing publishes the state of listing, unless a watch has already delivered its revision.
func (p *publisher) applyListing(state *cluster.State, listing *etcd.GetResponse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.limiter == nil {
		interval := snapshotIntervalPerRange * time.Duration(len(state.Ranges))
		p.limiter = rate.NewLimiter(rate.Every(interval), snapshotBurst)
	}
	if state.Revision <= p.getReceivedRevision() {
		return
	}
	if current := p.getCurrent(); current != nil {
		// A limited mirror may already have an own flush that followed the listing.
		for _, r := range current.state.Ranges {
			adoptRoot(state, r.Index, r)
		}
	}
	p.samples, p.finalRevisions = makeHistorySampleSet(listing), map[cluster.JournalID]int64{}
	p.publishState(state)
}

// applyRoots publishes root keys that no watch delivers.
func (p *publisher) applyRoots(roots []*mvccpb.KeyValue) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next := cmp.Or(p.unpublished, p.getCurrent().state).Clone()
	if err := applyEntries(next, roots); err != nil {
		return err
	}
	p.publishState(next)
	return nil
}

// applyEvents takes one watch response, with the root keys that a limited mirror has read at its
// last revision. It reports whether that revision was new.
func (p *publisher) applyEvents(events []*mvccpb.Event, roots journalRoots) (hasAdvanced bool, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if getLastRevision(events) <= p.getReceivedRevision() {
		return false, nil
	}
	published, isScheduled := p.getCurrent().state, p.unpublished != nil
	if !isScheduled {
		p.unpublished = published.CloneWithSharedRanges()
	}
	if p.unpublished.SharesRanges(published) && (len(roots.entries) > 0 || slices.ContainsFunc(events, changesRanges)) {
		p.unpublished.Ranges = slices.Clone(published.Ranges)
	}
	if err := advanceState(p.unpublished, events, roots.entries); err != nil {
		clear(p.finalRevisions)
		slog.Error("config store mirror cannot advance", "error", err)
		p.publishState(published) // Every watch fails at this event, and restarts from the snapshot.
		return false, err
	}
	p.samples.recordEvents(events)
	p.recordFinalJournals(roots.journals)
	p.receivedRevision.Store(p.unpublished.Revision)
	if !isScheduled {
		p.schedulePublication()
	}
	return true, nil
}

func changesRanges(event *mvccpb.Event) bool {
	return event.Type != mvccpb.Event_DELETE && isRangeKey(string(event.Kv.Key))
}

// recordFinalJournals takes journals whose root keys were read at the revision of unpublished, and applied to it. It requires mutex.
func (p *publisher) recordFinalJournals(journals journalSet) {
	if len(journals) == 0 {
		return
	}
	state := p.unpublished
	for id := range journals {
		if !state.IsOpen(id) {
			p.finalRevisions[id] = state.Revision
		}
	}
	maps.DeleteFunc(p.finalRevisions, func(id cluster.JournalID, _ int64) bool { return state.Journals[id] == nil })
}

// omitFinalJournals removes the journals of which the snapshot has every root.
func (p *publisher) omitFinalJournals(journals journalSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	publishedRevision := p.getCurrent().state.Revision
	maps.DeleteFunc(journals, func(id cluster.JournalID, _ bool) bool {
		revision, isFinal := p.finalRevisions[id]
		return isFinal && revision <= publishedRevision
	})
}

// advanceState applies the events that state lacks, and then roots.
func advanceState(state *cluster.State, events []*mvccpb.Event, roots []*mvccpb.KeyValue) error {
	for _, event := range events {
		if event.Kv.ModRevision <= state.Revision {
			continue
		}
		if err := applyEntry(state, event.Kv, event.Type == mvccpb.Event_DELETE); err != nil {
			return err
		}
	}
	state.Revision = getLastRevision(events)
	return applyEntries(state, roots)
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
