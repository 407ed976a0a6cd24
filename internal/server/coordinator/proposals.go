package coordinator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// maxProposalDelay is how long an end waits for the other running seals, so that they share one plan.
// It is the cost of a further commit on separate machines, where every server and client applies each one.
const maxProposalDelay = 60 * time.Millisecond

// endProposals passes the ends of journals from the sealer to the reassigner,
// which commits each together with the transfer of that journal's ranges.
type endProposals struct {
	scheduler task.Scheduler
	isReady   task.Signal

	mutex            sync.Mutex
	runningSealCount int
	decisions        map[cluster.JournalID][]cluster.Decision
}

func newEndProposals(scheduler task.Scheduler) *endProposals {
	return &endProposals{scheduler: scheduler, isReady: task.NewSignal(), decisions: map[cluster.JournalID][]cluster.Decision{}}
}

// runSeal proposes the decision that seal returns, unless that fails.
func (p *endProposals) runSeal(id cluster.JournalID, seal func() (cluster.Decision, error)) error {
	p.mutex.Lock()
	p.runningSealCount++
	p.mutex.Unlock()
	startedAt := p.scheduler.Now()
	decide, err := seal()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningSealCount--
	if err != nil {
		return err
	}
	p.decisions[id] = append(p.decisions[id], decide)
	if p.runningSealCount == 0 {
		p.isReady.Notify()
	} else {
		// Between sites, another seal can need one more round trip to copy its tail, and a further commit needs two.
		roundTrip := min(p.scheduler.Since(startedAt).Abs(), cluster.MaxSiteRoundTrip)
		p.scheduler.AfterFunc(maxProposalDelay+roundTrip, p.isReady.Notify)
	}
	return nil
}

func (p *endProposals) countRunningSeals() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.runningSealCount
}

// listSteps returns the current state of store and the steps of the proposals. It forgets those that have none.
func (p *endProposals) listSteps(store configStore) (_ *cluster.State, steps []cluster.Step) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := store.Snapshot() // With the mutex held, no proposal was made on a later state.
	for _, id := range slices.Sorted(maps.Keys(p.decisions)) {
		var remaining []cluster.Step
		for _, decide := range p.decisions[id] {
			if len(remaining) == 0 {
				remaining, _ = decide(state) // These decisions have no error.
			}
		}
		steps = cluster.AppendSealSteps(steps, remaining...)
		if len(remaining) == 0 {
			delete(p.decisions, id)
		}
	}
	return state, steps
}
