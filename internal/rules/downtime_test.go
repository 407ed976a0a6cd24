//go:build e2e

package rules

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

// startOldAlarm returns a model whose engine uses a cluster, and whose saved alarm has followed the last 3 days.
func startOldAlarm(t *testing.T) *modelCluster {
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	c := startModelCluster(t, 1, newModelRule(0))
	c.engine.connection = clustertest.Start(t, localcluster.Config{NodeCount: 1, RangeCount: 4}).ConnectClient(t.Context())
	state := &c.runner.progress[0].state
	state.ConditionStart, state.HistoryStart = c.start-int64(72*time.Hour), c.start-int64(72*time.Hour)
	require.NoError(t, c.runner.saveProgress(true))
	return c
}

func startInBackground(t *testing.T, run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	t.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

func containsTime(intervals intervalSet, pointTime int64) bool {
	return slices.ContainsFunc(intervals, func(interval series.Interval) bool { return interval.Start <= pointTime && pointTime < interval.End })
}

// The revision of the backlog waits for correctionDelay, so the test reads the first checkpoint after the catch-up.
func TestCatchUpAfterADowntimeEndsWithTheOldBacklogPending(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"valid", "refused"} {
		t.Run(name, func(t *testing.T) {
			c := startOldAlarm(t)
			connection, backlogTime := c.engine.connection, c.start-int64(48*time.Hour)
			subscription, err := connection.Subscribe(t.Context(), client.SubscribeOptions{IDs: c.alarm.readIDs})
			require.NoError(t, err)
			subscription.Close()
			stale := alarmCheckpoint{Cursor: subscription.StartCursor(), Time: c.start - int64(2*maxClockOffset)}
			if name == "refused" {
				stale.Cursor = "refused"
			}
			require.NoError(t, c.engine.state.save(map[string]any{alarmsKey: stale}, nil))
			clustertest.WriteRun(t, connection, series.MakeRunID(1, 1), modelStreams[0].Name, []int64{backlogTime}, []float64{6})
			for _, stream := range modelStreams[1:] {
				clustertest.WriteRun(t, connection, series.MakeRunID(1, 1), stream.Name, []int64{backlogTime}, []float64{0})
			}

			runner := newAlarmRunner(c.engine, []*instance{c.alarm})
			runner.outboxes = c.runner.outboxes
			startInBackground(t, func(ctx context.Context) { _ = runner.followInputs(ctx) }) // It ends with the error of ctx.
			var saved alarmCheckpoint
			require.Eventually(t, func() bool {
				saved, err = runner.loadCheckpoint(time.Now())
				return err != nil || !saved.isStale
			}, waitTimeout, pollInterval)
			require.NoError(t, err)
			require.Equal(t, name == "valid", containsTime(saved.Pending[c.alarm.output.ID], backlogTime) || len(c.listEvents()) > 0)
		})
	}
}

func TestKnownIssueRepetitionOfOldTimes(t *testing.T) {
	c := startOldAlarm(t)
	oldTime, recentTime := c.start-int64(48*time.Hour), c.start-int64(time.Hour)
	for index := range int64(2) {
		clustertest.WriteRun(t, c.engine.connection, series.MakeRunID(1+index, 1), modelStreams[0].Name, []int64{oldTime, recentTime}, slices.Repeat([]float64{float64(6 * index)}, 2))
	}
	startInBackground(t, c.runner.watchConflicts)
	isPending := func(pointTime int64) bool {
		c.runner.mutex.Lock()
		defer c.runner.mutex.Unlock()
		return containsTime(c.runner.progress[0].listPending(), pointTime)
	}
	require.Eventually(t, func() bool { return isPending(recentTime) }, waitTimeout, pollInterval)
	var err error
	if !isPending(oldTime) {
		err = errors.New("the old conflict gets no revision")
	}
	expectedfailure.RequireFailure(t, err, "gets no revision")
}
