package tree

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

const samplePeriod = int64(time.Second / 120)

// makeFlushStamp returns the stamp of a flush of a testRange, which flushes once in 5 minutes.
func makeFlushStamp(flushCount uint64) stamp.Stamp {
	return stamp.Stamp{EpochSum: 1, Time: int64(flushCount) * int64(5*time.Minute)}
}

func makeSamples(firstIndex, count int) (points series.Points) {
	for index := firstIndex; index < firstIndex+count; index++ {
		points.Times, points.Values = append(points.Times, int64(index)*samplePeriod), append(points.Values, 1)
	}
	return points
}

func (r *testRange) getVersion() treeformat.Version {
	version, err := GetVersion(r.state.Root)
	if err != nil {
		r.Fatal(err)
	}
	return version
}

func (r *testRange) openChanges(id series.StreamID, since treeformat.Version) (*Changes, []series.Interval) {
	r.Helper()
	changes, err := r.store.OpenChanges(r.Context(), r.getSnapshot(), id, since, series.AllTime)
	if err != nil {
		r.Fatal(err)
	}
	return changes, collect(r, func(emit func(series.Interval) error) error {
		return changes.VisitIntervals(r.Context(), emit)
	})
}

func (r *testRange) relocateAll() {
	var verification treewalk.Verification
	if err := r.store.VerifyRange(r.Context(), 7, r.state.Root, &verification); err != nil {
		r.Fatal(err)
	}
	relocation, err := r.store.PlanRelocation(r.Context(), slices.Collect(maps.Keys(verification.ReachableBytes)))
	if err != nil {
		r.Fatal(err)
	}
	r.flush(Maintenance{Relocation: relocation})
}

// A copy that applies the deletions, and then reads the changed intervals, must equal the stream.
func TestChangesUpdateACopyUnderRandomOperations(t *testing.T) {
	runSeeds(t, func(r *testRange, g *generator) {
		r.version1FlushCount = min(r.version1FlushCount, 1)
		id := testIDs[0]
		r.write(id, g.makePoints())
		r.flush(Maintenance{})
		copies := map[treeformat.Version]map[int64]float64{r.getVersion(): maps.Clone(r.getModel(id).points)}
		for step := range 40 {
			r.mutateRandomly(g, id)
			if g.IntN(4) == 0 {
				r.flush(Maintenance{})
				r.relocateAll()
				copies[r.getVersion()] = maps.Clone(r.getModel(id).points)
			}
			if step%8 != 7 {
				continue
			}
			for since, points := range copies {
				r.checkUpdatedCopy(id, since, &streamModel{points: maps.Clone(points)})
			}
		}
	})
}

func (r *testRange) checkUpdatedCopy(id series.StreamID, since treeformat.Version, copied *streamModel) {
	expected := r.getModel(id).getPoints()
	changes, intervals := r.openChanges(id, since)
	if changes.DeletesStream {
		copied.deleteInterval(series.AllTime)
	}
	for _, interval := range changes.DeletedIntervals {
		copied.deleteInterval(interval)
	}
	for index, interval := range intervals {
		if interval.Start >= interval.End || index > 0 && interval.Start <= intervals[index-1].End {
			r.Fatalf("interval %d of %v is empty, or does not follow a gap", index, intervals)
		}
		points := selectPoints(expected, interval)
		for pointIndex, time := range points.Times {
			copied.points[time] = points.Values[pointIndex]
		}
	}
	actual := copied.getPoints()
	checkSlices(r, "times", actual.Times, expected.Times, isEqual)
	checkSlices(r, "values", actual.Values, expected.Values, hasSameBits)
}

func TestRelocationAndExpiryAreNoChanges(t *testing.T) {
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.write(id, makeSamples(0, 1000))
	r.flush(Maintenance{})
	since := r.getVersion()
	r.relocateAll()
	r.flush(r.expireBefore(101 * samplePeriod))
	_, actual := r.openChanges(id, since)
	checkSlices(t, "changes", actual, nil, isEqual)
	_, actual = r.openChanges(id, 0)
	checkSlices(t, "all changes", actual, []series.Interval{{Start: 101 * samplePeriod, End: 999*samplePeriod + 1}}, isEqual)
}

func TestIndexingIsNoChange(t *testing.T) {
	runSeeds(t, func(r *testRange, g *generator) {
		r.version1FlushCount, r.writesIndex = 0, false
		id, expected := testIDs[0], map[treeformat.Version][]series.Interval{}
		for range 8 {
			r.mutateRandomly(g, id)
			r.write(id, g.makePoints())
			r.flush(Maintenance{})
			expected[r.getVersion()] = nil
		}
		for since := range expected {
			_, expected[since] = r.openChanges(id, since)
		}
		version := r.getVersion()
		require.Positive(r, r.addIndex())
		require.Equal(r, version, r.getVersion())
		for since := range expected {
			_, actual := r.openChanges(id, since)
			checkSlices(r, "changes", actual, expected[since], isEqual)
		}
	})
}

// readCounter counts the requests for bytes of objects.
type readCounter struct {
	objectstore.Store
	count *atomic.Int64
}

func (c readCounter) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	c.count.Add(1)
	return c.Store.ReadAt(ctx, name, offset, length)
}

func TestOneCorrectionCostsOnePathAndCoversOneLeaf(t *testing.T) {
	const corrected = 54321
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.write(id, makeSamples(0, 100_000))
	r.flush(Maintenance{})
	since := r.getVersion()
	r.write(id, makeSamples(corrected, 1))
	_, actual := r.openChanges(id, since)
	checkSlices(t, "unflushed", actual, []series.Interval{{Start: corrected * samplePeriod, End: corrected*samplePeriod + 1}}, isEqual)

	r.flush(Maintenance{})
	var readCount atomic.Int64
	r.objects = readCounter{r.objects, &readCount}
	r.restart()
	changes, actual := r.openChanges(id, since)
	if len(actual) != 1 || actual[0].Start > corrected*samplePeriod || actual[0].End <= corrected*samplePeriod ||
		actual[0].End-actual[0].Start > 2*int64(tinyShape.LeafPoints)*samplePeriod {
		t.Errorf("the changes are %v, expected one leaf with time %d", actual, corrected*samplePeriod)
	}
	if limit := int64(changes.tops[0].Height) + 1; readCount.Load() > limit {
		t.Errorf("the search took %d reads, expected at most %d", readCount.Load(), limit)
	}
}

func TestAShortLastLeafChangesOnlyWithItsPoints(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeSamples(0, 2*memtable.ChunkPoints+1))
	r.flush(Maintenance{})
	for _, test := range []struct{ firstIndex, pointCount int }{{0, memtable.ChunkPoints}, {2 * memtable.ChunkPoints, 1}} {
		since, leaf := r.getVersion(), makeSamples(test.firstIndex, test.pointCount)
		r.write(id, leaf.Slice(0, 1))
		r.flush(Maintenance{})
		_, actual := r.openChanges(id, since)
		checkSlices(t, "changes", actual, []series.Interval{{Start: leaf.Times[0], End: leaf.Times[test.pointCount-1] + 1}}, isEqual)
	}
}

func TestManyDeletionsStayCoveredAndRecentOnesExact(t *testing.T) {
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.write(id, makeSamples(0, 1000))
	var versions []treeformat.Version
	var deleted []series.Interval
	for index := range int64(4 * treeformat.MaxTombstones) {
		r.flush(Maintenance{})
		start := index * 337 % 1000 * samplePeriod
		versions, deleted = append(versions, r.getVersion()), append(deleted, series.Interval{Start: start, End: start + 1})
		r.deleteInterval(id, deleted[index])
	}
	r.flush(Maintenance{})
	for index, since := range versions {
		changes, _ := r.openChanges(id, since)
		actual, later := changes.DeletedIntervals, deleted[index:]
		if len(later) <= treeformat.MaxTombstones/2 {
			checkSlices(t, "recent deletions", actual, intervalset.Merge(slices.Clone(later)), isEqual)
		}
		checkSlices(t, "covered deletions", actual, intervalset.Merge(slices.Concat(actual, later)), isEqual)
		if len(actual) > treeformat.MaxTombstones {
			t.Fatalf("the stream has %d tombstones, limit is %d", len(actual), treeformat.MaxTombstones)
		}
	}
}

func TestMarksResolveAStampWithinHalfOfItsAge(t *testing.T) {
	const flushCount = 2 * 365 * 288
	var history treeformat.ChangeHistory
	for count := uint64(1); count <= flushCount; count++ {
		history.Marks = treeformat.AppendMark(history.Marks, treeformat.VersionMark{Version: treeformat.Version(count), Stamp: makeFlushStamp(count)},
			makeFlushStamp(count).Time)
	}
	if sizeBytes := len(history.AppendBinary(nil)); sizeBytes > 512 {
		t.Errorf("the marks of two years have %d bytes, expected at most 512", sizeBytes)
	}
	for age := uint64(1); age < flushCount; age = age*5/4 + 1 {
		after := makeFlushStamp(flushCount - age)
		actual := flushCount - uint64(history.FindVersion(func(marked stamp.Stamp) bool { return !after.Before(marked) }))
		if actual < age || actual > age*3/2+1 {
			t.Errorf("a stamp that is %d flushes old resolves to a version that is %d old", age, actual)
		}
	}
}

func TestAForgottenDeletionExpiresOlderCursors(t *testing.T) {
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.describe(id, "a")
	r.write(testIDs[1], makeSamples(0, 100))
	r.flush(Maintenance{})
	since := r.getVersion()
	r.deleteStream(id)
	r.flush(Maintenance{})
	deleted, err := r.store.ListDeletedStreams(t.Context(), r.state, since)
	if err != nil || len(deleted) != 1 || deleted[0].Name != "a" {
		t.Fatalf("ListDeletedStreams returned %v, %v, expected the stream a", deleted, err)
	}

	r.flushCount += uint64(treeformat.DeletedStreamLifetime / (5 * time.Minute))
	r.write(testIDs[1], makeSamples(100, 1))
	r.flush(Maintenance{})
	if _, err := r.store.ResolveStamp(t.Context(), r.state.Root, makeFlushStamp(1)); !series.HasCode(err, series.CodeNotFound) {
		t.Errorf("ResolveStamp before the deletion returned %v, expected not_found", err)
	}
	if _, err := r.store.ResolveStamp(t.Context(), r.state.Root, makeFlushStamp(2)); err != nil {
		t.Errorf("ResolveStamp after the deletion returned %v", err)
	}
	_, actual := r.openChanges(id, since)
	checkSlices(t, "changes of the deleted stream", actual, []series.Interval{series.AllTime}, isEqual)
	if other, _ := r.openChanges(testIDs[1], since); other.DeletesStream {
		t.Error("the other stream is reported as deleted")
	}
}

func TestStampsOfAFastClockExpireNoCursor(t *testing.T) {
	r := newTestRange(t, tinyShape)
	r.describe(testIDs[0], "a")
	for index := range 3 {
		r.write(testIDs[1], makeSamples(0, 1+index))
		r.flush(Maintenance{})
	}
	cursor, expected := makeFlushStamp(r.flushCount), r.getVersion()
	r.deleteStream(testIDs[0])
	r.flush(Maintenance{})
	r.write(testIDs[1], makeSamples(100, 1))
	r.takeBuffers(false)
	const flushCount = 100
	for range flushCount {
		r.flushCount++
		update := RangeUpdate{RangeState: r.state, Range: 7, Epoch: 1, Sequence: r.flushCount, Stamp: makeFlushStamp(r.flushCount)}
		update.EarliestTime = update.Stamp.Time
		update.Stamp.Time += int64(10 * treeformat.DeletedStreamLifetime)
		roots, err := r.store.Flush(t.Context(), fmt.Sprint("0000000000000002/", r.flushCount), []RangeUpdate{update})
		if err != nil {
			t.Fatal(err)
		}
		r.state.Root = roots[0]
	}
	if actual, err := r.store.ResolveStamp(t.Context(), r.state.Root, cursor); err != nil || actual.Since == 0 || actual.Since > expected {
		t.Errorf("ResolveStamp returned %+v, %v, expected a version from 1 to %d", actual, err, expected)
	}
	_, stored, err := r.store.LoadRoot(t.Context(), r.state.Root)
	if err != nil {
		t.Fatal(err)
	}
	if markCount := len(stored.History.Marks); markCount > flushCount/3 {
		t.Errorf("the history has %d marks, expected at most %d", markCount, flushCount/3)
	}
}

// BenchmarkChanges finds 10 corrections and 5 new minutes with a cold cache, in histories of different lengths.
func BenchmarkChanges(b *testing.B) {
	const hourPoints = 3600 * 120
	for _, hours := range []int{10, 100, 1000} {
		b.Run(fmt.Sprint("hours=", hours), func(b *testing.B) {
			r, id := newTestRange(b, defaultShape), testIDs[0]
			for hour := range hours {
				points := makeSamples(hour*hourPoints, hourPoints)
				r.getBuffer(id).Append(points.Times, points.Values)
				r.flush(Maintenance{})
			}
			since := r.getVersion()
			for index := range 10 {
				r.write(id, makeSamples(index*hours*hourPoints/10+12345, 1))
			}
			r.write(id, makeSamples(hours*hourPoints, hourPoints/12))
			r.flush(Maintenance{})
			var readCount atomic.Int64
			r.objects = readCounter{r.objects, &readCount}
			for b.Loop() {
				r.restart()
				if _, intervals := r.openChanges(id, since); len(intervals) != 11 {
					b.Fatalf("the changes are %v, expected 11 intervals", intervals)
				}
			}
			b.ReportMetric(float64(readCount.Load())/float64(b.N), "reads/op")
		})
	}
}
