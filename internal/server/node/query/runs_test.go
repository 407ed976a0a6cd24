package query_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

func makeRunPoints(start, end int64, value float64) (points series.Points) {
	for second := start; second < end; second++ {
		points.Times, points.Values = append(points.Times, second*1e9), append(points.Values, value)
	}
	return points
}

func TestRuns(t *testing.T) {
	first, second, third := series.MakeRunID(1, 0), series.MakeRunID(2, 0), series.MakeRunID(3, 0)
	written := map[series.RunID]series.Points{
		first: makeRunPoints(0, 3000, 1), second: makeRunPoints(2000, 5000, 1), third: makeRunPoints(2990, 3010, 7),
	}
	expected := []series.Conflict{
		{Interval: series.Interval{Start: 2990e9, End: 2999e9 + 1}, Count: 10, Runs: []series.RunID{first, second, third}},
		{Interval: series.Interval{Start: 3000e9, End: 3009e9 + 1}, Count: 10, Runs: []series.RunID{second, third}},
	}
	for name, prepare := range map[string]func(*testing.T, *fixture){
		"buffered":    func(*testing.T, *fixture) {},
		"flushed":     func(t *testing.T, f *fixture) { f.flush(t) },
		"short pages": func(_ *testing.T, f *fixture) { limitPages(f) },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, f := t.Context(), newFixture(t)
			id := f.write(series.Named("a"), series.Points{})
			var buffer memtable.Buffer
			for _, run := range []series.RunID{third, first, second} {
				buffer.AppendRun(run, written[run].Times, written[run].Values)
			}
			ids := []series.StreamID{id}
			f.state.Deltas[id] = append(f.state.Deltas[id], buffer.Take())
			prepare(t, f)

			conflicts, err := f.client.WithRun(first).Conflicts(ctx, ids, series.AllTime)
			require.NoError(t, err)
			require.Equal(t, expected, conflicts[0])
			for _, run := range []series.RunID{first, second, third, {}} {
				points, err := f.client.WithRun(run).Raw(ctx, id, series.AllTime)
				require.NoError(t, err)
				require.True(t, slices.Equal(written[run].Times, points.Times) && slices.Equal(written[run].Values, points.Values), "run %s", run)
			}
			_, err = f.client.WithRun(first).Windows(ctx, id, series.AllTime, time.Hour)
			require.True(t, series.HasCode(err, series.CodeInvalid), err)
			points, err := f.client.Raw(ctx, id, series.AllTime)
			require.NoError(t, err)
			require.Equal(t, makeRunPoints(0, 5000, 1), points)

			for interval, hasConflicts := range map[series.Interval]bool{{End: 2990e9}: false, {End: 2991e9}: true, {Start: 3010e9, End: 4000e9}: false} {
				checkConflictReports(t, f.client, id, interval, hasConflicts)
			}
		})
	}
}

func checkConflictReports(t *testing.T, c *client.Client, id series.StreamID, interval series.Interval, expected bool) {
	ctx, ids := t.Context(), []series.StreamID{id}
	actual, err := c.HasConflicts(ctx, ids, interval)
	require.NoError(t, err)
	require.Equal(t, []bool{expected}, actual, interval)
	var isObserved atomic.Bool
	c = c.WithConflictObserver(func(series.StreamID) { isObserved.Store(true) })
	check := func(name string, err error) {
		require.NoError(t, err, name)
		require.Equal(t, expected, isObserved.Swap(false), "%s of %v", name, interval)
	}
	_, err = c.Raw(ctx, id, interval)
	check("Raw", err)
	_, err = c.Windows(ctx, id, interval, time.Hour)
	check("Windows", err)
	_, err = c.Completeness(ctx, ids, interval, 1, 0)
	check("Completeness", err)
	_, err = c.Nearest(ctx, ids, interval.End, series.Backward)
	check("Nearest", err)
	_, err = c.Excursions(ctx, ids, interval, series.Threshold{Value: 5})
	check("Excursions", err)
}

// A node of release 0.4.0 does not know the fields that select a run or ask for conflicts.
func TestRunQueriesOnAnEarlierNode(t *testing.T) {
	ctx, f, written := t.Context(), newFixture(t), makeRunPoints(0, 10, 1)
	id := f.write(series.Named("a"), written)
	f.setIntercept(func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		body, _ := io.ReadAll(request.Body) // After an error, the query fails.
		var message pb.QueryRequest
		if err := message.UnmarshalVT(body); err != nil {
			t.Error(err)
		} else if raw := message.GetRaw(); raw != nil {
			raw.Run = nil
		} else {
			message.GetDescribe().Subject = 0
		}
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(pb.Marshal(&message))), -1
		next.ServeHTTP(response, request)
	})
	points, err := f.client.WithRun(series.MakeRunID(1, 0)).Raw(ctx, id, series.AllTime)
	require.NoError(t, err)
	require.Empty(t, points.Times)
	points, err = f.client.WithRun(series.RunID{}).Raw(ctx, id, series.AllTime)
	require.NoError(t, err)
	require.Equal(t, written, points)
	conflicts, err := f.client.Conflicts(ctx, []series.StreamID{id}, series.AllTime)
	require.NoError(t, err)
	require.Empty(t, conflicts[0])
}
