package client

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxGatheredPoints bounds what is encoded while the Writer's mutex is held.
	maxGatheredPoints = 4000
	maxGatheredSets   = 64
)

// gatheredFrames has the calls of StreamSets that wait for the queue's next round. The queue would join them too, but only after each
// was divided among all of its owners. A backlog of such parts costs more than its points, and so keeps a busy producer behind.
type gatheredFrames struct {
	// sets share no stream, so the order between them has no effect.
	sets       []gatheredSet
	pointCount int
	// streams has those of sets[:indexedCount].
	streams      map[series.StreamID]bool
	indexedCount int
}

// gatheredSet has the calls of one StreamSet and run, which share one Ack.
type gatheredSet struct {
	ack    *Ack
	layout *producer.Layout
	run    series.RunID
	frames batch.Frames
}

func (g *gatheredFrames) findSet(layout *producer.Layout) int {
	return slices.IndexFunc(g.sets, func(set gatheredSet) bool { return set.layout == layout })
}

// sharesStream reports whether a gathered set has a stream of layout.
func (g *gatheredFrames) sharesStream(layout *producer.Layout) bool {
	if len(g.sets) == 0 {
		return false
	}
	if g.streams == nil {
		g.streams = map[series.StreamID]bool{}
	}
	for ; g.indexedCount < len(g.sets); g.indexedCount++ {
		indexed := g.sets[g.indexedCount].layout
		for column := range indexed.GetColumnCount() {
			g.streams[indexed.GetStreamID(column)] = true
		}
	}
	for column := range layout.GetColumnCount() {
		if g.streams[layout.GetStreamID(column)] {
			return true
		}
	}
	return false
}

// addSet reuses the memory of an earlier round, and returns the index of the new set.
func (g *gatheredFrames) addSet(ack *Ack, layout *producer.Layout, run series.RunID) int {
	index := len(g.sets)
	g.sets = slices.Grow(g.sets, 1)[:index+1]
	set := &g.sets[index]
	set.ack, set.layout, set.run, set.frames.ColumnCount = ack, layout, run, layout.GetColumnCount()
	return index
}

// gatherFrames copies frames. It requires the mutex.
func (w *Writer) gatherFrames(now time.Time, layout *producer.Layout, run series.RunID, frames batch.Frames) *Ack {
	gathered := &w.gathered
	index := gathered.findSet(layout)
	canJoin := (index >= 0 && gathered.sets[index].run == run) || (index < 0 && len(gathered.sets) < maxGatheredSets && !gathered.sharesStream(layout))
	if !canJoin || gathered.pointCount+len(frames.Values) > maxGatheredPoints {
		w.submitGatheredFrames(now)
		index = -1
	}
	if index < 0 {
		index = gathered.addSet(w.newAck(), layout, run)
	}
	set := &gathered.sets[index]
	set.frames.Times = append(set.frames.Times, frames.Times...)
	set.frames.Values = append(set.frames.Values, frames.Values...)
	gathered.pointCount += len(frames.Values)
	ack := set.ack
	if w.queue.IsRoundDue(now) {
		w.submitGatheredFrames(now)
	}
	return ack
}

// submitGatheredFrames precedes whatever must follow the earlier calls. It requires the mutex.
func (w *Writer) submitGatheredFrames(now time.Time) {
	gathered := &w.gathered
	if len(gathered.sets) == 0 {
		return
	}
	writes := make([]*producer.Write, 0, maxGatheredSets)
	for index, set := range gathered.sets {
		write := &set.ack.write
		*write = producer.MakeWrite(w.queue.GetRouting(), set.ack)
		write.Run = set.run
		write.AddFrames(set.layout, set.frames)
		writes = append(writes, write)
		gathered.sets[index] = gatheredSet{frames: set.frames.Slice(0, 0)}
	}
	w.queue.Submit(now, writes...)
	clear(gathered.streams)
	*gathered = gatheredFrames{sets: gathered.sets[:0], streams: gathered.streams}
}
