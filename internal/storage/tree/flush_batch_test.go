package tree

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// makeUniformUpdates gives the same mutations to streamCount streams, which take turns over the ranges of roots.
func makeUniformUpdates(roots [][]byte, streamCount int, mutate func(*memtable.Buffer)) []RangeUpdate {
	var buffer memtable.Buffer
	mutate(&buffer)
	deltas, updates := []memtable.Delta{buffer.Take()}, make([]RangeUpdate, len(roots))
	for index, root := range roots {
		updates[index] = RangeUpdate{Range: uint32(index), RangeState: RangeState{Root: root, Deltas: map[series.StreamID][]memtable.Delta{}}, WritesIndex: true}
	}
	for index := range streamCount {
		updates[index%len(updates)].Deltas[getFleetID(index)] = deltas
	}
	return updates
}

func appendFrames(buffer *memtable.Buffer, start, end int) {
	for frame := start; frame < end; frame++ {
		buffer.AppendPoint(getFrameTime(frame), math.Sin(float64(frame)))
	}
}

// withController gives ctx the admission control of a server with 4 processors.
func withController(ctx context.Context) context.Context {
	return admission.WithController(ctx, admission.NewController(task.System, 4))
}

func TestRoundTripsOfAFlushDoNotGrowWithItsStreams(t *testing.T) {
	const streamCount, frameCount, maxRoundTrips = 1024, 150, 6
	newStore := func(objects objectstore.Store) *Store {
		store := NewStore(objects, 0)
		store.SetSmallShape(8, 4)
		store.Shape.MaxSliceBytes = math.MaxInt
		return store
	}
	for _, rangeCount := range []int{1, 256} {
		objects := memory.New()
		history := makeUniformUpdates(make([][]byte, rangeCount), streamCount, func(buffer *memtable.Buffer) { appendFrames(buffer, 0, frameCount) })
		roots, err := newStore(objects).Flush(t.Context(), "history", history)
		require.NoError(t, err)
		for name, test := range map[string]struct {
			mutate     func(*memtable.Buffer)
			addedCount int
		}{
			"one frame":       {func(buffer *memtable.Buffer) { appendFrames(buffer, frameCount, frameCount+1) }, 1},
			"the edge splits": {func(buffer *memtable.Buffer) { appendFrames(buffer, frameCount, 2*frameCount) }, frameCount},
			"an old frame": {func(buffer *memtable.Buffer) {
				appendFrames(buffer, 20, 21)
				appendFrames(buffer, frameCount, frameCount+1)
			}, 1},
			"a short deletion": {func(buffer *memtable.Buffer) {
				buffer.DeleteInterval(series.Interval{Start: getFrameTime(50), End: getFrameTime(51)})
			}, -1},
		} {
			t.Run(fmt.Sprintf("%s in %d ranges", name, rangeCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					metered, start := &meteredStore{Store: objects}, time.Now()
					flushed, err := newStore(slowStore{metered, -1}).Flush(withController(t.Context()), name, makeUniformUpdates(roots, streamCount, test.mutate))
					require.NoError(t, err)
					roundTripCount := int(time.Since(start) / readLatency)
					if rangeCount == 1 {
						require.LessOrEqual(t, roundTripCount, maxRoundTrips)
						require.LessOrEqual(t, metered.readCount, streamCount/8)
					} else { // The first ranges precede the others.
						require.LessOrEqual(t, roundTripCount, 2*maxRoundTrips)
					}
					var actual treewalk.Verification
					require.NoError(t, newStore(objects).VerifyRange(t.Context(), 0, flushed[0], &actual))
					require.Empty(t, actual.Damages)
					require.EqualValues(t, streamCount/rangeCount*(frameCount+test.addedCount), actual.PointCount)
				})
			})
		}
	}
}

// measureEventQuery flushes one range with store, and reads a few frames of all its streams.
func measureEventQuery(t *testing.T, store *Store, objects objectstore.Store, maxSliceBytes int) storeUsage {
	const streamCount, frameCount = 512, 8 * memtable.ChunkPoints
	store.Shape.MaxSliceBytes, store.Shape.MinSliceBits = maxSliceBytes, 0
	updates := makeUniformUpdates([][]byte{nil}, streamCount, func(buffer *memtable.Buffer) { appendFrames(buffer, 0, frameCount) })
	roots, err := store.Flush(withController(t.Context()), "journal/1", updates)
	require.NoError(t, err)
	event, targets := series.Interval{Start: getFrameTime(3000), End: getFrameTime(3010)}, make([]treeread.Target, streamCount)
	for index := range targets {
		targets[index] = treeread.Target{State: RangeState{Root: roots[0]}, ID: getFleetID(index), Interval: event}
	}
	metered := &meteredStore{Store: objects}
	var pointCount atomic.Int64
	readPoints := func(ctx context.Context, _ int, reader *Reader, _ bool) error {
		return reader.Raw(ctx, event, func(points series.Points) error {
			pointCount.Add(int64(len(points.Times)))
			return nil
		})
	}
	require.NoError(t, NewStore(metered, 64<<20).VisitStreams(t.Context(), targets, treeread.Access{Kind: treeread.AccessPoints}, readPoints))
	require.EqualValues(t, 10*streamCount, pointCount.Load())
	return metered.storeUsage
}

func TestConcurrentBatchesDoNotScatterTheLeavesOfAnEvent(t *testing.T) {
	const maxSliceBytes = 4 << 20
	serialObjects, objects := memory.New(), memory.New()
	expected := measureEventQuery(t, NewSerialStore(task.System, serialObjects), serialObjects, maxSliceBytes)
	actual := measureEventQuery(t, NewStore(objects, 0), objects, maxSliceBytes)
	// The end of an object can divide the slice of a batch, and the order of the batches decides which one.
	require.LessOrEqual(t, actual.readCount, expected.readCount+2)
	require.LessOrEqual(t, actual.readBytes, expected.readBytes*11/10)
}

// BenchmarkLargeRange appends 6 s to one range of 40,000 streams in each flush.
func BenchmarkLargeRange(b *testing.B) {
	const streamCount, frameCount = 40_000, 720
	f := newFleet(b, memory.New(), streamCount)
	f.updates = []RangeUpdate{{WritesIndex: true}}
	f.writeFrames(frameCount)
	f.flush()
	for b.Loop() {
		b.StopTimer()
		f.writeFrames(frameCount)
		f.takeBuffers(func(delta memtable.Delta) memtable.Delta { return delta })
		f.flushCount++
		b.StartTimer()
		roots, err := f.store.Flush(withController(b.Context()), fmt.Sprint("journal/", f.flushCount), f.updates)
		require.NoError(b, err)
		f.updates[0].RangeState = RangeState{Root: roots[0]}
	}
}
