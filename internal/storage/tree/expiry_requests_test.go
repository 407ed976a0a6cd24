package tree

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

func TestExpiryAndWindowsOfRollupsShareRequestsAmongStreams(t *testing.T) {
	const streamCount, flushCount, pointsPerFlush, second = 256, 6, 7200, int64(time.Second)
	r, random := newTestRange(t, defaultShape), rand.New(rand.NewPCG(1, 1))
	r.writesIndex = true
	for flushIndex := range flushCount {
		for index := range streamCount {
			points := makeSamples(flushIndex*pointsPerFlush, pointsPerFlush)
			for position := range points.Values {
				points.Values[position] = float64(random.IntN(10))
			}
			r.getBuffer(series.IDFromName(fmt.Sprint(index))).Append(points.Times, points.Values)
		}
		r.flush(Maintenance{})
	}
	var readCount atomic.Int64
	r.objects = readCounter{r.objects, &readCount}
	measure := func(name string, step func()) {
		t.Run(name, func(t *testing.T) {
			r.store = NewStore(r.objects, 32<<20)
			readCount.Store(0)
			step()
			t.Log(readCount.Load(), "requests")
			require.Less(t, readCount.Load(), int64(streamCount/4))
		})
	}
	for _, cutoffs := range []Cutoffs{
		{PointsBefore: 30 * second, StatisticsBefore: series.MinTime}, {PointsBefore: 200 * second, StatisticsBefore: series.MinTime},
		{PointsBefore: 200 * second, StatisticsBefore: 10 * second},
	} {
		var work Maintenance
		cutoffs.Width = second
		measure("plan", func() { work, _ = r.planExpiry(cutoffs) })
		measure("commit", func() { r.flush(work) })
	}
	// The object of the first flush has the metadata list, and expired leaves whose times are those of the rollups.
	sparseObject := r.parseRoot().Metadata.Object
	relocation, err := r.store.PlanRelocation(t.Context(), []string{sparseObject})
	require.NoError(t, err)
	measure("compaction", func() { r.flush(Maintenance{Relocation: relocation}) })
	require.NotEqual(t, sparseObject, r.parseRoot().Metadata.Object)

	targets, interval := make([]treeread.Target, streamCount), series.Interval{End: 200 * second}
	for index := range targets {
		targets[index] = treeread.Target{State: r.state, ID: series.IDFromName(fmt.Sprint(index)), Interval: interval}
	}
	var pointCount atomic.Uint64
	measure("windows", func() {
		access := treeread.Access{Kind: treeread.AccessWindows, Width: 10 * second}
		require.NoError(t, r.store.VisitStreams(t.Context(), targets, access, func(ctx context.Context, _ int, reader *Reader, _ bool) error {
			return reader.WithRollups(reader.Expiry).Windows(ctx, interval, access.Width, func(window series.Window) error {
				pointCount.Add(window.Count)
				return nil
			})
		}))
	})
	require.InDelta(t, 190*120, float64(pointCount.Load())/streamCount, 1)
}
