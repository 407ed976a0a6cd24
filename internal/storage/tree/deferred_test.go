package tree

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// flushDeferring is the ordinary flush of a node.
func (r *testRange) flushDeferring() {
	r.Helper()
	r.takeBuffers(false)
	r.flushCount++
	update := RangeUpdate{RangeState: r.state, Range: 7, Epoch: 1, Sequence: r.flushCount, Stamp: makeFlushStamp(r.flushCount),
		DefersOnDamage: true, ListsDeletions: !r.isBeforeVersion6}
	roots, err := r.store.Flush(r.Context(), fmt.Sprint("journal/", r.flushCount), []RangeUpdate{update})
	require.NoError(r, err)
	r.state = RangeState{Root: roots[0], Deltas: map[series.StreamID][]memtable.Delta{}}
}

// damageBlob makes blob unreadable until restore is called.
func (r *testRange) damageBlob(blob treeformat.Pointer) (restore func()) {
	intact := r.objects
	r.objects = damagedBlobStore{intact, blob}
	r.restart()
	return func() {
		r.objects = intact
		r.restart()
	}
}

// damageBothCopies is damageBlob for a blob that its second copy directly follows.
func (r *testRange) damageBothCopies(blob treeformat.Pointer) (restore func()) {
	restore = r.damageBlob(blob)
	r.damageBlob(*treeformat.LocateSecondCopy(&blob))
	return restore
}

// damageCatalog makes both copies of the catalog unreadable until restore is called.
func (r *testRange) damageCatalog() (restore func()) {
	restore = r.damageBlob(r.parseRoot().Catalog)
	r.damageBlob(r.parseRoot().CatalogCopy)
	return restore
}

func (r *testRange) parseRoot() treeformat.RangeRoot {
	root, err := treeformat.ParseRoot(r.state.Root)
	require.NoError(r, err)
	return root
}

func (r *testRange) findFirstLeaf(id series.StreamID) treeformat.Entry {
	entry := r.openStream(id).Tops[0]
	for entry.Height > 0 {
		children, err := r.store.NewLoader(r.Context()).LoadChildren(&entry)
		require.NoError(r, err)
		entry = children[0]
	}
	return entry
}

func TestStreamWithADamagedLeafStoresAndServesItsNewMutations(t *testing.T) {
	ctx, r, id := t.Context(), newTestRange(t, defaultShape), testIDs[0]
	r.describe(id, "damaged")
	r.write(id, series.Points{Times: []int64{1, 2}, Values: []float64{1, 2}})
	r.flushDeferring()
	restore := r.damageBlob(r.findFirstLeaf(id).Pointer)
	added, later := series.Points{Times: []int64{10, 11, 12}, Values: []float64{3, 4, 5}}, series.Interval{Start: 10, End: 13}
	for index := range added.Times {
		r.write(id, added.Slice(index, index+1))
		r.write(testIDs[1], added.Slice(index, index+1))
		r.flushDeferring()
		r.collectGarbage()
	}
	r.getBuffer(id).UpdateTags(series.Stream{ID: id, Name: "damaged", Tags: map[string]string{"name": "other"}})
	r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.Interval{Start: 5, End: 6}})
	r.flushDeferring()
	r.flush(r.expireBefore(0))
	require.Error(t, RequireApplied(r.state.Root))
	require.EqualValues(t, 5, r.verify().PointCount, "the other stream is in its tree")
	checkRaw(t, r.openStream(id), later, added)

	version := r.parseRoot().Version
	changes, err := r.store.OpenChanges(ctx, r.state, id, version, later)
	require.NoError(t, err)
	require.Equal(t, []series.Interval{later}, collect(t, func(emit func(series.Interval) error) error { return changes.VisitIntervals(ctx, emit) }))
	formerTags, err := r.store.ListFormerTags(ctx, r.state, version)
	require.NoError(t, err)
	require.Len(t, formerTags, 1)
	deletions, err := r.store.ListDeletions(ctx, r.state)
	require.NoError(t, err)
	require.Len(t, deletions, 1)

	restore()
	r.getBuffer(id).UpdateTags(series.Stream{ID: id, Name: "damaged", Tags: map[string]string{"name": "damaged"}})
	r.flushDeferring()
	require.NoError(t, RequireApplied(r.state.Root))
	r.checkContent()
}

func TestRandomMutationsSurviveAPeriodOfDamage(t *testing.T) {
	runSeeds(t, func(r *testRange, g *generator) {
		r.version1FlushCount = 0
		for round := range 3 {
			r.write(testIDs[0], g.makePoints())
			r.flushDeferring()
			root, tops := r.parseRoot(), r.openStream(testIDs[0]).Tops
			blob := []treeformat.Pointer{root.Catalog, root.Metadata, tops[len(tops)-1].Pointer}[round]
			secondCopy := []treeformat.Pointer{root.CatalogCopy, *root.LocateMetadataCopy(), {}}[round]
			for range 8 {
				for range 3 {
					r.mutateRandomly(g, testIDs[g.IntN(2)])
				}
				restore := r.damageBlob(blob)
				r.damageBlob(secondCopy)
				r.flushDeferring()
				restore()
				r.collectGarbage()
				r.checkContent()
			}
			r.flushDeferring()
			require.NoError(r, RequireApplied(r.state.Root))
			r.collectGarbage()
			r.checkContent()
			require.Len(r, listObjects(r, r.objects), len(r.verify().ReachableBytes), "no deferred blob remains")
		}
	})
}

func TestDeferredMutationsAreAppliedInOrderOverSeveralFlushes(t *testing.T) {
	const pointCount = maxAppliedDeferredBytes / 12
	r, id, random := newTestRange(t, defaultShape), testIDs[0], rand.New(rand.NewPCG(1, 2))
	var expected series.Points
	overwriteAndFlush := func() {
		expected = makeRun(0, 1, pointCount, func(int) float64 { return random.Float64() })
		r.getBuffer(id).Append(expected.Times, expected.Values)
		r.flushDeferring()
	}
	overwriteAndFlush()
	restore := r.damageCatalog()
	for range 5 {
		overwriteAndFlush()
	}
	restore()
	overwriteAndFlush()
	require.Error(t, RequireApplied(r.state.Root))
	for range 3 {
		checkRaw(t, r.openStream(id), series.AllTime, expected)
		r.flushDeferring()
	}
	require.NoError(t, RequireApplied(r.state.Root))
	checkRaw(t, r.openStream(id), series.AllTime, expected)
}

func TestKnownIssueDamagedDeferredList(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeRamp(0, 10))
	r.flushDeferring()
	r.damageBlob(r.findFirstLeaf(id).Pointer)
	r.write(id, makeRamp(0, 10))
	r.flushDeferring()
	r.damageBlob(r.parseRoot().Deferred)
	r.write(id, makeRamp(0, 10))
	_, err := r.store.Flush(t.Context(), "attempt", []RangeUpdate{{RangeState: r.getSnapshot(), Range: 7, DefersOnDamage: true}})
	expectedfailure.RequireFailure(t, err, "flush left out 1 ranges")
}

// newRangeWithDamagedLeaf returns a range that defers each further write of the stream id, until restore is called.
func newRangeWithDamagedLeaf(t *testing.T) (r *testRange, id series.StreamID, restore func()) {
	r, id = newTestRange(t, defaultShape), testIDs[0]
	r.describe(id, "damaged")
	r.write(id, makeRamp(0, 10))
	r.flushDeferring()
	restore = r.damageBlob(r.findFirstLeaf(id).Pointer)
	r.write(id, makeRamp(0, 10))
	r.flushDeferring()
	require.Error(t, RequireApplied(r.state.Root))
	return r, id, restore
}

func TestDeferredMutationsKeepTheirReplacedTags(t *testing.T) {
	r, id, restore := newRangeWithDamagedLeaf(t)
	version := r.parseRoot().Version
	for _, value := range []string{"on", ""} {
		r.getBuffer(id).UpdateTags(series.Stream{ID: id, Name: "damaged", Tags: map[string]string{"alarm": value}})
	}
	for _, stage := range []string{"deferred", "applied"} {
		r.flushDeferring()
		actual, err := r.store.ListFormerTags(t.Context(), r.state, version)
		require.NoError(t, err)
		require.Equal(t, []treeformat.StreamTag{{ID: id, Tag: memtable.Tag{Key: "alarm", Value: "on"}}}, actual, stage)
		restore()
	}
}

func TestListingsSucceedWithAnyVolumeOfDeferredPoints(t *testing.T) {
	r, id, _ := newRangeWithDamagedLeaf(t)
	random := rand.New(rand.NewPCG(1, 2))
	points := makeRun(100, 1, 1<<16, func(int) float64 { return random.Float64() })
	var buffer memtable.Buffer
	buffer.Append(points.Times, points.Values)
	written := buffer.Take()
	r.state.Deltas[id] = slices.Repeat([]memtable.Delta{written}, 65<<20/len(written.AppendBinary(nil)))
	r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.Interval{Start: 100, End: 101}})
	r.getBuffer(id).UpdateTags(series.Stream{ID: id, Name: "damaged", Tags: map[string]string{"alarm": "on"}})
	r.flushDeferring()

	streams, err := r.store.ListStreams(t.Context(), r.state, func(stream series.Stream) bool { return stream.Tags["alarm"] == "on" })
	require.NoError(t, err)
	require.Len(t, streams, 1)
	deletions, err := r.store.ListDeletions(t.Context(), r.state)
	require.NoError(t, err)
	require.Len(t, deletions, 1)

	overwritten := makeRun(5000, 1, 10, func(int) float64 { return -1 })
	r.write(id, overwritten)
	r.flushDeferring()
	copy(points.Values[5000-100:], overwritten.Values)
	checkRaw(t, r.openStream(id), series.Interval{Start: 100, End: 12100}, points.Slice(1, 12000))
	last, err := r.openStream(id).Nearest(t.Context(), 5005, series.Backward)
	require.NoError(t, err)
	require.Equal(t, series.Point{Time: 5004, Value: -1}, last)
	stream, err := r.openStream(id).Stream(t.Context())
	require.NoError(t, err)
	require.Equal(t, streams[0], stream)
	changes, err := r.store.OpenChanges(t.Context(), r.state, id, 1, series.AllTime)
	require.NoError(t, err)
	require.Equal(t, []series.Interval{{Start: 100, End: 101}}, changes.DeletedIntervals)
	require.Less(t, changes.Interval.End, int64(12100), "the result is one section")
}

func TestOnlyADeferredDeletionPreventsTheExpiryOfAllDeletions(t *testing.T) {
	r, id, _ := newRangeWithDamagedLeaf(t)
	deletion := memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.Interval{Start: 5, End: 6}}
	r.write(testIDs[1], makeRamp(0, 10))
	r.getBuffer(testIDs[1]).Delete(deletion)
	r.flushDeferring()
	require.NoError(t, r.store.RequireAppliedDeletions(t.Context(), r.state.Root))
	r.getBuffer(id).Delete(deletion)
	r.flushDeferring()
	err := r.store.RequireAppliedDeletions(t.Context(), r.state.Root)
	require.True(t, series.HasCode(err, series.CodeDataLoss), "error: %v", err)
}

// Such a list equals one of release 0.5.0.
func TestRepairExposesNoPointThatADeletionWithoutListedIntervalsHadDeleted(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.isBeforeVersion6 = true
	r.write(id, series.Points{Times: []int64{0, 1, 2, 3}, Values: []float64{1, 1, 1, 1}})
	r.flushDeferring()
	restore := r.damageCatalog()
	r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.Interval{End: 2}})
	r.flushDeferring()
	restore()
	blobs, err := r.store.NewLoader(t.Context()).LoadDeferredList(new(r.parseRoot()))
	require.NoError(t, err)
	require.Zero(t, blobs[0].Span)
	require.Empty(t, blobs[0].Deleted)
	r.isBeforeVersion6 = false
	r.damageBlob(blobs[0].Pointer)
	r.repairDamage(treewalk.DamagedDeferredBlob)
	r.flushDeferring()
	checkRaw(t, r.openStream(id), series.Interval{End: 2}, series.Points{})
}

func TestRepairExposesNoPointThatADroppedMutationHadReplacedOrDeleted(t *testing.T) {
	replace := func(r *testRange, id series.StreamID) {
		r.write(id, series.Points{Times: []int64{1, 2}, Values: []float64{2, 2}})
	}
	for name, test := range map[string]struct {
		mutate        func(*testRange, series.StreamID)
		kind          treewalk.DamageKind
		expectedTimes []int64
	}{
		"write": {replace, treewalk.DamagedDeferredBlob, []int64{0, 3}},
		"deletion": {func(r *testRange, id series.StreamID) {
			r.getBuffer(id).DeleteInterval(series.Interval{Start: 2, End: 9})
		}, treewalk.DamagedDeferredBlob, []int64{0, 1}},
		"both": {func(r *testRange, id series.StreamID) {
			r.getBuffer(id).DeleteInterval(series.Interval{Start: 0, End: 1})
			r.write(id, series.Points{Times: []int64{3}, Values: []float64{2}})
		}, treewalk.DamagedDeferredBlob, []int64{1, 2}},
		"stream": {func(r *testRange, id series.StreamID) { r.getBuffer(id).DeleteStream() }, treewalk.DamagedDeferredBlob, nil},
		"list":   {replace, treewalk.DamagedDeferredList, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r, id := newTestRange(t, defaultShape), testIDs[0]
			r.write(id, series.Points{Times: []int64{0, 1, 2, 3}, Values: []float64{1, 1, 1, 1}})
			r.flushDeferring()
			restore := r.damageCatalog()
			test.mutate(r, id)
			r.flushDeferring()
			restore()
			blobs, err := r.store.NewLoader(t.Context()).LoadDeferredList(new(r.parseRoot()))
			require.NoError(t, err)
			r.damageBlob(map[treewalk.DamageKind]treeformat.Pointer{
				treewalk.DamagedDeferredBlob: blobs[0].Pointer, treewalk.DamagedDeferredList: r.parseRoot().Deferred,
			}[test.kind])
			r.repairDamage(test.kind)
			expected := series.Points{Times: test.expectedTimes, Values: slices.Repeat([]float64{1}, len(test.expectedTimes))}
			checkRaw(t, r.openStream(id), series.AllTime, expected)
			r.flushDeferring()
			require.NoError(t, RequireApplied(r.state.Root))
			checkRaw(t, r.openStream(id), series.AllTime, expected)
		})
	}
}
