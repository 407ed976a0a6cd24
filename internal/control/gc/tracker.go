package gc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// Tracker records the Pins of one node. It is safe for concurrent use.
type Tracker struct {
	// GetSavedRevision, unless nil, returns a revision that the chain of checkpoints includes. A flush stays unsettled until that has reached it:
	// the config store could still be rolled back past the flush, and a duplicate of its transaction could then commit it again.
	GetSavedRevision func() int64
	getState         func() *cluster.State

	mutex          sync.Mutex
	holds          map[*Hold]bool
	nextFlush      uint64
	runningFlushes map[uint64]bool
	// unsavedFlushes has the ended flushes that GetSavedRevision may not have reached.
	unsavedFlushes []endedFlush
	// runningReads has a channel for each call of Hold.PinRecords, which closes it.
	runningReads []chan struct{}
}

// endedFlush has either committed at or before revision, or has failed.
type endedFlush struct {
	journal  cluster.JournalID
	number   uint64
	revision int64
}

// NewTracker returns a tracker of a node whose mirror of the config store is getState.
func NewTracker(getState func() *cluster.State) *Tracker {
	return &Tracker{getState: getState, holds: map[*Hold]bool{}, nextFlush: 1, runningFlushes: map[uint64]bool{}}
}

// GetState returns the state of the node's mirror.
func (t *Tracker) GetState() *cluster.State { return t.getState() }

// Hold keeps the objects of some roots from deletion, while its journal is open.
type Hold struct {
	tracker *Tracker
	journal cluster.JournalID
	ranges  []*cluster.Range
}

// NewHold returns an empty hold for an operation of the writer of journal.
func (t *Tracker) NewHold(journal cluster.JournalID) *Hold {
	hold := &Hold{tracker: t, journal: journal}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.holds[hold] = true
	return hold
}

// PinRange returns the current state, and pins its root of a range. The two are
// atomic, so GetPins either reports that root or precedes that state.
func (h *Hold) PinRange(index uint32) *cluster.State {
	h.tracker.mutex.Lock()
	defer h.tracker.mutex.Unlock()
	state := h.tracker.getState()
	h.ranges = append(h.ranges, state.Ranges[index])
	return state
}

// PinRecords pins the roots of the records that read returns from a linearizable read. A collector has either
// asked for the pins before that read, and so has an earlier state, or receives them after WaitForRecords.
func (h *Hold) PinRecords(read func() []*cluster.Range) {
	t, finished := h.tracker, make(chan struct{})
	defer close(finished)
	t.mutex.Lock()
	t.runningReads = append(t.runningReads, finished)
	t.mutex.Unlock()
	records := read()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h.ranges = append(h.ranges, records...)
	t.runningReads = slices.DeleteFunc(t.runningReads, func(other chan struct{}) bool { return other == finished })
}

// WaitForRecords must precede the GetPins for a collector. It waits for the calls of Hold.PinRecords that have begun.
func (t *Tracker) WaitForRecords(ctx context.Context, scheduler task.Scheduler) error {
	t.mutex.Lock()
	reads := slices.Clone(t.runningReads)
	t.mutex.Unlock()
	for _, finished := range reads {
		if !scheduler.Wait(ctx, finished) {
			return ctx.Err()
		}
	}
	return nil
}

// Release unpins the roots. It is idempotent.
func (h *Hold) Release() {
	h.tracker.mutex.Lock()
	defer h.tracker.mutex.Unlock()
	delete(h.tracker.holds, h)
}

// BeginFlush returns a new object prefix. The caller calls settle once the
// flush has committed or can never commit, or once it has stopped answering
// GetPins for journal.
func (t *Tracker) BeginFlush(journal cluster.JournalID) (objectPrefix string, settle func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	number := t.nextFlush
	t.nextFlush++
	t.runningFlushes[number] = true
	return FormatObjectPrefix(journal, number), func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.runningFlushes, number)
		if t.GetSavedRevision == nil {
			return
		}
		if record := t.getState().Journals[journal]; record != nil {
			t.unsavedFlushes = append(t.unsavedFlushes, endedFlush{journal, number, record.FlushRevision})
			t.forgetSavedFlushes()
		}
	}
}

// forgetSavedFlushes also forgets those of sealed journals, which commit nothing. It requires the mutex.
func (t *Tracker) forgetSavedFlushes() {
	state := t.getState()
	t.unsavedFlushes = slices.DeleteFunc(t.unsavedFlushes, func(flush endedFlush) bool {
		return flush.revision <= t.GetSavedRevision() || !state.IsOpen(flush.journal)
	})
}

// GetPins returns the current pins of the writer of journal. They include the roots of its ranges in the mirror,
// which a query can still pin after their replacement: no revision tells whether the mirror has the last flush.
func (t *Tracker) GetPins(journal cluster.JournalID) Pins {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pins := Pins{SettledFlushes: t.nextFlush, Roots: map[uint32][][]byte{}}
	for number := range t.runningFlushes {
		pins.SettledFlushes = min(pins.SettledFlushes, number)
	}
	t.forgetSavedFlushes()
	for _, flush := range t.unsavedFlushes {
		pins.SettledFlushes = min(pins.SettledFlushes, flush.number)
	}
	for _, record := range t.getState().Ranges {
		if record.Owner == journal {
			pins.Roots[record.Index] = [][]byte{record.Root}
		}
	}
	for hold := range t.holds {
		for _, record := range hold.ranges {
			pins.Roots[record.Index] = append(pins.Roots[record.Index], record.Root)
		}
	}
	for index, roots := range pins.Roots {
		slices.SortFunc(roots, bytes.Compare)
		pins.Roots[index] = slices.CompactFunc(roots, bytes.Equal)
	}
	return pins
}

// listHeldJournals returns the journals of the present holds, in ascending order.
func (t *Tracker) listHeldJournals() (ids []cluster.JournalID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for hold := range t.holds {
		ids = append(ids, hold.journal)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// GuardReads returns objects, changed so that a missing object counts as lost
// only if the node's holds are still in force. The collector does not wait for
// the queries of a fenced node, which must fail with a retryable error instead.
// readIsOpen is linearizable.
func (t *Tracker) GuardReads(objects objectstore.Store, readIsOpen func(context.Context, cluster.JournalID) (bool, error)) objectstore.Store {
	return guardedStore{objects, t, readIsOpen}
}

type guardedStore struct {
	objectstore.Store
	tracker    *Tracker
	readIsOpen func(context.Context, cluster.JournalID) (bool, error)
}

func (g guardedStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := g.Store.ReadAt(ctx, name, offset, length)
	if !errors.Is(err, objectstore.ErrNotFound) {
		return data, err
	}
	for _, journal := range g.tracker.listHeldJournals() {
		switch isOpen, readError := g.readIsOpen(ctx, journal); {
		case readError != nil:
			return nil, fmt.Errorf("object %q is missing, and the config store cannot confirm that this node is not fenced: %w", name, readError)
		case !isOpen:
			return nil, fmt.Errorf("object %q may have been collected after this node was fenced", name)
		}
	}
	return nil, err
}
