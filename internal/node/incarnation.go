package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/writer"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/peer"
	"github.com/phasordb/phasordb/internal/task"
	"github.com/phasordb/phasordb/series"
)

// incarnation is the life of one journal. It ends when the journal is sealed,
// and all of its buffers are then discarded: survivors replay them.
type incarnation struct {
	*node
	journal   *cluster.Journal
	ctx       context.Context
	stop      context.CancelFunc
	writer    *writer.Writer
	buffers   *writebuffer.Set
	flusher   *flusher
	replay    *replayer
	storeGate *storeGate
	// nextGroup receives the journal group to which the node is asked to move.
	nextGroup chan string
	// isApplyDue wakes the goroutine that calls buffers.ApplyQueued.
	isApplyDue clock.Signal

	// appliedState is the last argument of applyState, which alone uses it.
	appliedState *cluster.State

	flushCount  atomic.Int64
	flushHealth health

	// mutex makes the ownership check of a write atomic with its position in the
	// journal. It precedes the mutexes of writer and buffers.
	mutex    sync.Mutex
	revision int64
	ranges   map[uint32]*ownedRange
	// version changes when a range stops being served or a stream is deleted,
	// which invalidates what a boundLayout has checked.
	version       uint64
	rangesChanged clock.Broadcast
	producers     map[uint64]*writeSession
	loadTick      int
	pointCount    int64
	recentRate    rateMeter
}

// ownedRange is one epoch of a range on this node.
type ownedRange struct {
	cluster.RangeEpoch
	// buffer stops being served only with the incarnation's mutex held.
	buffer *writebuffer.Range

	// The incarnation's mutex guards these fields.
	isDescribed   map[series.StreamID]bool
	load          loadMeter
	flushError    error          // The reason for which the last flush or replay step left the range out.
	flushProgress *flushProgress // Of the last flush or replay step of the range, or nil.
}

func startIncarnation(n *node, journal *cluster.Journal) *incarnation {
	inc := &incarnation{node: n, journal: journal, buffers: writebuffer.NewSet(n.config.BufferLimitBytes),
		ranges: map[uint32]*ownedRange{}, version: 1, nextGroup: make(chan string, 1), producers: map[uint64]*writeSession{}}
	inc.ctx, inc.stop = context.WithCancel(context.Background())
	inc.storeGate = n.newStoreGate(journal.ID)
	inc.writer = writer.Start(inc.ctx, writer.Config{Journal: journal, Scheduler: task.System, Network: peer.NewNetwork(n.Dialer), GetState: n.Config.Snapshot, OnSealed: inc.stop})
	inc.flusher, inc.replay = newFlusher(inc), newReplayer(inc)
	go n.Config.Follow(inc.ctx, inc.applyState)
	inc.isApplyDue = clock.NewSignal()
	go func() {
		for inc.isApplyDue.Wait(inc.ctx) {
			inc.buffers.ApplyQueued()
		}
	}()
	go inc.flusher.run()
	go inc.replay.run()
	for member := range n.Config.Snapshot().ListMembers(journal.Group) {
		go inc.holdPresence(member)
	}
	go inc.runGarbageCollector()
	inc.recentRate.addSample(time.Now(), 0)
	go clock.Repeat(inc.ctx, loadTickInterval, inc.advanceLoad)
	return inc
}

// applyState starts to serve the ranges that were assigned to this node, and
// drops those that it has handed off. A range accepts writes before its replay.
func (inc *incarnation) applyState(state *cluster.State) {
	if !state.IsOpen(inc.journal.ID) {
		inc.stop()
		return
	}
	changed := state.ListChangedRanges(inc.appliedState)
	inc.appliedState = state
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	for _, record := range changed {
		if owned := inc.ranges[record.Index]; owned != nil && owned.Epoch != record.Epoch {
			inc.version++
			inc.buffers.Remove(owned.buffer)
			delete(inc.ranges, record.Index)
		}
		if record.Owner != inc.journal.ID {
			continue
		}
		if inc.ranges[record.Index] == nil {
			key := cluster.RangeEpoch{Range: record.Index, Epoch: record.Epoch}
			owned := &ownedRange{RangeEpoch: key, buffer: inc.buffers.Add(key), isDescribed: map[series.StreamID]bool{}}
			inc.ranges[record.Index] = owned
		}
		if len(record.Pending) > 0 {
			inc.replay.hasWork.Notify()
		}
	}
	inc.revision = state.Revision
	inc.rangesChanged.Notify()
}

// waitForRanges calls isSettled, with the mutex held, after each change of the
// served ranges, until it returns true or ctx ends.
func (inc *incarnation) waitForRanges(ctx context.Context, isSettled func() bool) {
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	for !isSettled() && ctx.Err() == nil && inc.ctx.Err() == nil {
		changed := inc.rangesChanged.Next()
		inc.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-inc.ctx.Done():
		}
		inc.mutex.Lock()
	}
}

// closeSegment ends the journal's segment, and runs action with its last
// sequence number, after the earlier mutations are applied and before the later ones.
func (inc *incarnation) closeSegment(action func(last uint64)) error {
	done := make(chan struct{})
	inc.writer.CloseSegment(func(last uint64) {
		action(last)
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-inc.ctx.Done():
		return cluster.ErrFenced
	}
}
