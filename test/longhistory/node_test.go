//go:build e2e

package longhistory

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	journalID     = cluster.JournalID(0x5f3a9c0e12b47d68)
	flushInterval = 5 * time.Minute
	flushesPerDay = 288
	// In each flush, lateFraction of the streams lack outageSeconds, which arrive up to a day later.
	// That is about three outages for each stream in a day.
	lateFraction  = 0.01
	outageSeconds = 30
)

// syntheticNode does the flushes of one node, without waiting for the flush interval.
type syntheticNode struct {
	b      *testing.B
	trees  *tree.Store
	random *rand.Rand
	ids    []series.StreamID
	roots  [][]byte // By range. Stream i belongs to range i modulo their number.
	// lateWrites holds the writes that each later interval delivers.
	lateWrites       map[int][]lateWrite
	maxLateIntervals int
	intervalCount    int
	flushCount       uint64
}

type lateWrite struct {
	streamIndex int
	delta       memtable.Delta
}

func getStreamID(index int) series.StreamID { return series.IDFromName(fmt.Sprint("stream/", index)) }

func newSyntheticNode(b *testing.B, objects objectstore.Store, streamCount, rangeCount int) *syntheticNode {
	n := &syntheticNode{b: b, trees: tree.NewStore(objects, 64<<20), random: rand.New(rand.NewPCG(3, 4)),
		roots: make([][]byte, rangeCount), lateWrites: map[int][]lateWrite{}, maxLateIntervals: flushesPerDay}
	for index := range streamCount {
		n.ids = append(n.ids, getStreamID(index))
	}
	return n
}

// flushNextInterval flushes 5 minutes of every stream, and the late writes that are due.
func (n *syntheticNode) flushNextInterval() {
	start, end := countFrames(n.intervalCount), countFrames(n.intervalCount+1)
	outageFrames := outageSeconds * frameRate
	updates := n.newUpdates(tree.Maintenance{})
	addDelta := func(streamIndex int, delta memtable.Delta) {
		deltas, id := updates[streamIndex%len(updates)].Deltas, n.ids[streamIndex]
		deltas[id] = append(deltas[id], delta)
	}
	var buffer memtable.Buffer
	appendFrames(&buffer, start, end)
	complete := buffer.Take()
	for index := range n.ids {
		if n.maxLateIntervals == 0 || n.random.Float64() >= lateFraction {
			addDelta(index, complete)
			continue
		}
		outageStart := start + n.random.IntN(end-start-outageFrames)
		appendFrames(&buffer, start, outageStart)
		appendFrames(&buffer, outageStart+outageFrames, end)
		addDelta(index, buffer.Take())
		appendFrames(&buffer, outageStart, outageStart+outageFrames)
		due := n.intervalCount + 1 + n.random.IntN(n.maxLateIntervals)
		n.lateWrites[due] = append(n.lateWrites[due], lateWrite{index, buffer.Take()})
	}
	for _, write := range n.lateWrites[n.intervalCount] {
		addDelta(write.streamIndex, write.delta)
	}
	delete(n.lateWrites, n.intervalCount)
	n.intervalCount++
	require.NoError(n.b, n.flushUpdates(updates))
}

// flushConstantIntervals flushes the first intervalCount intervals at once, with a constant
// value. That gives the trees a right edge of the usual size, in few bytes.
func (n *syntheticNode) flushConstantIntervals(intervalCount int) {
	var buffer memtable.Buffer
	for frame := range countFrames(intervalCount) {
		buffer.AppendPoint(getFrameTime(frame), 200)
	}
	deltas, updates := []memtable.Delta{buffer.Take()}, n.newUpdates(tree.Maintenance{})
	for index, id := range n.ids {
		updates[index%len(updates)].Deltas[id] = deltas
	}
	n.intervalCount = intervalCount
	require.NoError(n.b, n.flushUpdates(updates))
}

func (n *syntheticNode) newUpdates(work tree.Maintenance) []tree.RangeUpdate {
	updates := make([]tree.RangeUpdate, len(n.roots))
	flushTime := getFrameTime(countFrames(n.intervalCount)) + int64(n.flushCount)
	for index, root := range n.roots {
		state := tree.RangeState{Root: root, Deltas: map[series.StreamID][]memtable.Delta{}}
		updates[index] = tree.RangeUpdate{RangeState: state, Range: uint32(index), Maintenance: work,
			Stamp: stamp.Stamp{EpochSum: 16_384, Time: flushTime}}
	}
	return updates
}

func (n *syntheticNode) flushUpdates(updates []tree.RangeUpdate) (err error) {
	n.roots, err = n.trees.Flush(n.b.Context(), gc.FormatObjectPrefix(journalID, n.flushCount), updates)
	n.flushCount++
	return err
}
