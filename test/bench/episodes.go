package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/phasordb/phasordb/test/bench/load"
	"github.com/phasordb/phasordb/test/faultplan"
)

const (
	worstEpisodeCount = 5
	// maxClockSkewMs is how early another machine may start an episode, by the clock of the load.
	maxClockSkewMs = 500
)

// EpisodeReport describes the time from the start of an episode until the start of the next.
type EpisodeReport struct {
	Faults          string  `json:"faults"`
	AtMs            float64 `json:"at_ms"`
	EndedAtMs       float64 `json:"ended_at_ms"`
	MaxWriteStallMs float64 `json:"max_write_stall_ms"`
	// MaxWriteStallAtMs is the time at which that call was due.
	MaxWriteStallAtMs float64 `json:"max_write_stall_at_ms"`
	MaxSendLagMs      float64 `json:"max_send_lag_ms"`
	MaxReadStallMs    float64 `json:"max_read_stall_ms"`
	// OwnerCount is the number of nodes with ranges at the start. A fault of another node is easier.
	OwnerCount int `json:"owner_count"`
	SealCount  int `json:"seal_count"`
	// HealthyNodesSealed has the node of each seal that no fault justifies.
	HealthyNodesSealed []string `json:"healthy_nodes_sealed"`
}

// ScheduleReport describes a schedule of episodes.
type ScheduleReport struct {
	ControlMaxWriteStallMs float64         `json:"control_max_write_stall_ms"`
	EpisodeStallP50Ms      float64         `json:"episode_stall_p50_ms"`
	EpisodeStallP95Ms      float64         `json:"episode_stall_p95_ms"`
	HealthySealCount       int             `json:"healthy_seal_count"`
	Episodes               []EpisodeReport `json:"episodes"`
}

func newScheduleReport(schedule *faultplan.Schedule, results load.Results, takeovers []TakeoverReport, clockSkewMs float64) *ScheduleReport {
	// A call that spans the start of an episode counts once, on the side on which it spent more time.
	getMidpointMs := func(call load.Sample) float64 { return float64(call.DueMs) + float64(call.LatencyMs)/2 }
	controlWrites, writes := groupByEpisode(schedule, results.Writes, clockSkewMs, getMidpointMs)
	_, reads := groupByEpisode(schedule, results.Reads, clockSkewMs, getMidpointMs)
	_, seals := groupByEpisode(schedule, takeovers, clockSkewMs, func(takeover TakeoverReport) float64 { return takeover.AtMs })

	report := &ScheduleReport{}
	report.ControlMaxWriteStallMs, _ = findLongestCall(controlWrites)
	for index, episode := range schedule.Episodes {
		start := schedule.GetEpisodeStart(index)
		described := EpisodeReport{
			Faults: episode.String(), AtMs: toMilliseconds(start), EndedAtMs: toMilliseconds(start + episode.GetDuration()),
			MaxSendLagMs: newDistribution(writes[index], getSendLag).getQuantile(1), SealCount: len(seals[index]),
		}
		described.MaxWriteStallMs, described.MaxWriteStallAtMs = findLongestCall(writes[index])
		described.MaxReadStallMs, _ = findLongestCall(reads[index])
		for _, seal := range seals[index] {
			if schedule.IsInEveryWorkingSet(episode, seal.Node) {
				described.HealthyNodesSealed = append(described.HealthyNodesSealed, seal.Node)
			}
		}
		report.Episodes = append(report.Episodes, described)
	}
	report.updateTotals()
	return report
}

// groupByEpisode puts each of events in the control time, or in the latest episode that started before it.
func groupByEpisode[Event any](
	schedule *faultplan.Schedule, events []Event, clockSkewMs float64, getTimeMs func(Event) float64,
) (control []Event, episodes [][]Event) {
	var startsMs []float64
	for index := range schedule.Episodes {
		startsMs = append(startsMs, toMilliseconds(schedule.GetEpisodeStart(index))-clockSkewMs)
	}
	groups := make([][]Event, 1+len(startsMs))
	for _, event := range events {
		startedCount, _ := slices.BinarySearch(startsMs, getTimeMs(event))
		groups[startedCount] = append(groups[startedCount], event)
	}
	return groups[0], groups[1:]
}

func (r *ScheduleReport) updateTotals() {
	var stalls distribution
	r.HealthySealCount = 0
	for _, episode := range r.Episodes {
		stalls = append(stalls, float32(episode.MaxWriteStallMs))
		r.HealthySealCount += len(episode.HealthyNodesSealed)
	}
	slices.Sort(stalls)
	r.EpisodeStallP50Ms, r.EpisodeStallP95Ms = stalls.getQuantile(0.5), stalls.getQuantile(0.95)
}

func (r *ScheduleReport) countJustifiedSeals() int {
	count := -r.HealthySealCount
	for _, episode := range r.Episodes {
		count += episode.SealCount
	}
	return count
}

// MergeShard gives each episode the worse figures of r and of the report of another shard of the same run.
func (r *ScheduleReport) MergeShard(shard *ScheduleReport) error {
	if !slices.EqualFunc(r.Episodes, shard.Episodes, func(a, b EpisodeReport) bool { return a.Faults == b.Faults }) {
		return fmt.Errorf("the reports have different schedules, of %d and %d episodes", len(r.Episodes), len(shard.Episodes))
	}
	r.ControlMaxWriteStallMs = max(r.ControlMaxWriteStallMs, shard.ControlMaxWriteStallMs)
	for index, other := range shard.Episodes {
		merged := &r.Episodes[index]
		if other.MaxWriteStallMs > merged.MaxWriteStallMs {
			merged.MaxWriteStallMs, merged.MaxWriteStallAtMs = other.MaxWriteStallMs, other.MaxWriteStallAtMs
		}
		merged.MaxSendLagMs = max(merged.MaxSendLagMs, other.MaxSendLagMs)
		merged.MaxReadStallMs = max(merged.MaxReadStallMs, other.MaxReadStallMs)
		if other.SealCount > merged.SealCount { // Only a shard with etcd endpoints observes seals.
			merged.SealCount, merged.HealthyNodesSealed = other.SealCount, other.HealthyNodesSealed
		}
	}
	r.updateTotals()
	return nil
}

// WriteEpisodeSummary writes the distribution of the stalls, and the worst episodes.
func (r *ScheduleReport) WriteEpisodeSummary(output io.Writer) {
	writeSummaryLine(output, "episodes", "%d: episode_stall_p50_ms=%.0f episode_stall_p95_ms=%.0f control_max_write_stall_ms=%.0f healthy_seal_count=%d",
		len(r.Episodes), r.EpisodeStallP50Ms, r.EpisodeStallP95Ms, r.ControlMaxWriteStallMs, r.HealthySealCount)
	worst := slices.SortedFunc(slices.Values(r.Episodes), func(a, b EpisodeReport) int { return cmp.Compare(b.MaxWriteStallMs, a.MaxWriteStallMs) })
	for _, episode := range worst[:min(len(worst), worstEpisodeCount)] {
		writeSummaryLine(output, "", "%.0f ms: %s", episode.MaxWriteStallMs, episode.Faults)
	}
}
