package tree

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// writeHistory returns one stream whose tree has height 3.
func writeHistory(t *testing.T) (*fleet, *meteredStore) {
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, 1)
	for range 160 {
		f.writeFrames(framesPerFlush)
		f.flush()
	}
	return f, objects
}

func resolveLastHints(t *testing.T, f *fleet) []string {
	for info, err := range f.store.Blobs.Objects.List(t.Context(), fmt.Sprintf("%s5f3a9c0e12b47d68/%d", treewalk.HintPrefix, f.flushCount)) {
		require.NoError(t, err)
		names, err := f.store.ResolveHints(t.Context(), info, true)
		require.NoError(t, err)
		return names
	}
	return nil
}

func TestHighPriorityZoomReadsBottomNodesAndLeavesInOneRoundTrip(t *testing.T) {
	previousCount := runtime.GOMAXPROCS(treeread.MaxPartitions) // It determines the partitions of the query.
	defer runtime.GOMAXPROCS(previousCount)
	f, objects := writeHistory(t)
	synctest.Test(t, func(t *testing.T) {
		startTime, pointCount := time.Now(), 0
		objects.storeUsage = storeUsage{}
		reader := openFleetStream(t, NewStore(slowStore{meteredStore: objects}, 0), f.updates[0].Root)
		ctx := objectstore.WithHighPriority(admission.WithController(t.Context(), admission.NewController(task.System, 32)))
		require.NoError(t, emitAlignedWindows(ctx, reader, series.AllTime, 36, func(window series.Window) error {
			pointCount += int(window.Count)
			return nil
		}))
		require.Equal(t, f.frame, pointCount)
		require.Equal(t, 4*readLatency, time.Since(startTime), "expected the catalog and three levels")
		require.Less(t, objects.readCount, f.flushCount*5/4)
	})
}

func TestZoomDoesNotNeedALostLeafThatIsDeleted(t *testing.T) {
	objects := memory.New()
	f := newFleet(t, objects, 1)
	for range 3 {
		f.writeFrames(1000)
		f.flush()
	}
	require.NoError(t, objects.Delete(t.Context(), []string{"5f3a9c0e12b47d68/2-0"}))
	countPoints := func() (pointCount uint64, err error) {
		reader, err := NewStore(objects, 0).OpenStream(t.Context(), f.updates[0].RangeState, getFleetID(0))
		require.NoError(t, err)
		require.Len(t, reader.Tops[0].LeafSpans, 3)
		err = emitAlignedWindows(t.Context(), reader, series.AllTime, 30, func(window series.Window) error {
			pointCount += window.Count
			return nil
		})
		return pointCount, err
	}
	_, err := countPoints()
	require.True(t, series.HasCode(err, series.CodeDataLoss), "error is %v", err)

	f.buffers[0].DeleteInterval(series.Interval{Start: getFrameTime(1000), End: getFrameTime(2000)})
	f.takeBuffers(func(delta memtable.Delta) memtable.Delta { return delta })
	actual, err := countPoints()
	require.NoError(t, err)
	require.EqualValues(t, 2000, actual)
}

func TestFlushAddsLeafSpansToANodeOfFormatVersion1(t *testing.T) {
	r := newTestRange(t, defaultShape)
	r.version1FlushCount = 1
	for flushIndex, expectedSpanCount := range []int{0, 2} {
		r.write(testIDs[0], makeRamp(int64(flushIndex)*1000, 1000))
		r.flush(Maintenance{})
		require.Len(t, r.openStream(testIDs[0]).Tops[0].LeafSpans, expectedSpanCount)
	}
}

func TestExpiredObjectsAreFoundWithoutReadingBottomNodes(t *testing.T) {
	f, objects := writeHistory(t)
	const expiredCount = 100
	f.updates[0].Expiry = new(Expiry)
	policy := ExpiryPolicy{GetCutoffs: func(series.Stream) Cutoffs { return NewCutoffs(getFrameTime(expiredCount * framesPerFlush)) }}
	_, err := f.store.PlanExpiry(t.Context(), f.updates[0].Root, policy, func(changes ExpiryChanges) error {
		f.updates[0].Expiry.AddChanges(f.updates[0].Range, changes)
		return nil
	})
	require.NoError(t, err)
	f.flush()
	objects.storeUsage = storeUsage{}
	names := resolveLastHints(t, f)
	require.Less(t, objects.readCount, expiredCount/10)
	for index := range expiredCount {
		require.Contains(t, names, fmt.Sprintf("5f3a9c0e12b47d68/%d-0", index+1))
	}
}

func TestHintsNameALargeObjectForFewOfItsBlobsButForAnyThird(t *testing.T) {
	const blobBytes = 1700
	blobCount, hintCount, unhintedCount := defaultShape.ObjectBytes/blobBytes, 0, 0
	for index := range blobCount {
		var hints treewalk.GarbageHints
		hints.AddBlob(&treeformat.Pointer{Object: "a", Offset: uint32(treeformat.ObjectHeaderBytes + index*blobBytes), Length: blobBytes})
		if hints.IsEmpty() {
			unhintedCount++
		} else {
			hintCount++
			unhintedCount = 0
		}
		require.LessOrEqual(t, unhintedCount*blobBytes, treewalk.HintSampleBytes)
	}
	require.Less(t, hintCount, blobCount/25)
}

func TestDamagedTreePreventsOnlyTheProofsThatNeedIt(t *testing.T) {
	objects := memory.New()
	store, roots := NewStore(objects, 0), make([][]byte, 2)
	for rangeIndex := range uint32(2) {
		for flushIndex := range 2 {
			var buffer memtable.Buffer
			buffer.AppendPoint(1, 1)
			state := treeread.RangeState{Root: roots[rangeIndex], Deltas: map[series.StreamID][]memtable.Delta{testIDs[rangeIndex]: {buffer.Take()}}}
			flushed, err := store.Flush(t.Context(), fmt.Sprint("range", rangeIndex, "/", flushIndex), []RangeUpdate{{RangeState: state, Range: rangeIndex}})
			require.NoError(t, err)
			roots[rangeIndex] = flushed[0]
		}
	}
	require.NoError(t, objects.Delete(t.Context(), []string{"range0/1-1", "range0/1-2"}))
	indexes := readAllIndexes(t, store)
	getRoots := func(rangeIndex uint32) [][]byte { return roots[rangeIndex : rangeIndex+1] }
	usages, err := store.MeasureUsage(t.Context(), indexes, getRoots, func(treewalk.Usage) bool { return false })
	require.NoError(t, err)
	var unreachable []string
	for position, usage := range usages {
		name := indexes[position].Name
		require.Equal(t, strings.HasPrefix(name, "range0"), usage.Damage != nil, name)
		if usage.IsUnreachable() {
			unreachable = append(unreachable, name)
		}
	}
	require.Equal(t, []string{"range1/0-1", "range1/0-2"}, unreachable)
}
