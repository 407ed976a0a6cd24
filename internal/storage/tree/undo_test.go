package tree

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// undoRange is a testRange whose model is the replay of all mutations apart from the undone deletions.
type undoRange struct {
	*testRange
	mutations []modelMutation
	undoable  []series.Deletion
	isUndone  map[series.DeletionID]bool
}

type modelMutation struct {
	id       series.StreamID
	run      series.RunID
	points   series.Points
	deletion memtable.MarkedDeletion
}

func (r *undoRange) mutate(g *generator) {
	next := modelMutation{id: testIDs[g.IntN(4)/3]}
	buffer, number := r.getBuffer(next.id), len(r.mutations)+1
	if g.IntN(3) > 0 {
		next.run, next.points = g.makeWrite()
		buffer.Describe(series.Stream{Name: "name", Tags: map[string]string{"name": "name"}})
		appendRun(buffer, next.run, next.points)
	} else {
		mark := memtable.Mark{ID: series.DeletionID(number), Time: int64(number)}
		next.deletion = memtable.MarkedDeletion{Mark: mark, Interval: g.pickInterval()}
		if next.deletion.Interval.Start == next.deletion.Interval.End || g.IntN(5) == 0 {
			next.deletion.Interval, next.deletion.DeletesStream = series.AllTime, true
		}
		buffer.Delete(next.deletion)
		r.undoable = append(r.undoable, series.Deletion{ID: mark.ID, Time: mark.Time, Stream: series.Stream{ID: next.id}})
	}
	r.mutations = append(r.mutations, next)
	switch g.IntN(6) {
	case 0:
		r.flush(Maintenance{})
	case 1:
		r.takeBuffers(true)
	}
}

func (r *undoRange) replayModel() {
	clear(r.models)
	for _, next := range r.mutations {
		switch {
		case len(next.points.Times) > 0:
			r.getModel(next.id).name = "name"
			r.getModel(next.id).write(next.run, next.points)
		case r.isUndone[next.deletion.ID] || r.models[next.id] == nil:
		case next.deletion.DeletesStream:
			delete(r.models, next.id)
		default:
			r.models[next.id].deleteInterval(next.deletion.Interval)
		}
	}
}

// undoRandomly undoes about half of the deletions in small steps, between which it mutates the range.
func (r *undoRange) undoRandomly(g *generator) {
	requested := DeletionSet{}
	r.undoable = slices.DeleteFunc(r.undoable, func(deletion series.Deletion) bool {
		r.isUndone[deletion.ID] = g.IntN(2) == 0
		if r.isUndone[deletion.ID] {
			requested[DeletionKey{deletion.Stream.ID, deletion.ID}] = true
		}
		return r.isUndone[deletion.ID]
	})
	r.undo(requested, 8000, func() {
		if g.IntN(3) == 0 {
			r.mutate(g)
		}
	})
}

// undo flushes steps of about stepBytes, and calls afterStep after each.
func (r *testRange) undo(requested DeletionSet, stepBytes int, afterStep func()) {
	undo, err := r.store.PlanUndo(r.Context(), r.state.Root, requested)
	require.NoError(r, err)
	r.flushAllSteps(undo, stepBytes, afterStep)
}

// stepSource is an Undo or a Preference.
type stepSource interface {
	PrepareStep(ctx context.Context, root []byte, maxBytes int) (UndoStep, error)
	IsFinished() bool
}

func (r *testRange) flushAllSteps(undo stepSource, stepBytes int, afterStep func()) {
	for !undo.IsFinished() {
		step, err := undo.PrepareStep(r.Context(), r.state.Root, stepBytes)
		require.NoError(r, err)
		r.flushCount++
		update := RangeUpdate{RangeState: treeread.RangeState{Root: r.state.Root, Deltas: step.Deltas}, Range: 7, Undone: step.Undone, RestoredExpiries: step.RestoredExpiries, WritesIndex: r.writesIndex}
		roots, err := r.store.Flush(r.Context(), fmt.Sprint("journal/", r.flushCount), []RangeUpdate{update})
		require.NoError(r, err)
		r.state.Root = roots[0]
		afterStep()
	}
}

// collectGarbage deletes the unreachable objects that hints name, and the hints.
func (r *testRange) collectGarbage() {
	var hints, names []string
	for info, err := range r.objects.List(r.Context(), treewalk.HintPrefix) {
		require.NoError(r, err)
		resolved, err := r.store.ResolveHints(r.Context(), info, true)
		require.NoError(r, err)
		hints, names = append(hints, info.Name), append(names, resolved...)
	}
	indexes := readAllIndexes(r, r.store)
	getRoots := func(uint32) [][]byte { return [][]byte{r.state.Root} }
	usages, err := r.store.MeasureUsage(r.Context(), indexes, getRoots, func(treewalk.Usage) bool { return false })
	require.NoError(r, err)
	for position, usage := range usages {
		if usage.IsUnreachable() && slices.Contains(names, indexes[position].Name) {
			hints = append(hints, indexes[position].Name)
		}
	}
	require.NoError(r, r.objects.Delete(r.Context(), hints))
	r.restart()
}

func (r *undoRange) checkList() {
	listed, err := r.store.ListDeletions(r.Context(), r.getSnapshot())
	require.NoError(r, err)
	listIDs := func(deletions []series.Deletion) (ids []series.DeletionID) {
		for _, deletion := range deletions {
			ids = append(ids, deletion.ID)
		}
		return ids
	}
	require.ElementsMatch(r, listIDs(r.undoable), listIDs(listed))
}

func TestUndoGivesTheContentWithoutTheUndoneDeletions(t *testing.T) {
	runSeeds(t, func(base *testRange, g *generator) {
		r := &undoRange{testRange: base, isUndone: map[series.DeletionID]bool{}}
		r.version1FlushCount = 0
		for round := range 4 {
			for range 16 {
				r.mutate(g)
			}
			r.checkList()
			r.flush(Maintenance{})
			if round == 2 {
				r.addIndex() // The undo records then have subtrees with and without sections.
			}
			r.collectGarbage()
			r.undoRandomly(g)
			r.replayModel()
			r.checkContent()
		}
		r.flush(Maintenance{})
		for _, time := range []int{len(r.mutations) / 2, len(r.mutations) + 1} {
			r.flush(Maintenance{ForgetDeletionsBefore: int64(time)})
			r.collectGarbage()
		}
		r.undoable = nil
		r.checkList()
		r.checkContent()
		var stored []string
		for _, info := range listObjects(r, r.objects) {
			stored = append(stored, info.Name)
		}
		require.ElementsMatch(r, slices.Collect(maps.Keys(r.verify().ReachableBytes)), stored)
	})
}

func TestUndoLogOfManyPagesExpiresFromItsStart(t *testing.T) {
	const streamCount, flushCount = 500, 4
	r := newTestRange(t, defaultShape)
	for time := range int64(flushCount) {
		for index := range streamCount {
			deletion := memtable.MarkedDeletion{Mark: memtable.Mark{ID: series.DeletionID(time), Time: time + 1}, DeletesStream: true}
			r.getBuffer(series.IDFromName(fmt.Sprint(index))).Delete(deletion)
		}
		r.flush(Maintenance{})
	}
	for time := range flushCount + 1 {
		r.flush(Maintenance{ForgetDeletionsBefore: int64(time + 1)})
		r.collectGarbage()
		listed, err := r.store.ListDeletions(t.Context(), r.state)
		require.NoError(t, err)
		require.Len(t, listed, (flushCount-time)*streamCount)
	}
}
