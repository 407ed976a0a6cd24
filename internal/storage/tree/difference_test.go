package tree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/series"
)

// flushOneRange puts all streams into one range, and returns its root after each flush of frameCount frames.
func (f *fleet) flushOneRange(flushCount, frameCount int) (roots [][]byte) {
	f.updates = f.updates[:1]
	for range flushCount {
		f.writeFrames(frameCount)
		f.flush()
		roots = append(roots, f.updates[0].Root)
	}
	return roots
}

func TestMeasuringSnapshotsTakesRequestsForEachSnapshotAndNotForEachStream(t *testing.T) {
	const streamCount, snapshotCount = 50, 20
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, streamCount)
	roots := f.flushOneRange(snapshotCount+1, 3000)
	objects.storeUsage = storeUsage{}
	for _, root := range roots[:snapshotCount] {
		cost, err := f.store.MeasureDifference(t.Context(), root, roots[snapshotCount])
		require.NoError(t, err)
		require.NotZero(t, cost.SizeBytes)
	}
	t.Logf("%d requests for %d bytes", objects.readCount, objects.readBytes)
	require.Less(t, objects.readCount, 5*snapshotCount)
}

func TestCountContentAgreesWithTheMeasurement(t *testing.T) {
	const rangeCount, deletedIndex = 100, 37
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, rangeCount)
	flushRoots := func() (roots [][]byte) {
		f.writeFrames(2000)
		f.flush()
		for _, update := range f.updates {
			roots = append(roots, update.Root)
		}
		return roots
	}
	for time := range int64(50_000) {
		f.buffers[deletedIndex].AppendPoint(time, f.random.Float64())
	}
	roots := flushRoots()
	f.buffers[deletedIndex].DeleteStream()
	bases := flushRoots()
	var expected series.SnapshotCost
	for index, root := range roots {
		cost, err := f.store.MeasureDifference(t.Context(), root, bases[index])
		require.NoError(t, err)
		expected.Add(cost)
	}

	objects.storeUsage = storeUsage{}
	content, err := f.store.CountContent(t.Context(), roots)
	require.NoError(t, err)
	require.Equal(t, series.SnapshotCost{StreamCount: expected.StreamCount, PointCount: expected.PointCount}, content)
	require.Less(t, objects.readCount, 20)
}

// BenchmarkMeasureSnapshots compares 100 snapshots of 10 streams with the live trees.
func BenchmarkMeasureSnapshots(b *testing.B) {
	f := newFleet(b, memory.New(), 10)
	roots := f.flushOneRange(101, 70)
	b.ReportAllocs()
	for b.Loop() {
		for _, root := range roots[:100] {
			_, err := f.store.MeasureDifference(b.Context(), root, roots[100])
			require.NoError(b, err)
		}
	}
}

func TestMeasureDifferenceCountsSecondCopies(t *testing.T) {
	f := newFleet(t, memory.New(), 3)
	root := f.flushOneRange(1, 3000)[0]
	var verified Verification
	require.NoError(t, f.store.VerifyRange(t.Context(), f.updates[0].Range, root, &verified))
	var expectedBytes uint64
	for _, sizeBytes := range verified.ReachableBytes {
		expectedBytes += uint64(sizeBytes)
	}
	cost, err := f.store.MeasureDifference(t.Context(), root, nil)
	require.NoError(t, err)
	require.Equal(t, expectedBytes, cost.SizeBytes)
}
