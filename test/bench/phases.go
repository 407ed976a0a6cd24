package bench

import (
	"math"
	"time"

	"github.com/phasordb/phasordb/test/bench/load"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	recoveryWindowMs = 1000
	// A backlog has ended when the median latency of a window is below backlogLatencyMs.
	backlogLatencyMs = 1000
	// Latency is normal when the p99 of normalWindowCount consecutive windows is
	// at most normalLatencyFactor times that of the baseline.
	normalWindowCount   = 5
	normalLatencyFactor = 2
)

// reportPhases derives the figures of each phase, and the recovery in the last one, from the sorted writes.
func (r *Report) reportPhases(phases []workload.Phase, writes []load.Sample) {
	var startMs float64
	for _, phase := range phases {
		endMs := startMs + toMilliseconds(time.Duration(phase.Duration))
		latencies := newDistribution(selectDue(writes, startMs, endMs), getLatency)
		r.Phases = append(r.Phases, PhaseReport{
			AtMs: startMs, Load: phase.Load, PointsPerSecond: getGoodput(writes, startMs, endMs),
			AckP50Ms: latencies.getQuantile(0.5), AckP99Ms: latencies.getQuantile(0.99),
		})
		startMs = endMs
	}
	if len(phases) < 2 || r.BaselineAckP99Ms == nil {
		return
	}
	lastPhaseMs := r.Phases[len(phases)-1].AtMs
	r.BacklogEndedAtMs = findWindows(writes, lastPhaseMs, 1, func(latencies distribution) bool {
		return latencies.getQuantile(0.5) < backlogLatencyMs
	})
	if r.BacklogEndedAtMs == nil {
		return
	}
	normalAtMs := findWindows(writes, *r.BacklogEndedAtMs, normalWindowCount, func(latencies distribution) bool {
		return latencies.getQuantile(0.99) <= normalLatencyFactor**r.BaselineAckP99Ms
	})
	if normalAtMs != nil {
		r.OverloadRecoveryMs = new(*normalAtMs - *r.BacklogEndedAtMs)
	}
}

// getGoodput returns the distinct points per second that were acknowledged in [startMs, endMs).
func getGoodput(writes []load.Sample, startMs, endMs float64) float64 {
	var pointCount float64
	for _, sample := range writes {
		if atMs := sample.GetCompletionMs(); startMs <= atMs && atMs < endMs {
			pointCount += float64(sample.NewPointCount)
		}
	}
	return math.Round(1000 * pointCount / max(endMs-startMs, 1))
}

// findWindows returns the first time from startMs at which windowCount consecutive
// windows of the sorted writes are not empty and satisfy predicate, or nil.
func findWindows(writes []load.Sample, startMs float64, windowCount int, predicate func(distribution) bool) *float64 {
	for atMs := startMs; len(selectDue(writes, atMs, math.Inf(1))) > 0; atMs += recoveryWindowMs {
		endMs := atMs + recoveryWindowMs
		latencies := newDistribution(selectDue(writes, atMs, endMs), getLatency)
		if len(latencies) == 0 || !predicate(latencies) {
			startMs = endMs
		} else if math.Round((endMs-startMs)/recoveryWindowMs) == float64(windowCount) {
			return &startMs
		}
	}
	return nil
}

// reportBackground compares the rate of the background groups with the capacity that the other groups leave.
func (r *run) reportBackground(results load.Results) {
	report := &r.report
	report.ExportedPoints = results.ExportedPoints
	if !r.workload.HasBackground() {
		return
	}
	startMs, endMs := toMilliseconds(time.Duration(r.workload.BackgroundDelay)), toMilliseconds(r.stoppedAt.Sub(r.start))
	report.BackgroundPointsPerSecond = new(getGoodput(results.BackgroundWrites, startMs, endMs))
	if spare := report.CapacityPointsPerSecond - 1000*float64(results.LivePoints)/endMs; spare > 0 {
		report.BackgroundSpareFraction = new(*report.BackgroundPointsPerSecond / spare)
	}
}
