package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	configTimeout    = 200 * time.Millisecond
	configRetryDelay = 10 * time.Millisecond
)

// configStore is a linearizable store with etcd's compare-and-swap and watches.
type configStore struct {
	*process
	watchers []*process
	// deletionRevision is that of the last deletion of a journal.
	deletionRevision int64
}

// canCommit evaluates the comparisons of a step that was decided on state.
func (c *configStore) canCommit(state *cluster.State, step cluster.Step) bool {
	isJournalCurrent := func(journal *cluster.Journal) bool {
		return cmp.Or(c.state.Journals[journal.ID], &cluster.Journal{}).Revision == journal.Revision
	}
	switch {
	case slices.ContainsFunc(step.Guards, func(guard *cluster.Journal) bool { return !isJournalCurrent(guard) }):
		return false
	case step.Journal != nil && step.Journal.Revision == 0 && c.deletionRevision > state.Revision:
		return false
	case step.Range != nil:
		return c.state.Ranges[step.Range.Index].Revision == step.Range.Revision
	case step.Replica != nil:
		return cmp.Or(c.state.Replicas[step.Replica.ID], &cluster.Replica{}).Revision == step.Replica.Revision
	default:
		return isJournalCurrent(cmp.Or(step.Journal, step.DeleteJournal))
	}
}

// commitTransaction applies all steps or none, and returns their revision or zero.
func (c *configStore) commitTransaction(state *cluster.State, steps []cluster.Step) int64 {
	if slices.ContainsFunc(steps, func(step cluster.Step) bool { return !c.canCommit(state, step) }) {
		c.count("transaction conflicts")
		return 0
	}
	previous, next := c.state, c.state.Clone()
	next.Revision++
	for _, step := range steps {
		switch {
		case step.Range != nil:
			record := *step.Range
			record.Revision, next.Ranges[record.Index] = next.Revision, &record
		case step.Journal != nil:
			record := *step.Journal
			record.CreateRevision = cmp.Or(record.CreateRevision, next.Revision)
			record.Revision, next.Journals[record.ID] = next.Revision, &record
		case step.Replica != nil:
			record := *step.Replica
			record.Revision, next.Replicas[record.ID] = next.Revision, &record
		default:
			delete(next.Journals, step.DeleteJournal.ID)
			c.deletionRevision = next.Revision
		}
	}
	c.state = next
	c.checkTransition(previous, next)
	c.watchers = slices.DeleteFunc(c.watchers, func(watcher *process) bool { return watcher.isDead })
	for _, watcher := range c.watchers {
		c.send(watcher, func() { watcher.advanceMirror(next) })
	}
	return next.Revision
}

func (p *process) advanceMirror(state *cluster.State) {
	if p.mirror == nil || state.Revision > p.mirror.Revision {
		if p.mirror = state; p.onMirror != nil {
			// A follower of the mirror lags behind it.
			p.runAfter(p.drawLatency(0, 100*time.Microsecond), p.onMirror)
		}
	}
}

// callConfigStore retries until it gets a reply. An abandoned attempt can still arrive.
func callConfigStore[R any](p *process, handle handler[*configStore, R]) *R {
	for {
		if response := call(p, p.configHost, configTimeout, handle); response != nil {
			return response
		}
		p.count("config store requests with unknown outcome")
		p.sleep(configRetryDelay)
	}
}

// loadMirror reads the state linearizably, and watches it.
func (p *process) loadMirror() {
	p.advanceMirror(callConfigStore(p, func(c *configStore, reply func(*cluster.State)) {
		if !slices.Contains(c.watchers, p) {
			c.watchers = append(c.watchers, p)
		}
		reply(c.state)
	}))
}

// commit is the counterpart of configstore.Store.Commit. It splits steps at random.
func (p *process) commit(state *cluster.State, steps []cluster.Step) {
	for batch := range slices.Chunk(steps, 1+p.random.IntN(4)) {
		revision := *callConfigStore(p, func(c *configStore, reply func(*int64)) { reply(new(c.commitTransaction(state, batch))) })
		p.waitUntil(noTimeout, func() bool { return p.mirror.Revision >= max(revision, state.Revision+1) })
	}
}

// update is the counterpart of configstore.Store.Update.
func (p *process) update(decide cluster.Decision) error {
	for {
		state := p.mirror
		steps, err := decide(state)
		if err != nil || len(steps) == 0 {
			return err
		}
		p.commit(state, steps)
	}
}
