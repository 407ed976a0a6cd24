package memtable

import (
	"bytes"
	"math"
	"slices"
	"unsafe"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/series"
)

// Writes of different runs commute, so each run has its own tail, however they are interleaved. All of these
// tails are compressed together, which stores equal values once. That happens when one of them is full,
// or at maxRunTails, so that a producer with a new run for each frame does not get a chunk for each point.
const (
	maxRunTails = 64
	// maxRunTailPoints bounds the points in all tails of a buffer.
	maxRunTailPoints = 4 * ChunkPoints
	runTailBytes     = 2 * int(unsafe.Sizeof(runTail{})) // With the spare capacity of the list.
)

// runTail holds the newest points of one run in the tail of log.
type runTail struct {
	run series.RunID
	log Buffer
}

// AppendRun is Append for points of a run, which replace no points of other runs. run must not be zero.
func (b *Buffer) AppendRun(run series.RunID, times []int64, values []float64) {
	if !b.hasRunTails {
		b.sealTail()
	}
	for len(times) > 0 {
		log := b.openRunTail(run)
		previousBytes := cap(log.tail)
		count := min(len(times), int(log.tailLimit-log.tailCount))
		log.appendToTail(times[:count], values[:count])
		times, values = times[count:], values[count:]
		b.sealedBytes += cap(log.tail) - previousBytes
		b.sealed.runTailPoints += count
		if log.tailCount == log.tailLimit || b.sealed.runTailPoints >= maxRunTailPoints || len(b.sealed.runTails) == maxRunTails {
			b.sealTail()
		}
	}
}

// openRunTail returns the log of run, which has room for a point.
func (b *Buffer) openRunTail(run series.RunID) *Buffer {
	sealed := b.getSealed()
	for index := range sealed.runTails {
		if sealed.runTails[index].run == run {
			return &sealed.runTails[index].log
		}
	}
	log := Buffer{jitter: b.jitter, tailLimit: ChunkPoints, tail: b.tail} // The first run borrows the memory of the empty tail.
	if len(sealed.chunks) == 0 {
		log.tailLimit = b.getFirstTailLimit()
	}
	sealed.runTails, b.hasRunTails = append(sealed.runTails, runTail{run, log}), true
	b.sealedBytes, b.tail = b.sealedBytes+runTailBytes+cap(log.tail), nil
	return &sealed.runTails[len(sealed.runTails)-1].log
}

func (b *Buffer) sealRunTails() {
	b.setChunks(appendRunTailChunks(b.sealed.chunks, b.sealed.runTails))
	for index := range b.sealed.runTails {
		b.sealedBytes -= runTailBytes + cap(b.sealed.runTails[index].log.tail)
	}
	b.tail = b.sealed.runTails[0].log.tail[:0]
	b.sealed.runTails, b.sealed.runTailPoints, b.hasRunTails = nil, 0, false
}

func cloneRunTails(tails []runTail) []runTail {
	clones := slices.Clone(tails)
	for index := range clones {
		clones[index].log.tail = slices.Clone(clones[index].log.tail)
	}
	return clones
}

// mergeRunTails returns the versions in tails, in the memory of the workspace.
func (w *workspace) mergeRunTails(tails []runTail) multirun.Points {
	w.merger.Reset(series.AllTime, math.MaxInt)
	for index := range tails {
		points := multirun.NewOrdinary(w.decodeTail(tails[index].log.tail, int(tails[index].log.tailCount)))
		points.Runs = w.runs[:len(points.Times)]
		for pointIndex := range points.Runs {
			points.Runs[pointIndex] = tails[index].run
		}
		if len(tails) == 1 {
			return points
		}
		w.merger.Add(points)
	}
	return w.merger.Finish()
}

func appendRunTailChunks(chunks []Chunk, tails []runTail) []Chunk {
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	// A pair of collectors usually writes the same points in two runs.
	isPair := len(tails) == 2 && bytes.Equal(tails[0].log.tail, tails[1].log.tail)
	if len(tails) > 1 && !isPair {
		return appendChunks(chunks, space.mergeRunTails(tails))
	}
	runs := []series.RunID{tails[0].run, tails[len(tails)-1].run}[:len(tails)]
	slices.SortFunc(runs, series.RunID.Compare)
	extended := appendChunks(chunks, multirun.NewOrdinary(space.decodeTail(tails[0].log.tail, int(tails[0].log.tailCount))))
	for index := len(chunks); index < len(extended); index++ {
		extended[index].Block = multirun.AssignRuns(extended[index].Block, int(extended[index].Count), runs...)
	}
	return extended
}

func appendRunTails(points *multirun.Points, tails []runTail) {
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	points.Append(space.mergeRunTails(tails))
}
