package store_test

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// newWideFixture is newFixture with rangeCount ranges. The first replica has a record memory limit of limitBytes.
func newWideFixture(t *testing.T, replicaCount, rangeCount int, limitBytes int64) (f *fixture, replicas []*replica, rangeIndexes []uint32) {
	f, replicas = newFixture(t, replicaCount)
	f.changeState(func(state *cluster.State) {
		state.Ranges = cluster.NewState(clusterID, rangeCount).Ranges
		for index, r := range state.Ranges {
			state.Ranges[index] = r.Transfer(journalID, 0)
			rangeIndexes = append(rangeIndexes, uint32(index))
		}
	})
	replicas[0].config.MemoryLimitBytes = limitBytes
	replicas[0].restart()
	require.NoError(t, replicas[0].connect(0))
	return f, replicas, rangeIndexes
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestUnreleasedSegmentsKeepNoIndexAboveTheLimit(t *testing.T) {
	const rangeCount, segmentCount, limitBytes = 1024, 200, 1 << 20
	f, replicas, rangeIndexes := newWideFixture(t, 1, rangeCount, limitBytes)
	r := replicas[0]
	directory, err := vfs.OpenDirectory(t.TempDir()) // The files of memfs would be on the heap.
	require.NoError(t, err)
	defer directory.Close()
	initialBytes := measureLiveHeap()
	open := func() {
		r.Store, err = store.Open(directory, r.config, f.state)
		require.NoError(t, err)
	}
	open()
	require.NoError(t, r.connect(0))
	for range segmentCount {
		r.appendCommitted(f.makeRecord(true, rangeIndexes...))
		r.maintain()
	}
	// All indexes need 14 MB.
	require.Less(t, measureLiveHeap()-initialBytes, int64(5<<20))
	r.Close()
	open()
	defer r.Close()
	require.Less(t, measureLiveHeap()-initialBytes, int64(5<<20), "after a restart")
	r.requireTimes(rangeCount-1, 1, 3, 1, 2, 3)
}

// appendSparseSegments gives every replica segments of one record, each with most ranges. It returns the times of each range.
func appendSparseSegments(f *fixture, rangeIndexes []uint32, segmentCount int) (times map[uint32][]int64) {
	times = map[uint32][]int64{}
	for sequence := 1; sequence <= segmentCount; sequence++ {
		var written []uint32
		for _, index := range rangeIndexes {
			if sequence%4 == 0 || (int(index)+sequence)%3 != 0 { // Segments repeat their coverage.
				written, times[index] = append(written, index), append(times[index], int64(sequence))
			}
		}
		next := f.makeRecord(true, written...)
		for _, r := range f.stores {
			r.appendCommitted(next)
			r.maintain()
		}
	}
	return times
}

func TestReadsOfEvictedIndexesEqualThoseOfCachedOnes(t *testing.T) {
	const segmentCount = 12
	f, replicas, rangeIndexes := newWideFixture(t, 2, 128, 64<<10)
	evicting, caching := replicas[0], replicas[1]
	times := appendSparseSegments(f, rangeIndexes, segmentCount)
	id := series.IDFromName("stream")
	filters := []*pb.SliceFilter{
		{}, {SelectsMarks: true},
		{Stream: id[:], Interval: pb.NewInterval(series.Interval{Start: 3, End: 9}), MaxBytes: 1 << 20},
		{Stream: id[:], Interval: pb.NewInterval(series.AllTime), MaxBytes: 600, IsBackward: true},
	}
	for _, index := range rangeIndexes {
		evicting.requireTimes(index, 1, segmentCount, times[index]...)
		for _, filter := range filters {
			request := &pb.ReadSliceRequest{Journal: uint64(journalID), Range: index, Epoch: 1, Span: span.Span{First: 1, Last: segmentCount}.ToMessage(), Filter: filter}
			expected, err := caching.FilterSlice(t.Context(), request)
			require.NoError(t, err)
			actual, err := evicting.FilterSlice(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, pb.Marshal(expected), pb.Marshal(actual), "range=%d filter=%v", index, filter)
		}
	}
}

func TestSegmentWithEvictedIndexIsFreedByItsLastRange(t *testing.T) {
	const segmentCount = 6
	f, replicas, rangeIndexes := newWideFixture(t, 2, 128, 64<<10)
	evicting, caching := replicas[0], replicas[1]
	appendSparseSegments(f, rangeIndexes, segmentCount)
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(len(rangeIndexes)) {
		f.release(index, segmentCount)
		require.NoError(t, evicting.Maintain(time.Unix(100, 0)))
		require.NoError(t, caching.Maintain(time.Unix(100, 0)))
		require.Equal(t, caching.listFiles("segment-"), evicting.listFiles("segment-"), "after the release of range %d", index)
		require.Equal(t, pb.Marshal(caching.GetStatus().Journals[0]), pb.Marshal(evicting.GetStatus().Journals[0]))
	}
	evicting.requireNoUsage()
}

func TestDamagedPageOfEvictedIndexFreesNothingUntilItsRepair(t *testing.T) {
	const segmentCount = 4
	f, replicas, rangeIndexes := newWideFixture(t, 2, 128, 64<<10)
	r, peer := replicas[0], replicas[1]
	times := appendSparseSegments(f, rangeIndexes, segmentCount)
	name := r.listFiles("segment-")[0]
	require.NoError(t, r.disk.FlipBit(name, 8*40)) // In the first page of the ranges.
	_, err := r.readTimes(1, 1, segmentCount)
	require.True(t, series.HasCode(err, series.CodeUnavailable), "err=%v", err)
	f.release(0, segmentCount)
	r.maintain()
	require.Contains(t, r.listFiles("segment-"), name)
	r.repairFrom(peer)
	r.maintain()
	r.requireTimes(1, 1, segmentCount, times[1]...)
}

func TestQuotaIsFullWhenSegmentsReachTheirMemoryLimit(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.config.SegmentMemoryLimitBytes = 32 << 10
	r.restart()
	require.NoError(t, r.connect(0))
	var segmentCount uint64
	for usage := r.GetStatus().Usage; usage.UsedBytes < usage.QuotaBytes; usage = r.GetStatus().Usage {
		require.Less(t, segmentCount, uint64(64))
		r.appendCommitted(f.makeRecord(true, 0))
		r.maintain()
		segmentCount++
	}
	require.Greater(t, segmentCount, uint64(16))
	f.release(0, segmentCount)
	r.maintain()
	require.Greater(t, r.GetStatus().Usage.QuotaBytes, int64(1<<20))
}

func TestWritersWaitWhileOutlinesExceedTheirMemoryLimit(t *testing.T) {
	f, replicas, rangeIndexes := newWideFixture(t, 1, 1024, 0)
	r := replicas[0]
	r.config.SegmentMemoryLimitBytes = 64 << 10
	r.restart()
	require.NoError(t, r.connect(0))
	r.appendCommitted(f.makeRecord(true, rangeIndexes...))
	now := time.Unix(1, 0)
	require.NoError(t, r.Maintain(now))
	require.Negative(t, r.GetStatus().Usage.FreeMemoryBytes)
	for _, rewrite := range r.ListRewrites(t.Context(), now) {
		require.NoError(t, rewrite())
	}
	require.Positive(t, r.GetStatus().Usage.FreeMemoryBytes)
}
