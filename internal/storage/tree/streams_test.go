package tree

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

func makeStreamIDs(count int) []series.StreamID {
	ids := make([]series.StreamID, count)
	for index := range ids {
		ids[index] = series.IDFromName(fmt.Sprint("stream", index))
	}
	return ids
}

// openTogether returns the readers of VisitStreams, with nil for a stream that does not exist.
func (r *testRange) openTogether(state treeread.RangeState, ids []series.StreamID, interval series.Interval, access treeread.Access,
) []*treeread.Reader {
	r.Helper()
	targets, readers := make([]treeread.Target, len(ids)), make([]*treeread.Reader, len(ids))
	for index, id := range ids {
		targets[index] = treeread.Target{State: state, ID: id, Interval: interval}
	}
	require.NoError(r, r.store.VisitStreams(r.Context(), targets, access, func(_ context.Context, index int, reader *Reader, exists bool) error {
		if exists {
			readers[index] = reader
		}
		return nil
	}))
	return readers
}

// halvedMutations is a PendingMutations whose sections end at one time.
type halvedMutations struct {
	deltas   map[series.StreamID][]memtable.Delta
	boundary int64
}

func (m halvedMutations) ReadSection(_ context.Context, request SectionRequest) ([]memtable.Delta, series.Interval, error) {
	interval := request.Interval
	if isDivided := interval.Start < m.boundary && m.boundary < interval.End; isDivided && request.IsBackward {
		interval.Start = m.boundary
	} else if isDivided {
		interval.End = m.boundary
	}
	return m.deltas[request.ID], interval, nil
}

func (m halvedMutations) ReadIdentities(context.Context) (map[series.StreamID][]memtable.Delta, error) {
	return nil, series.Errorf(series.CodeInvalid, "the test lists no streams")
}

func checkEstimates(t testing.TB, reader *Reader, all series.Points, interval series.Interval, band *treeread.Band) {
	actual := collect(t, func(emit func(series.Window) error) error {
		return reader.WithEstimatedBand(band).Windows(t.Context(), interval, math.MaxInt64, emit)
	})
	checkSlices(t, "estimated windows", actual, computeWindows(selectPoints(all, interval), interval.Start, math.MaxInt64), func(a, e series.Window) bool {
		hasBounds := e.Count == 0 || min(a.Min, band.Min) == min(e.Min, band.Min) && max(a.Max, band.Max) == max(e.Max, band.Max)
		return hasBounds && a.Start == e.Start && a.NonFinite == e.NonFinite && a.Count <= e.Count && (a.Count > 0) == (e.Count > 0)
	})
}

// checkTogether runs every kind of query on the readers of one access, so most predictions are wrong.
func (r *testRange) checkTogether(g *generator, ids []series.StreamID) {
	interval, width := g.pickInterval(), r.store.Shape.SectionWidth*int64(1+g.IntN(3))
	if g.IntN(2) == 0 && interval.Start > series.MinTime/2 && interval.End < series.EndOfTime/2 {
		interval = series.Interval{Start: interval.Start / width * width, End: interval.End / width * width}
	}
	access := treeread.Access{
		Kind: treeread.AccessKind(g.IntN(int(treeread.AccessConflicts) + 1)), MaxCount: g.IntN(2) * g.IntN(100), Width: width,
		Threshold: series.Threshold{Value: float64(g.IntN(21) - 10)}, Rate: 1e9 / float64(g.period),
		Time: []int64{interval.Start, interval.End, series.EndOfTime}[g.IntN(3)], Direction: series.Direction(g.IntN(3)), IgnoresValue: g.IntN(2) == 0,
	}
	band := &treeread.Band{Min: -float64(g.IntN(40)), Max: float64(g.IntN(40))}
	if g.IntN(2) == 0 {
		access.EstimatedBand, access.Width = band, math.MaxInt64
	}
	state := r.getSnapshot()
	if g.IntN(4) == 0 {
		state = treeread.RangeState{Root: state.Root, Pending: halvedMutations{state.Deltas, g.pickTime()}}
	}
	r.store.MaxGroupBytes = 1 << (10 + g.IntN(12))
	r.checkLatestPoints(state, ids, access.Time)
	r.checkClippedReaders(state, ids, interval, width)
	for index, reader := range r.openTogether(state, ids, interval, access) {
		model := r.models[ids[index]]
		if model == nil {
			require.True(r, reader == nil || state.Pending != nil)
			continue
		}
		all := model.getPoints()
		windows := collect(r, func(emit func(series.Window) error) error { return reader.Windows(r.Context(), interval, width, emit) })
		checkSlices(r, "Windows", windows, computeWindows(selectPoints(all, interval), interval.Start, width), isSameWindow)
		checkNearest(r, reader, all, series.EndOfTime)
		checkEstimates(r, reader, all, interval, band)
		r.checkQueries(g, reader, model, []series.Interval{interval, g.pickInterval()})
	}
}

// checkClippedReaders checks the readers that lack the unflushed points outside interval.
func (r *testRange) checkClippedReaders(state treeread.RangeState, ids []series.StreamID, interval series.Interval, width int64) {
	for index, reader := range r.openTogether(state, ids, interval, treeread.Access{Kind: treeread.AccessPoints, IsOnlyQuery: true}) {
		if model := r.models[ids[index]]; model != nil {
			windows := collect(r, func(emit func(series.Window) error) error { return reader.Windows(r.Context(), interval, width, emit) })
			checkSlices(r, "clipped windows", windows, computeWindows(selectPoints(model.getPoints(), interval), interval.Start, width), isSameWindow)
		}
	}
}

// checkLatestPoints compares the readers that can answer only a backward search with complete ones.
func (r *testRange) checkLatestPoints(state treeread.RangeState, ids []series.StreamID, time int64) {
	access := treeread.Access{Kind: treeread.AccessNearest, Time: time, Direction: series.Backward, IsOnlyQuery: true}
	for index, reader := range r.openTogether(state, ids, series.AllTime, access) {
		if r.models[ids[index]] == nil {
			continue
		}
		actual, hasConflict, err := reader.NearestWithConflict(r.Context(), time, series.Backward)
		earlier := selectPoints(r.models[ids[index]].getPoints(), series.Interval{Start: series.MinTime, End: time})
		if len(earlier.Times) == 0 {
			require.True(r, series.HasCode(err, series.CodeNotFound))
			continue
		}
		require.NoError(r, err)
		require.Equal(r, earlier.Times[len(earlier.Times)-1], actual.Time)
		require.True(r, hasSameBits(earlier.Values[len(earlier.Times)-1], actual.Value))
		expectsConflict, err := r.openStream(ids[index]).HasConflicts(r.Context(), series.Interval{Start: actual.Time, End: actual.Time + 1})
		require.NoError(r, err)
		require.Equal(r, expectsConflict, hasConflict)
	}
}

// addIndex returns the number of flushes that complete the index.
func (r *testRange) addIndex() (flushCount int) {
	for r.writesIndex = true; LacksIndex(r.state.Root); flushCount++ {
		require.Less(r, flushCount, 1000)
		r.flush(Maintenance{AddsIndex: true})
	}
	return flushCount
}

func TestVisitStreamsMatchesAMap(t *testing.T) {
	ids := makeStreamIDs(10)
	runSeeds(t, func(r *testRange, g *generator) {
		r.store.Shape.SectionWidth, r.store.Shape.MinSectionPoints = g.period*int64(g.maxRunPoints)/int64(1+g.IntN(8)), uint64(g.IntN(2)*16)
		r.store.Shape.MaxSliceBytes, r.store.Shape.MinSliceBits = 1<<(6+g.IntN(10)), 0
		r.version1FlushCount, r.writesIndex = 0, false
		g.maxRunPoints = min(g.maxRunPoints, 1500)
		upgradeStep := g.IntN(2) * g.IntN(200)
		for step := range 250 {
			r.writesIndex = step >= upgradeStep
			r.mutateRandomly(g, ids[g.IntN(len(ids)-1)])
			switch g.IntN(40) {
			case 0, 1, 2:
				r.flush(Maintenance{})
			case 3:
				r.flush(Maintenance{AddsIndex: r.writesIndex})
				r.restart()
			case 4, 5:
				r.checkTogether(g, ids)
			}
		}
		r.flush(r.expireBefore(g.pickTime()))
		r.addIndex()
		r.checkContent()
		r.checkTogether(g, ids)
		var verification Verification
		require.NoError(r, r.store.VerifyRange(r.Context(), 7, r.state.Root, &verification))
		require.Empty(r, verification.Damages)
	})
}

type requestMeter struct {
	objectstore.Store
	requestCount, sizeBytes atomic.Int64
}

func (c *requestMeter) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	c.requestCount.Add(1)
	c.sizeBytes.Add(int64(length))
	return c.Store.ReadAt(ctx, name, offset, length)
}

// fleetRange has 3 hours of 10 Hz, in flushes of 1 hour.
type fleetRange struct {
	*testRange
	ids     []series.StreamID
	counter *requestMeter
}

const (
	fleetPeriod    = int64(100 * time.Millisecond)
	fleetStartTime = 500_000 * int64(time.Hour)
	pointsPerHour  = int64(time.Hour) / fleetPeriod
)

func newFleetRange(t *testing.T, shape treeformat.Shape, writesIndex bool) *fleetRange {
	r := &fleetRange{testRange: newTestRange(t, shape), ids: makeStreamIDs(64)}
	r.counter = &requestMeter{Store: r.objects}
	r.objects, r.writesIndex = r.counter, writesIndex
	points, random := series.Points{Times: make([]int64, pointsPerHour), Values: make([]float64, pointsPerHour)}, rand.New(rand.NewPCG(1, 1))
	for hour := range int64(3) {
		for index := range pointsPerHour {
			points.Times[index], points.Values[index] = fleetStartTime+(hour*pointsPerHour+index)*fleetPeriod, float64(float32(1+random.Float64()))
		}
		for _, id := range r.ids {
			r.getBuffer(id).Append(points.Times, points.Values)
		}
		r.store.Executor.IsSerial = !writesIndex // Without slices, the order of the blobs decides which reads are combined.
		r.flush(Maintenance{})
		r.store.Executor.IsSerial = false
	}
	return r
}

// measureCold runs query on each stream with an empty cache.
func (r *fleetRange) measureCold(interval series.Interval, access treeread.Access, query func(*Reader)) (requestCount, sizeBytes int64) {
	r.restart()
	r.counter.requestCount.Store(0)
	r.counter.sizeBytes.Store(0)
	for _, reader := range r.openTogether(r.state, r.ids, interval, access) {
		query(reader)
	}
	return r.counter.requestCount.Load(), r.counter.sizeBytes.Load()
}

func TestFleetReadCosts(t *testing.T) {
	sliced := defaultShape
	sliced.MaxSliceBytes = 512 << 10
	hour := int64(time.Hour)
	event := series.Interval{Start: fleetStartTime + hour/2, End: fleetStartTime + hour/2 + 100*fleetPeriod}
	readEvent := func(r *fleetRange) (requestCount, sizeBytes int64) {
		return r.measureCold(event, treeread.Access{Kind: treeread.AccessPoints}, func(reader *Reader) {
			points, err := readPoints(r, reader, event)
			require.NoError(r, err)
			require.Len(r, points.Times, 100)
		})
	}
	readLatest := func(r *fleetRange) int64 {
		access := treeread.Access{Kind: treeread.AccessNearest, Time: series.EndOfTime, Direction: series.Backward}
		requestCount, _ := r.measureCold(series.AllTime, access, func(reader *Reader) {
			point, err := reader.Latest(r.Context())
			require.NoError(r, err)
			require.Equal(r, fleetStartTime+3*hour-fleetPeriod, point.Time)
		})
		return requestCount
	}
	readHours := func(r *fleetRange) int64 {
		hours := series.Interval{Start: fleetStartTime + hour, End: fleetStartTime + 3*hour}
		requestCount, _ := r.measureCold(hours, treeread.Access{Kind: treeread.AccessWindows, Width: hour}, func(reader *Reader) {
			windows := collect(r, func(emit func(series.Window) error) error { return reader.Windows(r.Context(), hours, hour, emit) })
			require.Equal(r, []uint64{36_000, 36_000}, []uint64{windows[0].Count, windows[1].Count})
		})
		return requestCount
	}
	old, current := newFleetRange(t, defaultShape, false), newFleetRange(t, sliced, true)

	t.Run("event", func(t *testing.T) {
		oldCount, oldBytes := readEvent(old)
		count, sizeBytes := readEvent(current)
		require.Less(t, oldCount, int64(16))
		require.LessOrEqual(t, count, int64(4))
		require.Less(t, sizeBytes, oldBytes/8)
	})
	t.Run("search without a match", func(t *testing.T) {
		threshold := series.Threshold{Value: 1, Below: true}
		count, _ := old.measureCold(event, treeread.Access{Kind: treeread.AccessExcursions, Threshold: threshold}, func(reader *Reader) {
			require.Empty(t, collect(t, func(emit func(series.Excursion) error) error {
				return reader.Excursions(t.Context(), event, threshold, emit)
			}))
		})
		require.Equal(t, int64(1), count)
	})
	t.Run("index", func(t *testing.T) {
		require.False(t, LacksIndex(current.state.Root))
		require.Equal(t, []int64{1, 1}, []int64{readLatest(current), readHours(current)})
	})
	t.Run("index of old data", func(t *testing.T) {
		require.Greater(t, min(readLatest(old), readHours(old)), int64(1))
		require.Equal(t, 1, old.addIndex())
		require.Equal(t, []int64{1, 1}, []int64{readLatest(old), readHours(old)})
	})
	t.Run("relocation", func(t *testing.T) {
		for _, r := range []*fleetRange{old, current} {
			relocation, err := r.store.PlanRelocation(t.Context(), []string{"journal/2-0"})
			require.NoError(t, err)
			r.restart()
			r.counter.requestCount.Store(0)
			r.flush(Maintenance{Relocation: relocation})
			require.Less(t, r.counter.requestCount.Load(), int64(3*len(r.ids)))
			require.NoError(t, r.objects.Delete(t.Context(), []string{"journal/2-0"}))
			require.Empty(t, r.verify().Damages)
		}
	})
}

func TestDamageBlocksNoIndex(t *testing.T) {
	shape := tinyShape
	shape.SectionWidth = 50
	r, ids := newTestRange(t, shape), makeStreamIDs(8)
	for start := int64(0); start < 3000; start += 1000 {
		points := series.Points{Times: make([]int64, 1000), Values: make([]float64, 1000)}
		for index := range points.Times {
			points.Times[index] = start + int64(index)
		}
		for _, id := range ids {
			r.write(id, points)
		}
		r.flush(Maintenance{})
	}
	require.NoError(t, r.objects.Delete(t.Context(), []string{"journal/1-0", "journal/1-1"}))
	r.restart()
	r.addIndex()
	failureCount := 0
	for index, reader := range r.openTogether(r.state, ids, series.AllTime, treeread.Access{Kind: treeread.AccessPoints}) {
		intact := series.Interval{Start: 2500, End: 3000}
		checkRaw(t, reader, intact, selectPoints(r.models[ids[index]].getPoints(), intact))
		if points, err := readPoints(t, reader, series.AllTime); series.HasCode(err, series.CodeDataLoss) {
			failureCount++
		} else {
			require.True(t, slices.Equal(r.models[ids[index]].getPoints().Times, points.Times))
		}
	}
	require.Positive(t, failureCount)
}
