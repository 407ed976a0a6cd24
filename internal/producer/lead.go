package producer

import "time"

// A write completes with its slowest link. A node gives each connection equal bytes, so under overload the other
// links would advance by the whole buffer, and use the capacity that the oldest writes of all producers need.
const (
	// maxLeadBytes is the size of the writes by which a link may be ahead of the slowest one.
	maxLeadBytes = 4 << 20
	// A write counts as at most leadStepBytes, and the window advances by at least that.
	leadStepBytes = maxLeadBytes / 8
	// The writes that are under way to a distant node are no backlog, so each latencyPerLead of its shortest latency adds maxLeadBytes.
	latencyPerLead = 20 * time.Millisecond
	maxLeadLatency = 5 * latencyPerLead
)

// leadWindow holds offsets in the sequence of a Queue's writes.
type leadWindow struct {
	// slowest is the link that held the write at oldestOffset when the window last moved, or nil.
	slowest                  *link
	oldestOffset, nextOffset int64
	// distanceBytes is what the latency of slowest adds to maxLeadBytes.
	distanceBytes int64
}

// linkSet is a set of links by their IDs. Beyond 256 links, it can contain some that were not added.
type linkSet [4]uint64

func (s *linkSet) add(l *link) { s[l.id/64] |= 1 << (l.id % 64) }

func (s *linkSet) contains(l *link) bool { return s[l.id/64]&(1<<(l.id%64)) != 0 }

func (w *leadWindow) assignOffset(write *Write) {
	write.offset = w.nextOffset
	w.nextOffset += min(write.blockBytes, leadStepBytes)
}

// isTooFarAhead reports whether the next part of l waits for the slowest link. That
// never holds for a write that does not use that link, or if l has nothing in flight.
func (w *leadWindow) isTooFarAhead(l *link) bool {
	write := l.firstUnsent.write
	return write.offset > w.oldestOffset+maxLeadBytes+w.distanceBytes && l.sentCount > 0 && w.slowest != nil && write.links.contains(w.slowest)
}

// moveLeadWindow finds the slowest link, and schedules the links that no longer wait. It ignores
// a link that has stalled, so that a takeover leaves only the backlog of that link to be sent.
func (q *Queue) moveLeadWindow(now time.Time) {
	w := &q.lead
	if w.nextOffset <= w.oldestOffset+maxLeadBytes/2 {
		return
	}
	stalledBefore := now.Add(-q.paths.GetLateLatency())
	previous, oldestOffset := w.slowest, w.nextOffset
	w.slowest = nil
	for _, l := range q.links {
		p := l.parts.first
		isProgressing := l.session != nil && l.progressAt.After(stalledBefore)
		if isProgressing && p != nil && p.write != nil && p.write.offset < oldestOffset {
			w.slowest, oldestOffset = l, p.write.offset
		}
	}
	if w.slowest == previous && oldestOffset < w.oldestOffset+leadStepBytes {
		return
	}
	w.oldestOffset, w.distanceBytes = oldestOffset, 0
	if w.slowest != nil {
		w.distanceBytes = maxLeadBytes * int64(min(w.slowest.session.minLatency, maxLeadLatency)/latencyPerLead)
	}
	for _, l := range q.links {
		q.scheduleLink(now, l)
	}
}
