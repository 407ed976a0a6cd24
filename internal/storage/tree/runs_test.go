package tree

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// testRuns has the ordinary run, a preference and three runs of collectors.
var testRuns = []series.RunID{
	{}, series.MakeRunID(1, 7).MakePreference(time.Unix(1, 0), series.RunID{}), series.MakeRunID(1, 7), series.MakeRunID(1, 8), series.MakeRunID(2, 0),
}

type version struct {
	time int64
	run  series.RunID
	bits uint64
}

func (m *streamModel) listVersions(interval series.Interval) (versions []version) {
	for _, time := range selectPoints(m.getPoints(), interval).Times {
		for _, run := range slices.SortedFunc(maps.Keys(m.versions[time]), series.RunID.Compare) {
			versions = append(versions, version{time, run, math.Float64bits(m.versions[time][run])})
		}
	}
	return versions
}

func (m *streamModel) listConflicts(interval series.Interval) (conflicts []series.Conflict) {
	for _, current := range selectPoints(m.getPoints(), interval).Times {
		runs := slices.SortedFunc(maps.Keys(m.versions[current]), series.RunID.Compare)
		differs := func(run series.RunID) bool {
			return math.Float64bits(m.versions[current][run]) != math.Float64bits(m.points[current])
		}
		if !slices.ContainsFunc(runs, differs) {
			continue
		}
		last := len(conflicts) - 1
		if last < 0 || !slices.Equal(runs, conflicts[last].Runs) || uint64(current-conflicts[last].End) >= uint64(time.Second) ||
			current/int64(time.Hour) != conflicts[last].Start/int64(time.Hour) {
			conflicts, last = append(conflicts, series.Conflict{Interval: series.Interval{Start: current}, Runs: runs}), last+1
		}
		conflicts[last].End = current + 1
		conflicts[last].Count++
	}
	return conflicts
}

// checkVersions compares every query of runs in interval with model.
func checkVersions(t testing.TB, reader *treeread.Reader, interval series.Interval, model *streamModel) {
	t.Helper()
	ctx := t.Context()
	var actual []version
	require.NoError(t, reader.RawVersions(ctx, interval, func(points multirun.Points) error {
		for index, time := range points.Times {
			actual = append(actual, version{time, points.GetRun(index), math.Float64bits(points.Values[index])})
		}
		return nil
	}))
	checkSlices(t, fmt.Sprintf("RawVersions(%v)", interval), actual, model.listVersions(interval), isEqual)

	expected := model.listConflicts(interval)
	require.Equal(t, expected, collect(t, func(emit func(series.Conflict) error) error { return reader.Conflicts(ctx, interval, emit) }))
	hasConflicts, err := reader.HasConflicts(ctx, interval)
	require.NoError(t, err)
	require.Equal(t, len(expected) > 0, hasConflicts, "HasConflicts(%v)", interval)
	for name, query := range map[string]func(*treeread.Reader) error{
		"Windows": func(watched *treeread.Reader) error {
			return watched.Windows(ctx, interval, math.MaxInt64, func(series.Window) error { return nil })
		},
		"RawBlocks": func(watched *treeread.Reader) error {
			return watched.RawBlocks(ctx, interval, true, func(series.Points) error { return nil }, func(part treeread.BlockPart) error {
				require.False(t, multirun.BlockHasRuns(part.Block), "a client cannot decode the block")
				return nil
			})
		},
	} {
		watched, isReported := reader.WatchConflicts(interval)
		require.NoError(t, query(watched))
		require.Equal(t, len(expected) > 0, isReported(), "conflicts of %s(%v)", name, interval)
	}
}

// makeWrite returns random points and their run. With runs, it often repeats a part of an earlier write, as a second collector does.
func (g *generator) makeWrite() (series.RunID, series.Points) {
	if !g.usesRuns {
		return series.RunID{}, g.makePoints()
	}
	run := testRuns[[]int{0, 1, 2, 2, 2, 3, 3, 3, 4, 4}[g.IntN(10)]]
	if len(g.writes) == 0 || g.IntN(2) == 0 {
		g.writes = append(g.writes, g.makePoints())
		return run, g.writes[len(g.writes)-1]
	}
	var points series.Points
	earlier, lostPercent, differingPercent := g.writes[max(len(g.writes)-1-g.IntN(4), 0)], []int{0, 0, 30}[g.IntN(3)], []int{0, 0, 2, 100}[g.IntN(4)]
	for index, time := range earlier.Times {
		if value := earlier.Values[index]; index == 0 || g.IntN(100) >= lostPercent {
			if g.IntN(100) < differingPercent {
				value += 100
			}
			points.Times, points.Values = append(points.Times, time), append(points.Values, value)
		}
	}
	return run, points
}

func TestManyRuns(t *testing.T) {
	for name, test := range map[string]struct{ runCount, timeCount int }{
		"stopped clock":     {runCount: 3 * multirun.MaxBlockVersions, timeCount: 1},
		"repeated interval": {runCount: 100, timeCount: 700},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, id := newTestRange(t, defaultShape), testIDs[0]
			r.checksVersions = true
			r.write(id, series.Points{Times: []int64{-1, 1e6}, Values: []float64{1, 2}})
			for index := range test.runCount {
				var points series.Points
				for time := range int64(test.timeCount) {
					points.Times, points.Values = append(points.Times, time), append(points.Values, float64(index))
				}
				r.writeRun(id, series.MakeRunID(int64(index*7919%test.runCount+1), 0), points)
				if index == test.runCount/2 {
					require.Less(t, r.getBuffer(id).SizeBytes(), 64*(index+1)*test.timeCount, "memory of the buffer")
					r.flush(Maintenance{})
				}
			}
			r.checkContent()
			r.flush(Maintenance{})
			r.checkContent()
			r.verify()
		})
	}
}

func TestPreferenceCopiesWhatEachStepFinds(t *testing.T) {
	r, ids := newTestRange(t, defaultShape), []series.StreamID{testIDs[0], series.IDFromName("absent"), testIDs[1]}
	r.checksVersions = true
	copyID, run := testRuns[1], testRuns[3]
	for _, id := range testIDs[:2] {
		r.writeRun(id, testRuns[2], makeRun(0, 1, 20_000, func(int) float64 { return 1 }))
		r.writeRun(id, run, makeRun(0, 2, 10_000, func(int) float64 { return 2 }))
	}
	r.flush(Maintenance{})
	preference := r.store.PlanPreference(ids, []series.Interval{{Start: 10, End: 9000}, {Start: 15_000, End: 30_000}}, run, copyID)
	stepCount := 0
	r.flushAllSteps(preference, 1, func() {
		if stepCount++; stepCount == 1 {
			r.getBuffer(testIDs[1]).DeleteInterval(series.Interval{Start: 0, End: 9000})
			r.flush(Maintenance{})
		}
	})
	require.Greater(t, stepCount, 10)
	require.EqualValues(t, 4495+2*2500+minPreferredPoints, preference.PointCount, "the first step precedes the deletion")
	for index, expectedCount := range []int{4495 + 2500, 2500} {
		var copied series.Points
		require.NoError(t, r.openStream(testIDs[index]).RawVersions(t.Context(), series.AllTime, func(versions multirun.Points) error {
			versions.AppendRunTo(&copied, copyID)
			return nil
		}))
		require.Equal(t, slices.Repeat([]float64{2}, expectedCount), copied.Values)
	}
}

func TestEachStepOfAPreferenceKeepsFramesWhole(t *testing.T) {
	r := newTestRange(t, defaultShape)
	r.checksVersions = true
	for _, id := range testIDs[:2] {
		r.writeRun(id, testRuns[2], makeRun(0, 1, 2000, func(int) float64 { return 1 }))
		r.writeRun(id, testRuns[3], makeRun(0, 1, 2000, func(int) float64 { return 2 }))
	}
	r.flush(Maintenance{})
	var copies [2]series.Points
	r.flushAllSteps(r.store.PlanPreference(testIDs[:2], []series.Interval{series.AllTime}, testRuns[3], testRuns[1]), 1, func() {
		copies = [2]series.Points{}
		for index := range copies {
			require.NoError(t, r.openStream(testIDs[index]).RawVersions(t.Context(), series.AllTime, func(versions multirun.Points) error {
				versions.AppendRunTo(&copies[index], testRuns[1])
				return nil
			}))
		}
		require.True(t, slices.Equal(copies[0].Times, copies[1].Times), "the streams have %d and %d copies", len(copies[0].Times), len(copies[1].Times))
	})
	require.Len(t, copies[0].Times, 2000)
}

// Each range has its own Preference, which commits separately. A snapshot can take the roots in between.
func TestKnownIssuePreferencesOfTwoRangesMixRuns(t *testing.T) {
	ranges, id := []*testRange{newTestRange(t, defaultShape), newTestRange(t, defaultShape)}, testIDs[0]
	for _, r := range ranges {
		r.checksVersions = true
		r.writeRun(id, testRuns[2], makeRun(0, 1, 1, func(int) float64 { return 1 }))
		r.writeRun(id, testRuns[3], makeRun(0, 1, 1, func(int) float64 { return 2 }))
		r.flush(Maintenance{})
	}
	var mixError error
	for _, r := range ranges {
		r.flushAllSteps(r.store.PlanPreference(testIDs[:1], []series.Interval{series.AllTime}, testRuns[3], testRuns[1]), 1, func() {
			var frame []float64
			for _, read := range ranges {
				points, err := read.openStream(id).ReadAt(t.Context(), []int64{0})
				require.NoError(t, err)
				frame = append(frame, points.Values...)
			}
			if frame[0] != frame[1] {
				mixError = fmt.Errorf("one frame has the values of two runs: %v", frame)
			}
		})
	}
	expectedfailure.RequireFailure(t, mixError, "values of two runs")
}

func TestKnownIssueUnboundedVersionsOfOneTime(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	for index := range int64(2 * multirun.MaxBlockVersions) {
		r.getBuffer(id).AppendRun(series.MakeRunID(index+1, 0), []int64{0}, []float64{float64(index)})
	}
	r.flush(Maintenance{})
	expectedfailure.RequireFailure(t, r.openStream(id).RawVersions(t.Context(), series.AllTime, func(versions multirun.Points) error {
		if len(versions.Times) > multirun.MaxBlockVersions {
			return fmt.Errorf("a read holds %d versions at once", len(versions.Times))
		}
		return nil
	}), "versions at once")
}
