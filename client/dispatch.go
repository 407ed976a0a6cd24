package client

import (
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/batch"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const (
	superviseInterval = 50 * time.Millisecond
	// A range that its owner refused waits this long, unless its route changes.
	parkDuration = 100 * time.Millisecond
	// After staleRouteTimeout without progress, the routes are fetched from
	// another node. After sessionTimeout, the connection is replaced.
	staleRouteTimeout   = 300 * time.Millisecond
	sessionTimeout      = 5 * time.Second
	maxTimeoutDoublings = 2
	partOverheadBytes   = 192
	// The caller of a write sends to a node with this few unacknowledged parts
	// itself, which is cheaper than waking a goroutine. Behind a longer queue, the
	// goroutine combines parts into fewer requests.
	maxInlineQueueLength = 3
)

// operation is a mutation before it is split and encoded.
type operation struct {
	kind     pb.Mutation_Kind
	frames   batch.Frames
	interval *pb.Interval
}

// part is the mutation of one shard that belongs to one write.
type part struct {
	mutation pb.Mutation
	shard    *shard
	// ack is nil once the part has expired. Such a part was sent, and stays in its
	// queue only until the session counts it or ends.
	ack *Ack
}

func (p *part) sizeBytes() int64 { return int64(len(p.mutation.Points) + partOverheadBytes) }

func (p *part) markMayBeStored() {
	if p.ack != nil {
		p.ack.mayBeStored = true
	}
}

// dispatch splits op by destination and queues the parts.
func (w *Writer) dispatch(target *layout, op operation, ack *Ack) {
	for _, shard := range w.split(target) {
		if op.kind != pb.Mutation_KIND_POINTS {
			w.enqueue(&part{pb.Mutation{Kind: op.kind, Interval: op.interval}, shard, ack})
			continue
		}
		w.dispatchFrames(shard, op.frames, ack)
	}
}

// dispatchFrames divides frames that exceed one block by column, which keeps the write
// atomic for each stream. It divides them by time only if a single column exceeds a block.
func (w *Writer) dispatchFrames(s *shard, frames batch.Frames, ack *Ack) {
	frameCount, step := len(frames.Times), batch.MaxPoints/len(s.indexes)
	if step < frameCount && frameCount <= batch.MaxPoints {
		for _, half := range s.getHalves() {
			w.dispatchFrames(half, frames, ack)
		}
		return
	}
	for start := 0; start < frameCount; start += step {
		block := batch.Encode(frames.Slice(start, min(start+step, frameCount)), s.indexes)
		w.enqueue(&part{pb.Mutation{Points: block}, s, ack})
	}
}

func (w *Writer) enqueue(p *part) {
	p.ack.pendingCount++
	w.bufferedBytes += p.sizeBytes()
	destination := w.getLink(p.shard.address)
	if len(destination.queue) == 0 {
		destination.progressAt = p.ack.submittedAt
	}
	destination.queue = append(destination.queue, p)
	if w.isSubmitting && destination.conn != nil && len(destination.queue) <= maxInlineQueueLength {
		w.idleLinks = append(w.idleLinks, destination)
	} else {
		destination.hasWork.Notify()
	}
}

// retire removes the accounting of a part that has left its queue.
func (w *Writer) retire(p *part) {
	w.bufferedBytes -= p.sizeBytes()
	w.bufferShrank.Notify()
	if p.ack != nil {
		p.ack.release()
	}
}

func (w *Writer) recordFailure(ack *Ack, failure *series.Error) {
	ack.failure, w.failedAck = failure, ack
}

func (w *Writer) failQueue(l *link, failure *series.Error) {
	for _, p := range w.takeQueue(l) {
		w.recordFailure(p.ack, failure)
		w.retire(p)
	}
}

// requeue dispatches the parts of l again, in order. It encodes a part again only
// if its columns have several destinations, because that delays every write.
func (w *Writer) requeue(l *link) {
	var block batch.Block
	for _, p := range w.takeQueue(l) {
		if w.isCurrent(p.shard) {
			w.enqueue(p)
		} else if shards := w.split(&p.shard.layout); len(shards) == 1 {
			p.shard = shards[0]
			w.enqueue(p)
		} else {
			op := operation{kind: p.mutation.Kind, interval: p.mutation.Interval}
			if op.kind == pb.Mutation_KIND_POINTS {
				_ = block.Parse(p.mutation.Points, len(p.shard.columns)) // dispatch encoded it.
				op.frames = block.Frames()
			}
			w.dispatch(&p.shard.layout, op, p.ack)
		}
		w.retire(p)
	}
}

// expire fails the parts of l that are older than RetryTimeout. It keeps the
// session: under continuous writes, some part expires at every call, and a new
// session each time might never get as far as an acknowledgement.
func (w *Writer) expire(l *link, now time.Time) {
	kept := l.queue[:0]
	for index, p := range l.queue {
		if p.ack != nil && now.Sub(p.ack.submittedAt) > w.options.RetryTimeout {
			w.recordFailure(p.ack, l.describeTimeout(w.options.RetryTimeout))
			if index >= l.sentCount {
				w.retire(p)
				continue
			}
			p.ack.mayBeStored = true
			p.ack.release()
			p.ack = nil
		}
		kept = append(kept, p)
	}
	clear(l.queue[len(kept):])
	l.queue = kept
}

// reroute follows a change of table or parkedUntil. A queue with a part whose
// destination changed is sent again as a whole before any newer write, so that
// a retry never overtakes a later write to the same stream.
func (w *Writer) reroute() {
	w.version++
	isCurrent := map[*shard]bool{}
	for _, l := range w.listLinks() {
		if slices.ContainsFunc(l.queue, func(p *part) bool {
			if !isCurrent[p.shard] {
				isCurrent[p.shard] = w.isCurrent(p.shard)
			}
			return !isCurrent[p.shard]
		}) {
			w.requeue(l)
		}
	}
}

// park holds back the ranges that a node refused, so that its other ranges continue.
func (w *Writer) park(ranges []uint32) {
	for _, index := range ranges {
		w.parkedUntil[index] = time.Now().Add(parkDuration)
	}
	w.reroute()
}

// supervise applies route changes and timeouts until the Writer is closed.
func (w *Writer) supervise(table *routeTable) {
	defer w.Close()
	ticker := time.NewTicker(superviseInterval)
	defer ticker.Stop()
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-table.superseded:
			table = w.client.routes.table()
			w.applyTable(table)
		case now := <-ticker.C:
			w.applyTimeouts(now)
		}
	}
}

func (w *Writer) applyTable(table *routeTable) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.parkedUntil, func(index uint32, _ time.Time) bool {
		return int(index) >= len(table.routes) || table.routes[index].epoch != w.table.routes[index].epoch
	})
	w.table = table
	w.reroute()
	w.removeObsoleteLinks()
}

func (w *Writer) applyTimeouts(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	parkedCount := len(w.parkedUntil)
	maps.DeleteFunc(w.parkedUntil, func(_ uint32, deadline time.Time) bool { return now.After(deadline) })
	if len(w.parkedUntil) < parkedCount {
		w.client.routes.suspect()
		w.reroute()
	}
	for _, l := range w.listLinks() {
		if len(l.queue) == 0 {
			continue
		}
		if w.options.RetryTimeout > 0 {
			w.expire(l, now)
		}
		if now.Sub(l.progressAt) > staleRouteTimeout {
			w.client.routes.suspect()
		}
		// The timeout grows, so that a node which is only slow can acknowledge in the end.
		timeout := sessionTimeout << min(l.timeoutCount, maxTimeoutDoublings)
		if l.sentCount > 0 && now.Sub(l.progressAt) > timeout && now.Sub(l.connectedAt) > timeout {
			l.timeoutCount++
			w.requeue(l)
		}
	}
}
