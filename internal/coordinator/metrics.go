package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/clusterstatus"
	"github.com/phasordb/phasordb/internal/server"
	"github.com/phasordb/phasordb/series"
)

// takeoverSampleDelay limits the scans of all ranges while they change quickly.
const takeoverSampleDelay = 5 * time.Millisecond

var takeoverSeconds = promauto.NewHistogram(prometheus.HistogramOpts{Name: "phasordb_takeover_duration_seconds",
	Help:    "The time from the start of a seal until all ranges of that node have new owners.",
	Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 30}})

// measureTakeovers observes the state, so that every coordinator reports every takeover.
func (c *controller) measureTakeovers(ctx context.Context) {
	startedAt := map[cluster.JournalID]time.Time{}
	c.Config.Follow(ctx, func(state *cluster.State) {
		if len(startedAt) == 0 && !slices.ContainsFunc(state.ListJournals(), func(journal *cluster.Journal) bool { return journal.State != cluster.Open }) {
			return
		}
		hasRanges := map[cluster.JournalID]bool{}
		for _, r := range state.Ranges {
			if r.Owner != 0 && !hasRanges[r.Owner] && !state.IsOpen(r.Owner) {
				if hasRanges[r.Owner] = true; startedAt[r.Owner].IsZero() {
					startedAt[r.Owner] = time.Now()
				}
			}
		}
		maps.DeleteFunc(startedAt, func(id cluster.JournalID, start time.Time) bool {
			if !hasRanges[id] {
				takeoverSeconds.Observe(time.Since(start).Seconds())
			}
			return !hasRanges[id]
		})
		clock.Sleep(ctx, takeoverSampleDelay)
	})
}

// collectMetrics takes a nil controller while the coordinator waits for the config store.
func collectMetrics(ctx context.Context, c *controller, samples server.Samples) {
	isAvailable := false
	if c != nil {
		status := clusterstatus.ProbeCluster(ctx, c.Config, c.Dialer)
		isAvailable = !status.Stale
		addStatusMetrics(samples, status)
		c.addStateMetrics(samples)
	}
	samples.AddFlag("config_store_available",
		"1 if this coordinator completes a linearizable read, and its copy of the state is current.", isAvailable)
}

func addStatusMetrics(samples server.Samples, status series.ClusterStatus) {
	ranges := status.Ranges
	for state, count := range map[string]int{
		"serving": ranges.Serving, "replaying": ranges.Replaying, "unowned": ranges.Unowned, "unavailable": ranges.Unavailable,
	} {
		samples.AddGauge("ranges", "The ranges by state, as in the status.", float64(count), "state", state)
	}
	// The codes that alert rules select have a series at all times.
	problemCounts := map[string]float64{
		"config_store_full": 0, "config_store_usage_high": 0, "gc_failing": 0, "gc_suspended": 0,
		"node_config_store_unreachable": 0, "node_down": 0, "object_store_unavailable": 0,
	}
	for _, problem := range status.ListProblems() {
		problemCounts[problem.Code]++
	}
	for code, count := range problemCounts {
		samples.AddGauge("problems", "The problems of the status, by code.", count, "code", code)
	}
}

func (c *controller) addStateMetrics(samples server.Samples) {
	state := c.Config.Snapshot()
	journalCounts := map[cluster.JournalState]float64{}
	for _, journal := range state.Journals {
		journalCounts[journal.State]++
	}
	for _, journalState := range []cluster.JournalState{cluster.Open, cluster.Sealing, cluster.Sealed} {
		samples.AddGauge("journals", "The journals by state. Each running node has one that is open.", journalCounts[journalState], "state", journalState.String())
	}
	for id, replica := range state.Replicas {
		if id.Member == 0 && !state.IsGroupDrained(id.Group) {
			samples.AddGauge("group_members", "The size of a journal group.", float64(replica.GroupSize), "group", id.Group)
			samples.AddGauge("group_healthy_members", "The members that report to this coordinator and are not rebuilding.", float64(c.countHealthyMembers(state, id.Group)), "group", id.Group)
		}
	}
	samples.AddFlag("controller_leader", "1 on the coordinator that rebalances and drains.", c.isLeader.Load())
	samples.AddGauge("cluster_generation", "The generation, which each restore raises.", float64(state.Generation))
}
