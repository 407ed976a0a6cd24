package roles

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/server/coordinator"
	"github.com/phasordb/phasordb/series"
)

// takeoverSampleDelay limits the scans of all ranges while they change quickly.
const takeoverSampleDelay = 5 * time.Millisecond

// A direct seal that has left its journal open for maxDirectSealAge was dropped.
const maxDirectSealAge = 3 * time.Second

var takeoverSeconds = promauto.NewHistogram(prometheus.HistogramOpts{Name: "phasordb_takeover_duration_seconds",
	Help:    "The time from the start of a seal until all ranges of that node have new owners.",
	Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 30}})

// takeoverTimer measures takeoverSeconds.
type takeoverTimer struct {
	mutex      sync.Mutex
	startTimes map[cluster.JournalID]time.Time
}

func (t *takeoverTimer) recordStart(id cluster.JournalID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTimes[id] = time.Now()
}

// measureTakeovers observes the state, so that it includes the takeovers that other coordinators commit.
func (t *takeoverTimer) measureTakeovers(ctx context.Context, store *configstore.Store) {
	observeState := t.newStateObserver()
	store.Follow(ctx, func(state *cluster.State) {
		if observeState(state) {
			task.System.Sleep(ctx, takeoverSampleDelay)
		}
	})
}

// newStateObserver returns a function that takes the states of one history. It reports whether a takeover runs, or has just ended.
func (t *takeoverTimer) newStateObserver() func(*cluster.State) bool {
	var previous *cluster.State
	rangeCounts := cluster.RangeCounts{}
	return func(state *cluster.State) bool {
		formerOwners := findSealedOwners(state, rangeCounts)
		rangeCounts.ApplyChanges(previous, state)
		t.observeChange(previous, state, formerOwners, findSealedOwners(state, rangeCounts))
		previous = state
		return len(formerOwners) > 0
	}
}

// observeChange takes the owners that are not open in state, before and after the change.
func (t *takeoverTimer) observeChange(previous, state *cluster.State, formerOwners, owners map[cluster.JournalID]bool) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range formerOwners {
		start, hasStart := t.startTimes[id]
		if !hasStart || (previous.IsOpen(id) && now.Sub(start) > maxDirectSealAge) {
			t.startTimes[id] = now
		}
		if !owners[id] {
			takeoverSeconds.Observe(now.Sub(t.startTimes[id]).Seconds())
		}
	}
	maps.DeleteFunc(t.startTimes, func(id cluster.JournalID, _ time.Time) bool { return !state.IsOpen(id) && !owners[id] })
}

// findSealedOwners returns the owners of ranges whose journals are not open in state.
func findSealedOwners(state *cluster.State, rangeCounts cluster.RangeCounts) map[cluster.JournalID]bool {
	owners := map[cluster.JournalID]bool{}
	for id := range rangeCounts {
		if !state.IsOpen(id) {
			owners[id] = true
		}
	}
	return owners
}

// collectCoordinatorMetrics takes a nil controller while the coordinator waits for the config store.
func collectCoordinatorMetrics(
	ctx context.Context, samples server.Samples, controller *coordinator.Controller, dialer *transport.Dialer,
) {
	isAvailable := false
	if controller != nil {
		status := clusterstatus.ProbeCluster(ctx, newStatusDependencies(dialer, controller.GetConfigStore()))
		isAvailable = !status.Stale
		addClusterStatusMetrics(samples, status)
		addQuarantineMetrics(samples, status.Quarantines)
		addControllerMetrics(samples, controller)
	}
	samples.AddFlag("config_store_available",
		"1 if this coordinator completes a linearizable read, and its copy of the state is current.", isAvailable)
}

func addClusterStatusMetrics(samples server.Samples, status series.ClusterStatus) {
	samples.AddGauge("cluster_format_version", "The format version, which a finalization raises.", float64(status.FormatVersion))
	ranges := status.Ranges
	for state, count := range map[string]int{
		"serving": ranges.Serving, "replaying": ranges.Replaying, "unowned": ranges.Unowned, "unavailable": ranges.Unavailable,
	} {
		samples.AddGauge("ranges", "The ranges by state, as in the status.", float64(count), "state", state)
	}
	for _, store := range status.ObjectStores {
		completeCount := store.CopiedRangeCount
		if store.State == cluster.StoreSynchronized.String() {
			completeCount = ranges.Total
		}
		samples.AddGauge("object_store_complete_ranges", "The ranges whose flushed data is wholly in an object store.",
			float64(completeCount), "store", store.Site)
	}
	if devices := status.Devices; devices != nil {
		for state, count := range map[series.DeviceState]int{
			series.DeviceOK: devices.OK, series.DeviceInvalid: devices.Invalid, series.DeviceSilent: devices.Silent, series.DeviceNeverConnected: devices.NeverConnected,
		} {
			samples.AddGauge("devices", "The devices of all collectors, by state.", float64(count), "state", string(state))
		}
		for state, count := range map[series.DeviceState]int{
			series.DeviceOK: devices.CollectorCount - devices.DownCollectorCount, series.CollectorDown: devices.DownCollectorCount,
		} {
			samples.AddGauge("collectors", "The collectors by state.", float64(count), "state", string(state))
		}
	}
	// The codes that alert rules select have a series at all times.
	problemCounts := map[string]float64{
		"config_store_full": 0, "config_store_usage_high": 0, "gc_failing": 0, "gc_suspended": 0, "tokens_file_invalid": 0,
		"node_config_store_unreachable": 0, "node_down": 0, "object_store_unavailable": 0, "checkpoint_failing": 0,
		"object_store_absent": 0,
	}
	for _, problem := range status.ListProblems() {
		problemCounts[problem.Code]++
	}
	for code, count := range problemCounts {
		samples.AddGauge("problems", "The problems of the status, by code.", count, "code", code)
	}
	samples.AddGauge("advisories", "The advisories of the status.", float64(len(status.Advisories)))
}

func addQuarantineMetrics(samples server.Samples, quarantines []series.QuarantineStatus) {
	for _, quarantine := range quarantines {
		labels := []string{
			"host", quarantine.Host, "node", quarantine.Node, "state", string(quarantine.State), "cause", quarantine.Cause,
		}
		samples.AddGauge("quarantine_level", "Each failure of a node raises it, which doubles the exclusion of its host.",
			float64(quarantine.Level), labels...)
		samples.AddGauge("quarantine_end_timestamp_seconds", "The time at which the exclusion or the probation ends.",
			time.Duration(quarantine.End).Seconds(), labels...)
	}
}

func addControllerMetrics(samples server.Samples, controller *coordinator.Controller) {
	state := controller.GetConfigStore().Snapshot()
	journalCounts := map[cluster.JournalState]float64{}
	for _, journal := range state.Journals {
		journalCounts[journal.State]++
	}
	for _, journalState := range []cluster.JournalState{cluster.Open, cluster.Sealing, cluster.Sealed} {
		samples.AddGauge("journals", "The journals by state. Each running node has one that is open.",
			journalCounts[journalState], "state", journalState.String())
	}
	for id, replica := range state.Replicas {
		if id.Member == 0 && !state.IsGroupDrained(id.Group) {
			samples.AddGauge("group_members", "The size of a journal group.", float64(replica.GroupSize), "group", id.Group)
			samples.AddGauge("group_healthy_members", "The members that report to this coordinator and are not rebuilding.",
				float64(controller.CountHealthyMembers(state, id.Group)), "group", id.Group)
		}
	}
	samples.AddFlag("controller_leader", "1 on the coordinator that rebalances and drains.", controller.IsLeader())
	samples.AddGauge("cluster_generation", "The generation, which each restore raises.", float64(state.Generation))
}
