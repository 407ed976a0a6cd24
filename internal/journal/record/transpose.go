package record

import (
	"cmp"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// maxBatchPoints is the length at which an Applier ends a batch of points. It bounds the decoded values in memory.
const maxBatchPoints = 1 << 17

// Transposer regroups mutations, each of which touches many streams, by stream.
// A stream's buffer then receives one long batch, where frames would cost a cache
// miss for each point. Key identifies a stream. The zero value is ready.
type Transposer[Key comparable] struct {
	// Streams is in the order of first occurrence, in which neighbors read the same cache lines.
	Streams   []Stream[Key]
	positions map[Key]int
	validator Validator
	arena     batch.Arena
	stepCount int
	size      DecodedSize
}

// Stream is a stream and its mutations.
type Stream[Key comparable] struct {
	Key Key
	Sources
}

// Sources is the columns in which a stream occurs.
type Sources struct {
	first  column
	others []column
}

func (s *Sources) add(added column) {
	previous := &s.first
	if len(s.others) > 0 {
		previous = &s.others[len(s.others)-1]
	}
	if previous.layout == added.layout {
		previous.lastIndex = added.lastIndex
	} else {
		s.others = append(s.others, added)
	}
}

// Steps is the mutations of one layout.
type Steps struct {
	columnCount  int
	definedCount int // The columns that belong to a stream of the Transposer.
	steps        []step
	// frames holds the steps that are unpacked frames, the usual shape of live data.
	frames batch.Matrix
	// hasSeveralRuns reports that the steps differ in their run.
	hasSeveralRuns bool
}

// NewSteps returns a layout of columnCount columns, for Transposer.DefineColumn.
func NewSteps(columnCount int) *Steps { return &Steps{columnCount: columnCount} }

// column locates a stream in a layout. If the layout repeats the stream, the
// first column supplies its metadata, and the last overwrites the others' points.
type column struct {
	layout                *Steps
	firstIndex, lastIndex int32
}

type step struct {
	order int
	block batch.Block
	run   series.RunID
	other *pb.Mutation // Nil for points.
}

// Reset empties the Transposer, and keeps its memory.
func (t *Transposer[Key]) Reset() {
	clear(t.Streams)
	clear(t.positions)
	t.Streams = t.Streams[:0]
	t.arena.Reset()
	t.size = DecodedSize{}
}

// Size returns the decoded size of the columns and mutations since the last Reset.
func (t *Transposer[Key]) Size() DecodedSize { return t.size }

// Define adds a layout whose columns are the streams keys.
func (t *Transposer[Key]) Define(keys []Key) *Steps {
	layout := NewSteps(len(keys))
	for index, key := range keys {
		t.DefineColumn(layout, index, key)
	}
	return layout
}

// DefineColumn assigns a column of layout to the stream key. The calls for one
// layout must be consecutive, with ascending indexes. Other columns are ignored.
func (t *Transposer[Key]) DefineColumn(layout *Steps, index int, key Key) {
	if t.positions == nil {
		t.positions = make(map[Key]int, layout.columnCount)
	}
	layout.definedCount++
	t.size.Add(measureLayout(1))
	added := column{layout: layout, firstIndex: int32(index), lastIndex: int32(index)}
	if position, ok := t.positions[key]; ok {
		t.Streams[position].add(added)
		return
	}
	t.positions[key] = len(t.Streams)
	t.Streams = append(t.Streams, Stream[Key]{key, Sources{first: added}})
}

// Add adds the next mutation, without decoding its values. It rejects a nil layout.
func (t *Transposer[Key]) Add(layout *Steps, mutation *pb.Mutation) error {
	if layout == nil {
		layout = &Steps{}
	}
	if _, err := t.validator.Validate(mutation, layout.columnCount); err != nil {
		return err
	}
	t.size.Add(MeasureMutation(mutation, layout.definedCount))
	next := step{order: t.stepCount, other: mutation}
	if t.stepCount++; mutation.Kind.HasPoints() {
		next.other, next.block, next.run = nil, t.validator.block.Clone(&t.arena), mutation.GetRunID()
		layout.hasSeveralRuns = layout.hasSeveralRuns || len(layout.steps) > 0 && next.run != layout.steps[0].run
		if layout.columnCount > 1 {
			layout.frames.Add(&next.block)
		}
	}
	layout.steps = append(layout.steps, next)
	return nil
}

// Applier applies the mutations of one stream after another. Several Appliers
// may work on different streams of one Transposer at the same time.
type Applier struct {
	// AppendOrdinary is Buffer.Append or Buffer.AppendChunks.
	AppendOrdinary func(buffer *memtable.Buffer, times []int64, values []float64)
	run            series.RunID
	times          []int64
	values         []float64
}

// Apply applies the mutations of a stream to buffer, in journal order.
func (a *Applier) Apply(sources Sources, buffer *memtable.Buffer) {
	switch first := sources.first; {
	case sources.others != nil:
		a.applyInterleaved(slices.Concat([]column{first}, sources.others), buffer)
	case len(first.layout.steps) == 0:
	case first.layout.frames.BlockCount() == len(first.layout.steps) && first.layout.frames.FrameCount() <= maxBatchPoints && !first.layout.hasSeveralRuns:
		a.run = first.layout.steps[0].run
		a.times, a.values = first.layout.frames.AppendColumn(a.times, a.values, int(first.lastIndex))
	default:
		for index := range first.layout.steps {
			a.applyStep(first, &first.layout.steps[index], buffer)
		}
	}
	a.endBatch(buffer)
}

func (a *Applier) applyInterleaved(columns []column, buffer *memtable.Buffer) {
	type columnStep struct {
		column
		*step
	}
	var steps []columnStep
	for _, source := range columns {
		for index := range source.layout.steps {
			steps = append(steps, columnStep{source, &source.layout.steps[index]})
		}
	}
	slices.SortStableFunc(steps, func(a, b columnStep) int { return cmp.Compare(a.order, b.order) })
	for _, next := range steps {
		a.applyStep(next.column, next.step, buffer)
	}
}

func (a *Applier) applyStep(source column, next *step, buffer *memtable.Buffer) {
	if next.other == nil {
		if next.run != a.run {
			a.endBatch(buffer)
			a.run = next.run
		}
		a.times, a.values = next.block.AppendColumn(a.times, a.values, int(source.lastIndex))
		if len(a.times) >= maxBatchPoints {
			a.endBatch(buffer)
		}
		return
	}
	a.endBatch(buffer)
	switch next.other.Kind {
	case pb.Mutation_KIND_DELETE_INTERVAL, pb.Mutation_KIND_DELETE_STREAM:
		buffer.Delete(memtable.MarkedDeletion{
			Mark:          memtable.Mark{ID: series.DeletionID(next.other.DeletionId), Time: next.other.DeletionTime},
			Interval:      next.other.Interval.ToSeries(),
			DeletesStream: next.other.Kind == pb.Mutation_KIND_DELETE_STREAM,
		})
	case pb.Mutation_KIND_UPDATE_TAGS:
		buffer.UpdateTags(next.other.Streams[source.lastIndex].Copy().ToSeries())
	default:
		// A copy, so that the buffer does not retain the frame that the message aliases.
		buffer.Describe(next.other.Streams[source.firstIndex].Copy().ToSeries())
	}
}

func (a *Applier) endBatch(buffer *memtable.Buffer) {
	switch {
	case len(a.times) == 0:
	case a.run.IsZero():
		a.AppendOrdinary(buffer, a.times, a.values)
	default:
		buffer.AppendRun(a.run, a.times, a.values)
	}
	a.times, a.values = a.times[:0], a.values[:0]
}
