package writebuffer

import (
	"slices"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// A query of a few streams copies their points from the queue. Applying all of it would delay the
// query by tens of milliseconds, and give every stream a short run. See journal/decisions/cost-of-grid.md.
const (
	maxQueueReadStreams = 8
	maxQueueReadPoints  = 1 << 16
	// After maxQueueReads of the same mutations, applying them is cheaper.
	maxQueueReads = 32
)

// selectedStream is a stream of one epoch of its range.
type selectedStream struct {
	owner *Range
	id    series.StreamID
}

// snapshotWithQueue returns the result of takeSnapshot for each range of query as if ApplyQueued had
// preceded it. It returns nil if that needs the application itself, or a wait for an undo.
func (b *Set) snapshotWithQueue(query Query) (snapshots []rangeSnapshot) {
	selected := query.listFewStreams()
	if selected == nil {
		return nil
	}
	_, unlock := b.lockUrgently()
	defer unlock()
	b.queueMutex.Lock()
	mutations := b.queue.mutations
	b.queueMutex.Unlock()
	if b.queueReadCount++; b.queueReadCount > maxQueueReads {
		return nil
	}
	queued, ok := copyQueuedPoints(mutations, selected)
	if !ok {
		return nil
	}
	for _, r := range query.Ranges {
		taken := r.takeSnapshot(query)
		if taken.undoDone != nil {
			return nil
		}
		for stream, delta := range queued {
			if stream.owner == r {
				taken.deltas[stream.id] = append(slices.Clip(taken.deltas[stream.id]), delta)
			}
		}
		snapshots = append(snapshots, taken)
	}
	return snapshots
}

// listFewStreams returns nil unless q names at most maxQueueReadStreams, and needs their points.
func (q Query) listFewStreams() (selected []selectedStream) {
	for _, r := range q.Ranges {
		ids := q.Streams[r.Range]
		if q.OmitsPoints || ids == nil || len(selected)+len(ids) > maxQueueReadStreams {
			return nil
		}
		for _, id := range ids {
			selected = append(selected, selectedStream{r, id})
		}
	}
	return selected
}

// copyQueuedPoints fails if a selected stream has a mutation without points, or all have more than maxQueueReadPoints.
func copyQueuedPoints(mutations []Mutation, selected []selectedStream) (_ map[selectedStream]memtable.Delta, ok bool) {
	var transposer record.Transposer[selectedStream]
	layouts := map[*Columns]*record.Steps{}
	for _, bound := range mutations {
		steps, isKnown := layouts[bound.Columns]
		if !isKnown {
			steps = bound.Columns.defineSelected(&transposer, selected)
			layouts[bound.Columns] = steps
		}
		if steps == nil {
			continue
		}
		if !bound.Kind.HasPoints() || transposer.Add(steps, bound.Mutation) != nil || transposer.Size().PointCount > maxQueueReadPoints {
			return nil, false
		}
	}
	deltas := map[selectedStream]memtable.Delta{}
	worker := record.Applier{AppendOrdinary: (*memtable.Buffer).Append}
	for _, stream := range transposer.Streams {
		var buffer memtable.Buffer
		if worker.Apply(stream.Sources, &buffer); !buffer.IsEmpty() {
			deltas[stream.Key] = buffer.Take()
		}
	}
	return deltas, true
}

// defineSelected returns nil if c has none of selected.
func (c *Columns) defineSelected(transposer *record.Transposer[selectedStream], selected []selectedStream) (steps *record.Steps) {
	for column, id := range c.ids {
		if stream := (selectedStream{c.ranges[column], id}); slices.Contains(selected, stream) {
			if steps == nil {
				steps = record.NewSteps(len(c.ids))
			}
			transposer.DefineColumn(steps, column, stream)
		}
	}
	return steps
}
