//go:build e2e

package bench

import (
	"context"
	"errors"
	"log"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/host"
	"github.com/phasordb/phasordb/test/bench/load"
	"github.com/phasordb/phasordb/test/bench/probe"
	"github.com/phasordb/phasordb/test/bench/workload"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/faultplan"
)

func TestMain(m *testing.M) {
	if err := EnterPrivateNetwork(context.Background()); err != nil {
		log.Printf("the tests of link faults will be skipped: %v", err)
	}
	clustertest.Main(m)
}

func loadSmallForm(t *testing.T, name string, scale float64, duration time.Duration) workload.Workload {
	t.Helper()
	w, err := workload.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	for index, victim := range w.Victims {
		w.Victims[index].Hosts = min(victim.Hosts, 2)
	}
	return w.Scale(scale).WithDuration(duration)
}

// runAndCheck fails the test unless every promise held and every acknowledged point was checked.
func runAndCheck(t *testing.T, w workload.Workload, options Options) *Report {
	report, err := Run(t.Context(), w, options)
	if err != nil {
		t.Error(err)
		return nil
	}
	var summary strings.Builder
	report.WriteSummary(&summary)
	t.Log("\n" + summary.String())
	if len(report.Violations) > 0 {
		t.Errorf("violations=%q", report.Violations)
	}
	if report.AcknowledgedPoints == 0 || report.CheckedPoints < report.AcknowledgedPoints || report.CheckedWindows == 0 {
		t.Errorf("checked %d points and %d windows, of %d acknowledged points", report.CheckedPoints, report.CheckedWindows, report.AcknowledgedPoints)
	}
	return report
}

// runOnNewCluster skips the test if this machine lacks what w needs.
func runOnNewCluster(t *testing.T, w workload.Workload) *Report {
	options := Options{Binary: clustertest.Binary(t), DataDirectory: t.TempDir(), Seed: 1}
	if err := checkRequirements(w); err != nil {
		t.Skip(err)
	}
	defer clustertest.CheckLogs(t, options.DataDirectory)
	report := runAndCheck(t, w, options)
	require.NotNil(t, report)
	return report
}

func TestSmallFormsOfTheFaultWorkloadsKeepEveryPromise(t *testing.T) {
	for _, test := range []struct {
		name     string
		scale    float64
		duration time.Duration
		// takeoverCause is that of at least one takeover.
		takeoverCause workload.Action
	}{
		{"fleet-storm", 0.003, 6 * time.Second, workload.ActionPause},
		{"fleet-replica", 0.003, 4 * time.Second, workload.ActionKill},
		{"fleet-restore", 0.003, 4 * time.Second, workload.ActionKill},
		{"fleet-partition", 0.003, 15 * time.Second, workload.ActionPartition},
		{"fleet-host", 0.003, 4 * time.Second, workload.ActionPartition},
		{"fleet-rack", 0.003, 10 * time.Second, workload.ActionPartition},
		{"fleet-slow-node", 0.003, 5 * time.Second, workload.ActionRestartLoop},
		{"slow-survivor", 0.001, 4 * time.Second, workload.ActionKill},
		{"journal-full", 0.03, 4 * time.Second, workload.ActionKill},
		{"irregular", 0.03, 8 * time.Second, workload.ActionKill},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := loadSmallForm(t, test.name, test.scale, test.duration)
			victim := &w.Victims[0]
			if victim.PreloadJournalBytes > 0 {
				w.Cluster.JournalQuota = 0 // A small preload overshoots, and would be flushed to free a small quota.
				victim.Preload /= 20
			} else {
				victim.Preload /= 10
			}
			report := runOnNewCluster(t, w)
			if !slices.ContainsFunc(report.Takeovers, func(takeover TakeoverReport) bool { return takeover.Cause == test.takeoverCause }) {
				t.Errorf("takeovers=%+v, expected one with cause=%s", report.Takeovers, test.takeoverCause)
			}
			if report.StaleWritesAnswered == 0 || report.MaxReclaimDelayMs == nil {
				t.Errorf("stale_writes_answered=%d max_reclaim_delay_ms=%v, expected measurements", report.StaleWritesAnswered, report.MaxReclaimDelayMs)
			}
		})
	}
}

// A cluster may survive these faults without a takeover.
func TestSmallFormsOfTheHostWorkloadsApplyEachStepToItsNodes(t *testing.T) {
	for name, expected := range map[string][]int{ // The number of processes in each step.
		"fleet-slow-link": {2}, "fleet-lossy": {2, 2}, "fleet-unreachable": {2, 2}, "fleet-restart": {6},
	} {
		t.Run(name, func(t *testing.T) {
			w := loadSmallForm(t, name, 0.01, 5*time.Second)
			w.Cluster.Nodes, w.Cluster.NodesPerHost = 6, 2
			for index := range w.Victims {
				w.Victims[index].Preload /= 10
			}
			var actual []int
			for _, step := range runOnNewCluster(t, w).Steps {
				actual = append(actual, len(step.Processes))
				require.NotNil(t, step.StallAfterEndMs)
			}
			require.Equal(t, expected, actual)
		})
	}
}

func TestPowerLossInAnEpisodeSealsItsNode(t *testing.T) {
	w := loadSmallForm(t, "fleet-random", 0.003, time.Second)
	w.Episodes.Recovery = workload.Duration(workload.PreparationTime)
	schedule, err := w.DrawSchedule(1, 1)
	require.NoError(t, err)
	interval := faultplan.Interval{End: time.Second}
	schedule.Episodes[0] = faultplan.Episode{ObjectStoreOutage: interval, Faults: []faultplan.Fault{
		{Kind: faultplan.KindCrash, Scope: faultplan.ScopeHost, Targets: []string{"node-0"}, Interval: interval},
		{
			Kind: faultplan.KindBandwidth, Targets: []string{"journal-0-0"}, Interval: interval,
			BandwidthFactor: 0.5, Direction: faultplan.DirectionBoth, Peers: schedule.ListNames(faultplan.RoleNode),
		},
	}}
	options := Options{Binary: clustertest.Binary(t), DataDirectory: t.TempDir(), Schedule: schedule}
	if err := errors.Join(checkRequirements(w), host.CheckControlGroups(options.DataDirectory)); err != nil {
		t.Skip(err)
	}
	report := runAndCheck(t, w, options)
	require.NotNil(t, report)
	require.Positive(t, report.ExpectedTakeovers)
	require.Positive(t, report.Episodes[0].MaxWriteStallMs)
}

func TestSmallBackfillIsMeasuredApartFromTheFleet(t *testing.T) {
	w := loadSmallForm(t, "fleet-backfill", 0.003, 3*time.Second)
	w.Groups[2].InFlight = 1 // This bounds the time of the final check.
	report := runOnNewCluster(t, w)
	require.Positive(t, report.CapacityPointsPerSecond)
	require.Positive(t, *report.BackgroundPointsPerSecond)
	require.Positive(t, report.ExportedPoints)
	require.Positive(t, report.ExpectedTakeovers)
}

func TestSmallOverloadOffersMultiplesOfTheCapacity(t *testing.T) {
	w := loadSmallForm(t, "overload", 0.0025, 3*time.Second)
	w.Capacity = 1_200_000 // 1,000 batches per second.
	report := runOnNewCluster(t, w)
	require.Len(t, report.Phases, 5)
	// The phases start at 0, 200, 400, 500 and 560 ms.
	var actual []int
	for _, bucket := range report.Timeline[:7] {
		actual = append(actual, bucket.CallCount)
	}
	require.InDeltaSlice(t, []int{50, 50, 150, 150, 300, 620, 50}, actual, 1)
}

func TestSmallFormKeepsEveryPromiseWhileS3RefusesRequests(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip(err)
	}
	w := loadSmallForm(t, "smoke", 0.03, 3*time.Second)
	w.Cluster.S3 = workload.S3Profiles["slow-down"]
	require.Positive(t, *runOnNewCluster(t, w).TreeBytes)
}

func TestShardsDriveEveryShapeOnAnExistingCluster(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 2})
	w, err := workload.Parse("shapes", []byte(`{"duration": "1s", "cluster": {"nodes": 2},
		"victims": [{"name": "victim", "preload": "2s"}],
		"queries": {"per_second": 40, "mix": [{"weight": 1, "span": "1s"}, {"weight": 1, "span": "1s", "width": "70ms"}]},
		"groups": [
			{"streams": 10, "collectors": 4, "interface": "http", "frames_per_call": 12, "streams_per_call": 2},
			{"streams": 7, "interface": "runs", "streams_per_call": 1, "sequential_ids": true},
			{"streams": 4, "interface": "runs", "descending": true, "frames_per_call": 50, "speed": 10},
			{"streams": 4, "values": "walk", "in_flight": 2, "frames_per_call": 12}
		]}`))
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	streamCounts := make([]int, 2)
	for index := range streamCounts {
		running.Go(func() {
			if report := runAndCheck(t, w, Options{URL: cluster.URL(), Shard: load.Shard{Index: index, Count: 2}}); report != nil {
				streamCounts[index] = report.StreamCount
			}
		})
	}
	running.Wait()
	if actual := streamCounts[0] + streamCounts[1]; actual != 25 {
		t.Errorf("the shards drove %d streams, expected 25", actual)
	}
}

func TestProberStartsWhileANodeLosesItsRanges(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 2})
	c, dialer := cluster.ConnectClient(t.Context()), transport.NewDialer(nil, "")
	defer dialer.Close()
	require.NoError(t, cluster.Pause(c.Owners()[0].Node))
	prober, err := probe.Start(t.Context(), c, dialer, "p")
	require.NoError(t, err)
	prober.Stop()
	require.Len(t, c.Owners(), 1)
}

// The cluster is correct here. Another producer changes its data after the load has written it.
func TestVerificationDetectsChangesToStoredData(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 2})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	w, err := workload.Parse("damage", []byte(`{"groups": [{"name": "g", "streams": 3, "frames_per_call": 100}]}`))
	require.NoError(t, err)
	c, err := client.Connect(ctx, cluster.URL(), client.Options{})
	require.NoError(t, err)
	defer c.Close()
	checked := load.New(w, c, load.Options{
		URL: cluster.URL(), Prefix: "p", Shard: load.Shard{Count: 1},
		GetClientOptions: func(int) client.Options { return client.Options{} },
	})
	defer checked.Close()
	require.NoError(t, checked.Connect(ctx))

	channels, writer := w.Groups[0].Fleet("p", 0).NewChannels(0, 3), c.NewWriter(client.WriterOptions{})
	stored, err := c.Raw(ctx, channels[0].Stream.ID, series.AllTime)
	require.NoError(t, err)
	_, err = writer.DeleteInterval(ctx, channels[0].Stream, series.Interval{Start: stored.Times[50], End: stored.Times[51]})
	require.NoError(t, err)
	_, err = writer.Write(ctx,
		client.Run{Stream: channels[1].Stream, Points: series.Points{Times: stored.Times[50:51], Values: []float64{1e9}}},
		client.Run{Stream: channels[2].Stream, Points: series.Points{Times: []int64{stored.Times[50] + 1}, Values: []float64{1}}})
	require.NoError(t, err)
	require.NoError(t, writer.Flush(ctx))

	checked.Verify(ctx)
	// Each change is found by the raw query and by the window query, which counts the extra point as a duplicate.
	actual := checked.Results().Findings
	if actual.LostPoints != 2 || actual.DuplicatePoints != 1 || actual.WrongAnswers != 3 || actual.CheckedPoints != 298 {
		t.Errorf("findings=%+v, expected 2 lost, 1 duplicate, 3 wrong and 298 checked", actual)
	}
}

func TestSmallFormOfFleetDevices(t *testing.T) {
	w := loadSmallForm(t, "fleet-devices", 0.003, 12*time.Second)
	report := runOnNewCluster(t, w)
	require.Positive(t, report.ConflictingFrames)
	require.Len(t, report.Steps, 2)
}
