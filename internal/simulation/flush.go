package simulation

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	flushCheckInterval = 200 * time.Millisecond
	flushRetryDelay    = 100 * time.Millisecond
	sliceReadTimeout   = 500 * time.Millisecond
)

func (n *node) runFlushes() {
	for dueAt := n.now + n.drawDuration(0, n.settings.flushInterval); ; n.sleep(n.drawDuration(0, 2*flushCheckInterval)) {
		if n.unflushedBytes > 0 && (n.now >= dueAt || protocol.IsFlushNeeded(n.appender.Usage(), n.unflushedBytes)) {
			n.flush()
			dueAt = n.now + n.settings.flushInterval
		}
	}
}

func (n *node) flush() {
	var frozen *writebuffer.Frozen
	var flushedBytes int64
	n.closeSegment(func(last uint64) {
		frozen, flushedBytes = n.buffers.EnqueueFreeze(n.mirror, last).Wait(), n.unflushedBytes
	})
	for updates := frozen.ListUpdates(n.mirror); len(updates) > 0; updates = frozen.ListUpdates(n.mirror) {
		n.commitUpdates(updates)
	}
	n.sleep(n.drawLatency(0, 100*time.Microsecond))
	if frozen.Drop(); frozen.IsComplete {
		n.unflushedBytes -= flushedBytes
	}
}

// commitUpdates stores and commits the new roots. It sleeps after a failure.
func (n *node) commitUpdates(updates []writebuffer.Update) {
	n.sleep(n.drawLatency(time.Millisecond, 30*time.Millisecond))
	if len(updates) == 0 || n.now < n.blockedUntil[route{n.host.index, objectStoreIndex}] {
		n.status.FlushFailingMs = int64(len(updates))
		n.sleep(flushRetryDelay)
		return
	}
	flushes := make([]cluster.Flush, len(updates))
	for position, update := range updates {
		flushes[position] = cluster.Flush{Base: update.Base, Root: n.storeRoot(update), Sequence: update.Sequence}
	}
	if n.update(cluster.CommitFlushes(n.journal.ID, flushes)) != nil {
		n.count("flushes refused by a seal")
		n.sleep(flushRetryDelay)
	}
	n.status.FlushCount, n.status.FlushFailingMs = n.status.FlushCount+1, 0
}

func (n *node) runReplay() {
	isPending := func(r *cluster.Range) bool { return r.Owner == n.journal.ID && len(r.Pending) > 0 }
	for n.waitUntil(noTimeout, func() bool { return slices.ContainsFunc(n.mirror.Ranges, isPending) }) {
		var updates []writebuffer.Update
		for state, index := n.mirror, 0; index < len(state.Ranges); index++ {
			if base := state.Ranges[index]; isPending(base) {
				if update, ok := n.readSlice(state, base); ok {
					updates = append(updates, update)
				}
			}
		}
		n.commitUpdates(updates)
	}
}

// readSlice reads the first pending slice of base, or a prefix of it, from any replicas.
func (n *node) readSlice(state *cluster.State, base *cluster.Range) (update writebuffer.Update, ok bool) {
	cursor, deltas := protocol.NewSliceCursor(base), writebuffer.Deltas{}
	members := n.groups[state.Journals[base.Pending[0].Journal].Group]
	for _, member := range n.random.Perm(len(members)) {
		if cursor.IsDone() || (cursor.Last > base.Flushed.Sequence && n.drawChance(0.5)) {
			break
		}
		request := cursor.MakeRequest()
		responses := call(n.process, members[member].host, sliceReadTimeout, func(r *replica, reply func(*[]*pb.ReadSliceResponse)) {
			r.spawn(func() { reply(new(r.readSlice(request))) })
		})
		if responses == nil {
			continue
		}
		for _, response := range truncateAtRandom(n.simulation, *responses) {
			n.requireNoError(cursor.Advance(response))
			for _, block := range response.Blocks {
				n.requireNoError(segment.AppendDeltas(deltas, block))
			}
		}
	}
	return writebuffer.Update{Base: base, Deltas: deltas, Sequence: cursor.Last}, cursor.IsDone() || cursor.Last > base.Flushed.Sequence
}
