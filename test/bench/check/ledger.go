// Package check compares query results with the writes that were sent and
// acknowledged. It stores one record for each batch, and recomputes the points.
//
// Invariant: a query must return each point that was acknowledged before the
// query started, exactly once and bit for bit, and may return any point that
// was sent before it ended.
package check

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/series"
)

// Version distinguishes the two sets of values that a batch can be written with.
type Version int

// The versions. One producer writes Provisional before Final.
const (
	Provisional Version = iota
	Final
)

// MakeProvisional returns the provisional value of a point whose final value is given.
func MakeProvisional(final float64) float64 { return final + 1 }

// Ledger records the batches of one collector. Batch N has the FramesPerBatch
// frames that are N batches after LiveIndex, or N+1 batches before it if
// Descending is true. It is safe for concurrent use.
type Ledger struct {
	Fleet          synth.Fleet
	Clock          synth.Clock
	LiveIndex      int64
	FramesPerBatch int64
	Descending     bool

	mutex   sync.RWMutex
	batches []batchRecord
}

type batchRecord struct {
	isSent [2]bool
	// sentAt is the first send of any version, relative to epoch.
	sentAt time.Duration
	// acknowledgedAt is the earliest acknowledgement, relative to epoch, or 0.
	acknowledgedAt [2]time.Duration
}

// epoch makes times monotonic and free of pointers.
var epoch = time.Now().Add(-time.Hour)

// FirstIndex returns the index of the first frame of batch.
func (l *Ledger) FirstIndex(batch int64) int64 {
	if l.Descending {
		return l.LiveIndex - (batch+1)*l.FramesPerBatch
	}
	return l.LiveIndex + batch*l.FramesPerBatch
}

// RecordSend must be called before a version of batch is sent.
func (l *Ledger) RecordSend(batch int64, version Version) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for int64(len(l.batches)) <= batch {
		l.batches = append(l.batches, batchRecord{})
	}
	record := &l.batches[batch]
	record.isSent[version], record.sentAt = true, cmp.Or(record.sentAt, time.Since(epoch))
}

// RecordAck records that a version of batch was acknowledged for all streams.
// isFirst is false if any version of it was acknowledged before.
func (l *Ledger) RecordAck(batch int64, version Version, at time.Time) (isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	times := &l.batches[batch].acknowledgedAt
	isFirst = *times == [2]time.Duration{}
	if times[version] == 0 {
		times[version] = at.Sub(epoch)
	}
	return isFirst
}

// Frames is the interval [Start, End) of frame indexes.
type Frames struct{ Start, End int64 }

// Stream is a stream with the record of its writes.
type Stream struct {
	synth.Channel
	Ledger *Ledger
	// Preloaded holds the frames that were acknowledged before any query. They precede the live frames.
	Preloaded Frames
}

// Extent returns the smallest interval that contains every frame sent so far.
func (s *Stream) Extent() Frames {
	l := s.Ledger
	l.mutex.RLock()
	sentCount := int64(len(l.batches)) * l.FramesPerBatch
	l.mutex.RUnlock()
	switch {
	case l.Descending:
		return Frames{l.LiveIndex - sentCount, l.LiveIndex}
	case s.Preloaded != Frames{}:
		return Frames{s.Preloaded.Start, l.LiveIndex + sentCount}
	default:
		return Frames{l.LiveIndex, l.LiveIndex + sentCount}
	}
}

// Interval returns the time interval that contains exactly the given frames.
func (s *Stream) Interval(frames Frames) series.Interval {
	return series.Interval{Start: s.Ledger.Clock.Time(frames.Start), End: s.Ledger.Clock.Time(frames.End)}
}

// rule says which answers are correct for one point. Zero means that it must be absent.
type rule uint8

const (
	isRequired rule = 1 << iota
	allowsProvisional
	allowsFinal
)

func (r batchRecord) getRule(queryStart time.Duration) (result rule) {
	isAcknowledged := func(version Version) bool {
		return r.acknowledgedAt[version] != 0 && r.acknowledgedAt[version] <= queryStart
	}
	if isAcknowledged(Final) {
		return isRequired | allowsFinal
	}
	if isAcknowledged(Provisional) {
		result |= isRequired
	}
	if r.isSent[Provisional] {
		result |= allowsProvisional
	}
	if r.isSent[Final] {
		result |= allowsFinal
	}
	return result
}

// Expected is the set of correct answers to a query. Its zero value is ready for Load.
type Expected struct {
	name   string
	times  []int64
	values []float64
	rules  []rule
}

// AllowExpiry accepts the absence of the points before cutoffNs. Call it after Load.
func (e *Expected) AllowExpiry(cutoffNs int64) {
	for index := 0; index < len(e.times) && e.times[index] < cutoffNs; index++ {
		e.rules[index] &^= isRequired
	}
}

// Load sets e for a query of the given frames of stream that started at
// queryStart and has ended. It reuses the memory of e.
func (e *Expected) Load(stream *Stream, frames Frames, queryStart time.Time) {
	l, count := stream.Ledger, int(frames.End-frames.Start)
	e.name = stream.Stream.Name
	e.times = slices.Grow(e.times[:0], count)[:count]
	e.values = slices.Grow(e.values[:0], count)[:count]
	e.rules = slices.Grow(e.rules[:0], count)[:count]
	l.Clock.Fill(frames.Start, e.times)
	l.Fleet.NewGenerator(stream.Channel).Fill(frames.Start, e.values)

	clear(e.rules)
	setRules := func(start, end int64, value rule) {
		for index := max(start, frames.Start); index < min(end, frames.End); index++ {
			e.rules[index-frames.Start] = value
		}
	}
	setRules(stream.Preloaded.Start, stream.Preloaded.End, isRequired|allowsFinal)
	firstBatch, lastBatch := (frames.Start-l.LiveIndex)/l.FramesPerBatch, (frames.End-l.LiveIndex)/l.FramesPerBatch
	if l.Descending {
		firstBatch, lastBatch = -lastBatch, -firstBatch
	}
	start := queryStart.Sub(epoch)
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for batch := max(firstBatch, 0); batch <= min(lastBatch, int64(len(l.batches))-1); batch++ {
		first := l.FirstIndex(batch)
		setRules(first, first+l.FramesPerBatch, l.batches[batch].getRule(start))
	}
}
