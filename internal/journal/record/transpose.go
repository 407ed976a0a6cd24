package record

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// maxBatchPoints is the length at which an Applier ends a batch of points. It bounds the decoded values in memory.
const maxBatchPoints = 1 << 17

// maxColumnsInTurn bounds the quadratic cost of canApplyInTurn.
const maxColumnsInTurn = 8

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
	id           uint64 // It lets a tile recognize the layout without retaining it.
	definedCount int    // The columns that belong to a stream of the Transposer.
	steps        []step
	frameCount   int
	// isMixed reports that a step has no points, or that the steps differ in their run.
	isMixed bool
}

// NewSteps returns a layout of columnCount columns, for Transposer.DefineColumn.
func NewSteps(columnCount int) *Steps {
	return &Steps{id: lastStepsID.Add(1), columnCount: columnCount}
}

var lastStepsID atomic.Uint64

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
		layout.frameCount += len(next.block.Times)
	}
	layout.isMixed = layout.isMixed || next.other != nil || (len(layout.steps) > 0 && next.run != layout.steps[0].run)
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
	// tiles has one tile for the first layout of a stream, and one for its others.
	tiles [2]tile
}

// Apply applies the mutations of a stream to buffer, in journal order.
func (a *Applier) Apply(sources Sources, buffer *memtable.Buffer) {
	columns := append(append(make([]column, 0, len(a.tiles)), sources.first), sources.others...)
	columns = slices.DeleteFunc(columns, func(source column) bool { return len(source.layout.steps) == 0 })
	if !canApplyInTurn(columns) {
		a.applyInterleaved(columns, buffer)
		columns = nil
	}
	for index, source := range columns {
		if !source.layout.isUniform() {
			for stepIndex := range source.layout.steps {
				a.applyStep(source, &source.layout.steps[stepIndex], buffer)
			}
			continue
		}
		a.selectRun(source.layout.steps[0].run, buffer)
		times, values := a.tiles[min(index, 1)].getColumn(source.layout, int(source.lastIndex))
		a.times, a.values = append(a.times, times...), append(a.values, values...)
		a.endBatchIfFull(buffer)
	}
	a.endBatch(buffer)
}

// isUniform reports whether s is one batch of points of one run.
func (s *Steps) isUniform() bool { return !s.isMixed && s.frameCount <= maxBatchPoints }

// canApplyInTurn reports whether the steps of each column may all precede those of the next.
// That is so if they do in the journal, or if they belong to different runs, as those of a pair of collectors do.
func canApplyInTurn(columns []column) bool {
	if len(columns) > maxColumnsInTurn {
		return false
	}
	for index, later := range columns {
		for _, earlier := range columns[:index] {
			first, last := &later.layout.steps[0], &earlier.layout.steps[len(earlier.layout.steps)-1]
			areOtherRuns := !earlier.layout.isMixed && !later.layout.isMixed && first.run != last.run && !first.run.IsZero() && !last.run.IsZero()
			if first.order < last.order && !areOtherRuns {
				return false
			}
		}
	}
	return true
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
		a.selectRun(next.run, buffer)
		a.times, a.values = next.block.AppendColumn(a.times, a.values, int(source.lastIndex))
		a.endBatchIfFull(buffer)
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

func (a *Applier) selectRun(run series.RunID, buffer *memtable.Buffer) {
	if run != a.run {
		a.endBatch(buffer)
		a.run = run
	}
}

func (a *Applier) endBatchIfFull(buffer *memtable.Buffer) {
	if len(a.times) >= maxBatchPoints {
		a.endBatch(buffer)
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
