package tree

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// commonWidth is a multiple of each width of TestRollupsMatchTheModel.
const commonWidth = 60

var expiringAngle = series.Stream{ID: testIDs[0], Name: "a", Tags: map[string]string{"unit": "deg"}}

func isTimeFlagged(time int64) bool { return time%97 < 9 && time%97 > -9 || time%31 == 0 }

// planExpiry returns one step, in which isTimeFlagged selects the flagged samples.
func (r *testRange) planExpiry(cutoffs Cutoffs) (work Maintenance, hasMore bool) {
	readFlags := func(_ context.Context, streams []series.Stream, interval series.Interval) ([]*rollup.Flags, error) {
		flags := &rollup.Flags{Span: interval}
		for time := max(interval.Start, interval.End-1<<16); time < interval.End && cutoffs.Width <= commonWidth; time++ {
			if isTimeFlagged(time) {
				flags.AddTime(time)
			}
		}
		return slices.Repeat([]*rollup.Flags{flags}, len(streams)), nil
	}
	work.Expiry = new(Expiry)
	policy := ExpiryPolicy{GetCutoffs: func(series.Stream) Cutoffs { return cutoffs }, ReadFlags: readFlags}
	hasMore, err := r.store.PlanExpiry(r.Context(), r.state.Root, policy, func(changes ExpiryChanges) error {
		work.Expiry.AddChanges(7, changes)
		return nil
	})
	require.NoError(r, err)
	return work, hasMore
}

func (r *testRange) expireAll(cutoffs Cutoffs) {
	for hasMore := true; hasMore; {
		var work Maintenance
		work, hasMore = r.planExpiry(cutoffs)
		r.flush(work)
	}
}

// rollupModel has the points of one stream, and those of each of its rollups.
type rollupModel struct {
	*testRange
	*rand.Rand
	points     map[int64]float64
	rollups    [][]series.Point
	start, end int64
	width      int64 // It joins all widths so far.
	deletionID series.DeletionID
}

func (m *rollupModel) drawInterval() series.Interval {
	start := m.start + m.Int64N(m.end-m.start+1)
	return series.Interval{Start: start, End: start + 1 + m.Int64N([]int64{5, 100, m.end - m.start + 1}[m.IntN(3)])}
}

func (m *rollupModel) writeRandomly() {
	interval := series.Interval{Start: m.end, End: m.end + m.Int64N(3000)}
	if m.IntN(3) == 0 {
		interval = m.drawInterval()
	}
	buffer := m.getBuffer(expiringAngle.ID)
	buffer.Describe(expiringAngle)
	for time, maxStep := interval.Start, []int64{1, 4, 50}[m.IntN(3)]; time < interval.End; time += 1 + m.Int64N(maxStep) {
		if m.points[time] = angle.Wrap(float64(time%3600)+m.Float64(), angle.DegreesPerTurn); m.IntN(20) == 0 {
			m.points[time] = math.NaN()
		}
		buffer.AppendPoint(time, m.points[time])
	}
	m.end = max(m.end, interval.End)
}

// deleteRandomly returns the function that reverts the model.
func (m *rollupModel) deleteRandomly() (revert func()) {
	points, rollups, width := maps.Clone(m.points), slices.Clone(m.rollups), m.width
	m.deletionID++
	deletion := memtable.MarkedDeletion{Mark: memtable.Mark{ID: m.deletionID, Time: 1}, Interval: m.drawInterval()}
	if m.IntN(6) == 0 {
		deletion.Interval, deletion.DeletesStream, m.width = series.AllTime, true, 0
	}
	m.getBuffer(expiringAngle.ID).Delete(deletion)
	m.removeOverlapping(deletion.Interval, deletion.Interval)
	return func() { m.points, m.rollups, m.width = points, rollups, width }
}

func (m *rollupModel) removeOverlapping(ofPoints, ofRollups series.Interval) {
	maps.DeleteFunc(m.points, func(time int64, _ float64) bool { return time >= ofPoints.Start && time < ofPoints.End })
	m.rollups = slices.DeleteFunc(m.rollups, func(points []series.Point) bool {
		return points[0].Time < ofRollups.End && points[len(points)-1].Time >= ofRollups.Start
	})
}

func (m *rollupModel) expireRandomly() {
	cutoffs := Cutoffs{Width: []int64{4, 12, 20}[m.IntN(3)], StatisticsBefore: series.MinTime}
	if cutoffs.PointsBefore = rollup.AlignDown(m.drawInterval().Start, cutoffs.Width); m.IntN(4) == 0 {
		cutoffs.StatisticsBefore = min(rollup.AlignDown(m.drawInterval().Start-1000, cutoffs.Width), cutoffs.PointsBefore)
	}
	m.flush(Maintenance{})
	if cutoffs.StatisticsBefore == series.MinTime { // A mutation is flushed between the plan and its commit.
		stale, _ := m.planExpiry(cutoffs)
		[]func(){m.writeRandomly, func() { m.deleteRandomly() }, m.relocateAll}[m.IntN(3)]()
		m.flush(Maintenance{})
		m.flush(stale)
	}
	m.expireAll(cutoffs)

	m.removeOverlapping(series.Interval{Start: series.MinTime, End: cutoffs.StatisticsBefore},
		series.Interval{Start: series.MinTime, End: rollup.AlignDown(cutoffs.StatisticsBefore, max(m.width, 1))})
	stored, groups, late := m.rollups, map[[2]int64][]series.Point{}, map[int][]series.Point{}
	for _, time := range slices.Sorted(maps.Keys(m.points)) {
		if time >= cutoffs.PointsBefore {
			break
		}
		index, _ := slices.BinarySearchFunc(stored, time, func(points []series.Point, time int64) int { return int(points[len(points)-1].Time - time) })
		if key := [2]int64{rollup.AlignDown(time, cutoffs.Width), int64(index)}; index == len(stored) || stored[index][0].Time > time {
			groups[key] = append(groups[key], series.Point{Time: time, Value: m.points[time]})
			delete(m.points, time)
			m.width = rollup.JoinWidths(m.width, cutoffs.Width)
		} else {
			late[index] = append(late[index], series.Point{Time: time, Value: m.points[time]})
		}
	}
	for index, points := range late { // They stay, unless they repeat their rollup.
		if fmt.Sprint(points) == fmt.Sprint(stored[index]) {
			m.removeOverlapping(series.Interval{Start: points[0].Time, End: points[len(points)-1].Time + 1}, series.Interval{Start: series.MinTime, End: series.MinTime})
		}
	}
	m.rollups = slices.AppendSeq(slices.Clone(stored), maps.Values(groups))
	slices.SortFunc(m.rollups, func(a, b []series.Point) int { return int(a[0].Time - b[0].Time) })
}

func computeAngleWindow(start int64, points []series.Point) series.Window {
	var columns series.Points
	for _, point := range points {
		columns.Times, columns.Values = append(columns.Times, point.Time), append(columns.Values, point.Value)
	}
	total := summary.Compute(columns.Times, columns.Values)
	window := total.ToWindow(start)
	if angle.MayContainWrap(window, angle.DegreesPerTurn) {
		var sum angle.VectorSum
		sum.AddAngles(columns.Values, angle.DegreesPerTurn)
		sum.SetStatistics(&window, angle.DegreesPerTurn)
	}
	return window
}

func isSimilarWindow(a, b series.Window) bool {
	isSimilar := func(x, y float64) bool { return math.Abs(x-y) < 1e-4 || math.IsNaN(x) && math.IsNaN(y) }
	return a.Start == b.Start && a.Count == b.Count && a.NonFinite == b.NonFinite &&
		isSimilar(a.Min, b.Min) && isSimilar(a.Max, b.Max) && isSimilar(a.Mean, b.Mean) && isSimilar(a.StdDev, b.StdDev)
}

// checkState compares the rollups and the windows in interval, whose bounds are multiples of commonWidth.
func (m *rollupModel) checkState(state RangeState, interval series.Interval) {
	ctx := m.Context()
	reader, err := m.store.OpenStream(ctx, state, expiringAngle.ID)
	if series.HasCode(err, series.CodeNotFound) {
		require.Zero(m, len(m.points)+len(m.rollups))
		return
	}
	require.NoError(m, err)
	expiry, err := reader.ReadExpiry(ctx)
	require.NoError(m, err)
	reader = reader.WithRollups(expiry)
	var actualCounts, expectedCounts [][3]int64
	require.NoError(m, reader.VisitRollups(ctx, interval, func(next *rollup.Rollup) error {
		actualCounts = append(actualCounts, [3]int64{next.First, int64(next.Count), int64(next.Unflagged.Count)})
		return nil
	}))
	var visible []series.Point
	for _, points := range m.rollups {
		if first := points[0].Time; first >= interval.Start && first < interval.End {
			unflagged := slices.DeleteFunc(slices.Clone(points), func(point series.Point) bool { return isTimeFlagged(point.Time) })
			visible, expectedCounts = append(visible, points...), append(expectedCounts, [3]int64{first, int64(len(points)), int64(len(unflagged))})
		}
	}
	checkSlices(m, "rollups", actualCounts, expectedCounts, isEqual)
	var raw series.Points
	for _, time := range slices.Sorted(maps.Keys(m.points)) {
		if time >= interval.Start && time < interval.End {
			if raw.Times, raw.Values = append(raw.Times, time), append(raw.Values, m.points[time]); time >= expiry.GetRollupSpan().End {
				visible = append(visible, series.Point{Time: time, Value: m.points[time]})
			}
		}
	}
	checkRaw(m, reader, interval, raw)
	width := commonWidth << m.IntN(3)
	var actual, expected []series.Window
	for len(visible) > 0 {
		start := visible[0].Time - (visible[0].Time-interval.Start)%int64(width)
		count, _ := slices.BinarySearchFunc(visible, start+int64(width), func(point series.Point, end int64) int { return int(point.Time - end) })
		expected, visible = append(expected, computeAngleWindow(start, visible[:count])), visible[count:]
	}
	require.NoError(m, reader.Windows(ctx, interval, int64(width), func(window series.Window) error {
		actual = append(actual, window)
		return nil
	}))
	require.NoError(m, reader.ApplyCircularMeans(ctx, actual, interval, int64(width), math.MaxUint64))
	checkSlices(m, "windows", actual, expected, isSimilarWindow)
	if index := slices.IndexFunc(expectedCounts, func(counts [3]int64) bool { return counts[1] > 1 }); index >= 0 {
		divided := series.Interval{Start: expectedCounts[index][0] + 1, End: interval.End}
		err := reader.Windows(ctx, divided, commonWidth, func(series.Window) error { return nil })
		require.True(m, series.HasCode(err, series.CodeInvalid), "a start within a rollup gives %v", err)
	}
}

// pendingDeltas presents deltas as the mutations that a takeover has inherited.
type pendingDeltas map[series.StreamID][]memtable.Delta

func (p pendingDeltas) ReadSection(_ context.Context, request SectionRequest) ([]memtable.Delta, series.Interval, error) {
	return p[request.ID], request.Interval, nil
}

func (p pendingDeltas) ReadIdentities(context.Context) (map[series.StreamID][]memtable.Delta, error) {
	return maps.Clone(p), nil
}

func (m *rollupModel) checkRandomly() {
	m.takeBuffers(false)
	interval := m.drawInterval()
	interval = series.Interval{Start: rollup.AlignDown(interval.Start, commonWidth), End: rollup.AlignAfter(interval.End, commonWidth)}
	m.checkState(m.state, series.Interval{Start: m.start, End: rollup.AlignAfter(m.end, commonWidth)})
	m.checkState(RangeState{Root: m.state.Root, Pending: pendingDeltas(m.state.Deltas)}, interval)
	if len(m.state.Deltas) == 0 && len(m.points) > 0 && m.IntN(3) == 0 {
		selection := CopySelection{Accepts: treeread.AcceptAllStreams, Interval: interval}
		copies, _, err := m.store.Copy(m.Context(), fmt.Sprint("snapshot/", m.Uint64()), [][]byte{m.state.Root}, selection)
		require.NoError(m, err)
		if expiry := m.openStream(expiringAngle.ID).Expiry; !slices.ContainsFunc(slices.Collect(maps.Keys(m.points)), func(time int64) bool { return time < expiry.GetRollupSpan().End }) {
			m.checkState(RangeState{Root: copies[0]}, interval)
		}
	}
}

func TestRollupsMatchTheModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			origin := []int64{-6000, 18e17}[seed%2]
			m := &rollupModel{testRange: newTestRange(t, tinyShape), Rand: rand.New(rand.NewPCG(seed, 2)), points: map[int64]float64{}, start: origin, end: origin}
			m.writesIndex = true
			for range 40 {
				switch m.IntN(10) {
				case 0, 1, 2:
					m.writeRandomly()
				case 3, 4, 5:
					m.expireRandomly()
				case 6:
					m.deleteRandomly()
				case 7:
					m.flush(Maintenance{})
					revert := m.deleteRandomly()
					m.flush(Maintenance{})
					m.checkRandomly()
					m.collectGarbage()
					m.undo(DeletionSet{{expiringAngle.ID, m.deletionID}: true}, 2000, func() {})
					revert()
				case 8:
					m.flush(Maintenance{})
					m.relocateAll()
				default:
					m.flush(Maintenance{ForgetDeletionsBefore: 2})
					m.collectGarbage()
					require.Empty(t, m.verify().Damages)
				}
				m.checkRandomly()
			}
		})
	}
}

func TestLatePointsInRollupsStayUnlessTheyRepeatThem(t *testing.T) {
	const pointCount = 20_000
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.writesIndex = true
	cutoffs := Cutoffs{PointsBefore: pointCount, StatisticsBefore: series.MinTime, Width: 10}
	writeAndExpire := func(points series.Points) {
		r.write(id, points)
		r.flush(Maintenance{})
		r.expireAll(cutoffs)
	}
	original, corrected := makeRamp(0, pointCount), makeRamp(0, pointCount)
	for index := 5; index < pointCount; index += 10 {
		corrected.Values[index] += 0.001
	}
	writeAndExpire(original)
	writeAndExpire(original.Slice(0, 15))
	checkRaw(t, r.openStream(id), series.AllTime, original.Slice(10, 15))
	writeAndExpire(original.Slice(15, pointCount))
	checkRaw(t, r.openStream(id), series.AllTime, series.Points{})

	writeAndExpire(corrected)
	work, hasMore := r.planExpiry(cutoffs)
	require.False(t, hasMore)
	require.Zero(t, work.Expiry.CountRanges(), "a step reads the late points again")
	r.restart()
	cutoffs.PointsBefore += 100
	writeAndExpire(makeRamp(pointCount, 100))
	checkRaw(t, r.openStream(id), series.AllTime, corrected)
}

func TestUndoRestoresRollupsButNoExpiredLatePoint(t *testing.T) {
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.writesIndex = true
	cutoffs := Cutoffs{PointsBefore: 100, StatisticsBefore: series.MinTime, Width: 10}
	r.write(id, makeRamp(0, 100))
	r.flush(Maintenance{})
	r.expireAll(cutoffs)
	r.write(id, series.Points{Times: []int64{5}, Values: []float64{1}})
	r.deleteAndFlush(1, id)
	r.write(id, series.Points{Times: []int64{5}, Values: []float64{2}})
	r.flush(Maintenance{})
	r.expireAll(cutoffs)
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	reader := r.openStream(id)
	checkRaw(t, reader, series.AllTime, series.Points{})
	require.Equal(t, series.Interval{Start: 5, End: 100}, reader.Expiry.GetRollupSpan(), "the later rollup replaces the first")
}

func TestUndoRestoresTheLatePointsOfItsRollups(t *testing.T) {
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.writesIndex = true
	cutoffs := Cutoffs{PointsBefore: 100, StatisticsBefore: series.MinTime, Width: 10}
	r.write(id, makeRamp(0, 110))
	r.flush(Maintenance{})
	r.expireAll(cutoffs)
	late := series.Points{Times: []int64{5, 6, 55}, Values: []float64{-1, -2, -3}}
	r.write(id, late)
	r.deleteAndFlush(1, id)
	r.write(id, makeRamp(110, 10))
	r.flush(Maintenance{})
	cutoffs.PointsBefore = 120
	r.expireAll(cutoffs)
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	checkRaw(t, r.openStream(id), series.AllTime, late)
}

func TestUndoIsRefusedIfAnotherDeletionWouldDivideARollup(t *testing.T) {
	for _, isFlushedBetween := range []bool{false, true} {
		r, id := newTestRange(t, tinyShape), testIDs[0]
		r.writesIndex = true
		r.write(id, makeRamp(0, 100))
		r.flush(Maintenance{})
		r.expireAll(Cutoffs{PointsBefore: 100, StatisticsBefore: series.MinTime, Width: 10})
		for index, interval := range []series.Interval{{Start: 20, End: 60}, {Start: 30, End: 40}, {Start: 53, End: 60}} {
			r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: series.DeletionID(index + 1), Time: 1}, Interval: interval})
			if isFlushedBetween || index == 2 {
				r.flush(Maintenance{})
			}
		}
		_, err := r.store.PlanUndo(t.Context(), r.state.Root, DeletionSet{{id, 1}: true})
		require.True(t, series.HasCode(err, series.CodeInvalid), err)

		r.undo(DeletionSet{{id, 1}: true, {id, 3}: true}, 1<<20, func() {})
		reader, firstTimes := r.openStream(id), []int64{}
		require.NoError(t, reader.WithRollups(reader.Expiry).VisitRollups(t.Context(), series.Interval{Start: 20, End: 60}, func(kept *rollup.Rollup) error {
			firstTimes = append(firstTimes, kept.First)
			return nil
		}))
		require.Equal(t, []int64{20, 40, 50}, firstTimes)
	}
}

func TestRepairGivesUpOnlyTheDamagedRollups(t *testing.T) {
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.writesIndex = true
	r.getBuffer(id).Append(makeRamp(0, 1000).Times, makeRamp(0, 1000).Values)
	r.flush(Maintenance{})
	r.expireAll(Cutoffs{PointsBefore: 800, StatisticsBefore: series.MinTime, Width: 10})
	countPoints := func() (count uint64, err error) {
		r.restart()
		reader := r.openStream(id)
		err = reader.WithRollups(reader.Expiry).Windows(t.Context(), series.Interval{End: 1000}, 10, func(window series.Window) error {
			count += window.Count
			return nil
		})
		return count, err
	}
	leaf := r.openStream(id).Expiry.Rollups[0]
	for leaf.Height > 0 {
		children, err := r.store.NewLoader(t.Context()).LoadChildren(&leaf)
		require.NoError(t, err)
		leaf = children[0]
	}
	r.damageBlob(leaf.Pointer)
	_, err := countPoints()
	require.True(t, series.HasCode(err, series.CodeDataLoss), "%v", err)
	verification := r.verify()
	require.Len(t, verification.Damages, 1)
	require.Equal(t, treewalk.DamagedTree, verification.Damages[0].Kind)
	require.EqualValues(t, 200, verification.PointCount)
	r.flush(Maintenance{DropsDamage: verification})
	require.Empty(t, r.verify().Damages)
	actual, err := countPoints()
	require.NoError(t, err)
	require.Equal(t, 1000-leaf.Count, actual)
}

func TestRepairOfDeferredWritesKeepsTheRollups(t *testing.T) {
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.writesIndex = true
	r.write(id, makeRamp(0, 1000))
	r.flush(Maintenance{})
	r.expireAll(Cutoffs{PointsBefore: 800, StatisticsBefore: series.MinTime, Width: 10})
	restore := r.damageCatalog()
	r.write(id, series.Points{Times: []int64{900}, Values: []float64{1}})
	r.flushDeferring()
	restore()
	r.damageBlob(r.parseRoot().Deferred)
	r.repairDamage(treewalk.DamagedDeferredList)
	r.flushDeferring()
	require.NoError(t, RequireApplied(r.state.Root))
	require.EqualValues(t, 800, r.countWithRollups(id, series.Interval{End: 1000}))
}

func (r *testRange) countWithRollups(id series.StreamID, interval series.Interval) (count uint64) {
	reader := r.openStream(id)
	require.NoError(r, reader.WithRollups(reader.Expiry).Windows(r.Context(), interval, 10, func(window series.Window) error {
		count += window.Count
		return nil
	}))
	return count
}

func TestRepairExposesNothingThatADroppedMutationHadChangedInAnExpiredPeriod(t *testing.T) {
	id, expired := testIDs[0], series.Interval{End: 800}
	writeLatePoint := func(r *testRange) { r.write(id, series.Points{Times: []int64{105}, Values: []float64{-1}}) }
	deleteWindows := func(r *testRange) {
		r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.Interval{Start: 100, End: 200}})
	}
	// The damaged blob has the last of mutations.
	repair := func(t *testing.T, isBeforeVersion6 bool, mutations ...func(*testRange)) *testRange {
		r := newTestRange(t, tinyShape)
		r.writesIndex, r.isBeforeVersion6 = true, isBeforeVersion6
		r.write(id, makeRamp(0, 1000))
		r.flush(Maintenance{})
		r.expireAll(Cutoffs{PointsBefore: expired.End, StatisticsBefore: series.MinTime, Width: 10})
		writeLatePoint(r)
		r.flush(Maintenance{})
		restore := r.damageCatalog()
		for _, mutate := range mutations {
			mutate(r)
			r.flushDeferring()
		}
		restore()
		blobs, err := r.store.NewLoader(t.Context()).LoadDeferredList(new(r.parseRoot()))
		require.NoError(t, err)
		r.damageBlob(blobs[len(mutations)-1].Pointer)
		r.repairDamage(treewalk.DamagedDeferredBlob)
		r.flushDeferring()
		require.NoError(t, RequireApplied(r.state.Root))
		checkRaw(t, r.openStream(id), expired, series.Points{})
		return r
	}
	t.Run("write", func(t *testing.T) {
		require.EqualValues(t, 800, repair(t, false, writeLatePoint).countWithRollups(id, expired))
	})
	t.Run("write after a deferred one", func(t *testing.T) {
		require.EqualValues(t, 790, repair(t, false, writeLatePoint, writeLatePoint).countWithRollups(id, expired))
	})
	t.Run("deletion", func(t *testing.T) {
		require.EqualValues(t, 700, repair(t, false, deleteWindows).countWithRollups(id, expired))
	})
	t.Run("KnownIssueDeletionWithoutListedIntervals", func(t *testing.T) {
		var err error
		if count := repair(t, true, deleteWindows).countWithRollups(id, series.Interval{Start: 100, End: 200}); count > 0 {
			err = fmt.Errorf("the statistics of %d deleted points have returned", count)
		}
		expectedfailure.RequireFailure(t, err, "100 deleted points have returned")
	})
}

func TestEstimateSharesRequestsAmongStreams(t *testing.T) {
	const streamCount, pointCount, expiredCount = maxEstimatedStreams + 1, 200, 120
	shape := tinyShape
	shape.ObjectBytes = defaultShape.ObjectBytes
	r := newTestRange(t, shape)
	for index := range streamCount {
		r.write(series.IDFromName(fmt.Sprint(index)), makeSamples(0, pointCount))
	}
	r.flush(Maintenance{})
	var readCount atomic.Int64
	r.objects = readCounter{r.objects, &readCount}
	r.restart()
	streams, err := r.store.EstimateExpiry(r.Context(), r.state.Root, func(series.Stream) Cutoffs { return NewCutoffs(expiredCount * samplePeriod) })
	require.NoError(t, err)
	require.Len(t, streams, streamCount)
	for _, stream := range streams {
		require.InDelta(t, expiredCount, stream.PointCount, float64(tinyShape.LeafPoints))
		require.Positive(t, stream.PointBytes)
	}
	require.Less(t, readCount.Load(), int64(streamCount/10))
}
