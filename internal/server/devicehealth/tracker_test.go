package devicehealth

import (
	"context"
	"fmt"
	"maps"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

type fakeStore struct {
	mutex      sync.Mutex
	state      *cluster.State
	records    map[string][]byte
	writeCount int
}

func (s *fakeStore) Snapshot() *cluster.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

func (s *fakeStore) WaitUntil(ctx context.Context, condition func(*cluster.State) bool) (*cluster.State, error) {
	for ctx.Err() == nil {
		if state := s.Snapshot(); condition(state) {
			return state, nil
		}
		task.System.Sleep(ctx, 10*time.Millisecond)
	}
	return nil, ctx.Err()
}

func (s *fakeStore) ReadCollectors(context.Context) (map[string][]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.records), nil
}

func (s *fakeStore) WriteCollector(_ context.Context, name string, record []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeCount++
	if s.records[name] = record; record == nil {
		delete(s.records, name)
	}
	return nil
}

// startOwner gives range 0 to a new node.
func (s *fakeStore) startOwner(t testing.TB, epoch uint64) *Tracker {
	state, address := cluster.NewState(1, 1), fmt.Sprint("node", epoch)
	state.FormatVersion, state.Ranges[0] = cluster.FormatVersion6, &cluster.Range{Epoch: epoch, Owner: 1}
	state.Journals[1] = &cluster.Journal{ID: 1, Address: address, State: cluster.Open}
	s.mutex.Lock()
	s.state = state
	s.mutex.Unlock()
	tracker := NewTracker(task.System, s, address)
	go tracker.Run(t.Context())
	for _, err := tracker.getView(); err != nil; _, err = tracker.getView() {
		time.Sleep(time.Millisecond)
	}
	return tracker
}

// buildReport takes pairs of a name and a state.
func buildReport(name string, pairs ...string) *pb.ReportDevicesRequest {
	report := &pb.ReportDevicesRequest{Collector: name, StartTime: 1}
	for ; len(pairs) > 0; pairs = pairs[2:] {
		report.Devices = append(report.Devices, &pb.DeviceReport{Name: pairs[0], State: pairs[1], LastFrame: new(int64(1 << 60)), Latency: new(int64(3e7))})
	}
	return report
}

func repeatReports(t *testing.T, tracker *Tracker, duration time.Duration, reports ...*pb.ReportDevicesRequest) {
	for range duration / series.DeviceReportInterval {
		for _, report := range reports {
			_, err := tracker.ReportDevices(t.Context(), report)
			require.NoError(t, err)
		}
		time.Sleep(series.DeviceReportInterval)
	}
}

// listStates returns the state of each device and collector by name.
func listStates(ctx context.Context, t *testing.T, tracker *Tracker, request *pb.ListDevicesRequest) map[string]series.DeviceState {
	response, err := tracker.ListDevices(ctx, request)
	require.NoError(t, err)
	var list series.DeviceList
	require.NoError(t, json.Unmarshal(response.Json, &list))
	states := map[string]series.DeviceState{}
	for _, device := range list.Devices {
		states[device.Name] = device.State
	}
	for _, collector := range list.Collectors {
		states[collector.Name] = collector.State
	}
	return states
}

func TestCollectorsOutliveTheOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type states = map[string]series.DeviceState
		store, ctx, all := &fakeStore{records: map[string][]byte{}}, t.Context(), &pb.ListDevicesRequest{}
		first := store.startOwner(t, 1)
		require.Nil(t, first.GetSummary())
		a, b := buildReport("A", "both", "ok", "only-a", "invalid"), buildReport("B", "both", "never_connected")
		repeatReports(t, first, time.Minute, a, b)
		require.Equal(t, states{"A": "ok", "B": "ok", "both": "ok", "only-a": "invalid"}, listStates(ctx, t, first, all))
		require.Equal(t, states{"A": "ok", "only-a": "invalid"}, listStates(ctx, t, first, &pb.ListDevicesRequest{Prefix: "only"}))
		require.Equal(t, states{"A": "ok", "B": "ok", "both": "ok"}, listStates(ctx, t, first, &pb.ListDevicesRequest{States: []string{"ok"}}))
		_, err := first.ForgetCollector(ctx, &pb.ForgetCollectorRequest{Collector: "A"})
		require.ErrorContains(t, err, "stop it first")

		repeatReports(t, first, 6*time.Second, b)
		withoutA := states{"A": "down", "B": "ok", "both": "never_connected", "only-a": "silent"}
		require.Equal(t, withoutA, listStates(ctx, t, first, all))

		second := store.startOwner(t, 2)
		_, err = first.ReportDevices(ctx, b)
		require.True(t, series.HasCode(err, series.CodeNotOwner), err)
		require.True(t, second.GetSummary().AwaitsReports)
		repeatReports(t, second, 6*time.Second, b)
		require.Equal(t, withoutA, listStates(ctx, t, second, all))
		require.Equal(t, []string{"A"}, second.GetSummary().Collectors["down"].FirstNames)

		_, err = second.ForgetCollector(ctx, &pb.ForgetCollectorRequest{Collector: "A"})
		require.NoError(t, err)
		require.Equal(t, 3, store.writeCount, "only a change of the names is written")
		third := store.startOwner(t, 3)
		time.Sleep(5 * time.Second)
		require.Equal(t, states{"B": "down", "both": "silent"}, listStates(ctx, t, third, all))
	})
}

func TestRefusedReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := (&fakeStore{records: map[string][]byte{}}).startOwner(t, 1)
		restarted, fraction, tooLarge := buildReport("A", "a", "ok"), buildReport("B", "b", "ok"), buildReport("B")
		restarted.StartTime, fraction.Devices[0].MissingFraction = 2, math.NaN()
		for index := range maxDeviceCount {
			tooLarge.Devices = append(tooLarge.Devices, &pb.DeviceReport{Name: fmt.Sprintf("%06d", index), State: "ok"})
		}
		repeatReports(t, tracker, series.DeviceReportInterval, restarted)
		for expected, report := range map[string]*pb.ReportDevicesRequest{
			"another collector": buildReport("A", "b", "ok"), "is missing": buildReport("", "b", "ok"), "control": buildReport("\x1b", "b", "ok"),
			"no device": buildReport("B"), "devices[1]: name": buildReport("B", "b", "ok", "b", "ok"), "devices[0]: state": buildReport("B", "b", "down"),
			"missing_fraction": fraction, "limit": tooLarge,
		} {
			_, err := tracker.ReportDevices(t.Context(), report)
			require.ErrorContains(t, err, expected)
		}
		time.Sleep(refreshInterval)
		require.Equal(t, map[string]series.DeviceState{"A": "ok", "a": "ok"}, listStates(t.Context(), t, tracker, &pb.ListDevicesRequest{}))
	})
}

func TestPrefixesOfTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := (&fakeStore{records: map[string][]byte{}}).startOwner(t, 1)
		ctx := security.WithCaller(t.Context(), security.Caller{Prefixes: security.Prefixes{"sub7/"}})
		repeatReports(t, tracker, series.DeviceReportInterval, buildReport("mixed", "sub7", "ok", "sub70", "ok"), buildReport("other", "sub8", "ok"))
		_, err := tracker.ReportDevices(ctx, buildReport("own", "sub7/a", "ok", "sub70", "silent"))
		require.True(t, series.HasCode(err, series.CodeForbidden), err)
		_, err = tracker.ReportDevices(ctx, buildReport("mixed", "sub7", "ok"))
		require.ErrorContains(t, err, "another collector")
		_, err = tracker.ReportDevices(ctx, buildReport("own", "sub7/a", "ok"))
		require.NoError(t, err)
		time.Sleep(refreshInterval)
		expected := map[string]series.DeviceState{"mixed": "ok", "own": "ok", "sub7": "ok", "sub7/a": "ok"}
		require.Equal(t, expected, listStates(ctx, t, tracker, &pb.ListDevicesRequest{}))
	})
}

func TestOneTokenCannotFillTheListOfCollectors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &fakeStore{records: map[string][]byte{}}
		report := func(tracker *Tracker, actor string, index int) error {
			ctx := security.WithCaller(t.Context(), security.Caller{Actor: actor})
			_, err := tracker.ReportDevices(ctx, buildReport(fmt.Sprint(actor, index), "sub7", "ok"))
			return err
		}
		tracker := store.startOwner(t, 1)
		for index := range maxCollectorCount {
			require.NoError(t, report(tracker, "greedy", index))
		}
		require.ErrorContains(t, report(tracker, "greedy", maxCollectorCount), "limit of 5000 collectors")
		for index := range 1000 {
			require.NoError(t, report(tracker, "other", index))
		}
		require.NoError(t, report(tracker, "greedy", 0), "a listed collector continues")

		time.Sleep(3 * time.Minute) // The records are saved.
		tracker = store.startOwner(t, 2)
		require.ErrorContains(t, report(tracker, "greedy", maxCollectorCount), "limit", "the next owner knows the shares")
		require.NoError(t, report(tracker, "third", 0))
	})
}

// BenchmarkFleet has 500 pairs of collectors with 80 devices each.
func BenchmarkFleet(b *testing.B) {
	tracker := (&fakeStore{records: map[string][]byte{}}).startOwner(b, 1)
	var encoded [][]byte
	for index := range 1000 {
		var pairs []string
		for device := range 80 {
			pairs = append(pairs, fmt.Sprintf("grid/substation%03d::pmu%02d", index/2, device), "ok")
		}
		encoded = append(encoded, pb.Marshal(buildReport(fmt.Sprint("host", index), pairs...)))
	}
	b.Run("all reports", func(b *testing.B) {
		for b.Loop() {
			for _, content := range encoded {
				report := new(pb.ReportDevicesRequest)
				require.NoError(b, pb.Unmarshal(content, report))
				_, err := tracker.ReportDevices(b.Context(), report)
				require.NoError(b, err)
			}
		}
	})
	b.Run("refresh", func(b *testing.B) {
		for b.Loop() {
			tracker.refreshView(tracker.table)
		}
	})
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			_, err := tracker.ListDevices(b.Context(), &pb.ListDevicesRequest{})
			require.NoError(b, err)
		}
	})
}

func TestDeviceWithoutFramesHasNoLatencyAndMissesAll(t *testing.T) {
	for _, device := range buildReport("A", "a", "silent", "b", "never_connected", "c", "ok").Devices {
		for _, isCollectorDown := range []bool{false, true} {
			health, hasFrames := observation{device, isCollectorDown}.describe(), device.State == "ok" && !isCollectorDown
			require.Equal(t, hasFrames, health.Latency != nil)
			require.Equal(t, hasFrames, health.MissingFraction < 1)
		}
	}
}
