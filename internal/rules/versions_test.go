//go:build e2e

package rules

import (
	"context"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestMain(m *testing.M) { clustertest.MainParallel(m) }

// writeCounter counts the calls of Write. Each round trip needs at least one.
type writeCounter struct {
	net.Conn
	count *atomic.Int64
}

func (c writeCounter) Write(data []byte) (int, error) {
	c.count.Add(1)
	return c.Conn.Write(data)
}

// Each frame of the device repeats one time, so it begins a run.
func TestKnownIssueRevisionReadsEachRunByItself(t *testing.T) {
	const runCount, maxWriteCount = 64, 32
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	started := clustertest.Start(t, localcluster.Config{NodeCount: 1, RangeCount: 1})
	alarm, producer := startModelCluster(t, 1, newModelRule(0)).alarm, started.ConnectClient(t.Context())
	for _, stream := range modelStreams {
		clustertest.WriteRun(t, producer, series.MakeRunID(1, 1), stream.Name, []int64{1}, []float64{0})
	}
	for index := range int64(runCount) {
		clustertest.WriteRun(t, producer, series.MakeRunID(2+index, 1), modelStreams[0].Name, []int64{1}, []float64{float64(1 + index)})
	}

	var writeCount atomic.Int64
	connection, err := client.Connect(t.Context(), started.URL(), client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		dialed, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return writeCounter{dialed, &writeCount}, nil
	}})
	require.NoError(t, err)
	defer connection.Close()
	jobs := []job{{instance: alarm, interval: series.Interval{Start: 1, End: 2}, needsVersions: true}}
	jobs[0].points, err = connection.RawMany(t.Context(), alarm.readIDs, jobs[0].interval)
	require.NoError(t, err)

	writeCount.Store(0)
	require.NoError(t, readVersions(t.Context(), connection, jobs, math.MaxInt))
	require.Len(t, jobs[0].versions, runCount)
	if actual := writeCount.Load(); actual > maxWriteCount {
		err = fmt.Errorf("the read of %d runs has sent %d messages, expected at most %d", runCount, actual, maxWriteCount)
	}
	expectedfailure.RequireFailure(t, err, "messages, expected at most")
}

// Both jobs share a batch. The slow lanes start only after the ordinary ones have ended.
func TestJobWithManyRunsDelaysNoOtherJob(t *testing.T) {
	c := startOldAlarm(t)
	connection := c.engine.connection
	for _, stream := range modelStreams[1:] {
		clustertest.WriteRun(t, connection, series.MakeRunID(1, 1), stream.Name, []int64{1, 2}, []float64{0, 0})
	}
	clustertest.WriteRun(t, connection, series.MakeRunID(1, 1), modelStreams[0].Name, []int64{1, 2}, []float64{0, 6})
	for index := range int64(maxOrdinaryRunCount + 1) {
		for column, value := range []float64{float64(6 + index), 0, 0} {
			clustertest.WriteRun(t, connection, series.MakeRunID(2+index, 1), modelStreams[column].Name, []int64{1}, []float64{value})
		}
	}
	runner := newAlarmRunner(c.engine, []*instance{c.alarm, c.alarm})
	runner.progress, runner.saved = []alarmProgress{{alarm: c.alarm}, {alarm: c.alarm}}, make([]savedAlarm, 2)
	started, release := runner.newAlarmLanes(t.Context(), func(err error) { t.Error(err) }), make(chan struct{})
	runSlowBatch := started.slow.runBatch
	started.slow.runBatch = func(jobs []job) {
		<-release
		runSlowBatch(jobs)
	}
	started.ordinary.addJobs([]job{
		{index: 0, instance: c.alarm, interval: series.Interval{Start: 1, End: 2}, needsVersions: true},
		{index: 1, instance: c.alarm, interval: series.Interval{Start: 2, End: 3}, needsVersions: true},
	})
	started.ordinary.group.Wait()
	actual := []bool{runner.progress[0].state.IsRaised, runner.progress[1].state.IsRaised}
	close(release)
	started.waitUntilIdle()
	require.Equal(t, []bool{false, true}, actual)
	require.True(t, runner.progress[0].state.IsRaised)
}
