package bench

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/test/bench/load"
)

const (
	// settlingTimeMs is the time that the cluster has to react to a fault.
	settlingTimeMs = 3000
	// inFlightMarginMs is the time before a fault in which a call can be due and still be delayed by it.
	inFlightMarginMs = 100
)

// listSteps merges the faults of each step of the schedule. A step ends with the first of its faults.
func (r *run) listSteps() (steps []StepReport) {
	for index, applied := range r.report.Faults {
		if index == 0 || r.events[index].Step != r.events[index-1].Step {
			steps = append(steps, StepReport{Action: applied.Action, AtMs: applied.AtMs})
		}
		step := &steps[len(steps)-1]
		step.AtMs = min(step.AtMs, applied.AtMs)
		if applied.Process != "" {
			step.Processes = append(step.Processes, applied.Process)
		}
		if applied.EndedAtMs != nil && *applied.EndedAtMs < step.getEndMs() {
			step.EndedAtMs = applied.EndedAtMs
		}
	}
	return steps
}

func (s *StepReport) getEndMs() float64 {
	if s.EndedAtMs == nil {
		return math.Inf(1)
	}
	return *s.EndedAtMs
}

// measureLatencies sets the latencies of s from the sorted writes. laterSteps are those that started after s.
func (s *StepReport) measureLatencies(writes []load.Sample, laterSteps []StepReport) {
	endMs, nextStartMs, aloneUntilMs := s.getEndMs(), math.Inf(1), s.getEndMs()
	if len(laterSteps) > 0 {
		aloneUntilMs = min(aloneUntilMs, laterSteps[0].AtMs-inFlightMarginMs)
	}
	s.StallAtStartMs = newDistribution(selectDue(writes, s.AtMs-inFlightMarginMs, aloneUntilMs), getLatency).findQuantile(1)
	if index := slices.IndexFunc(laterSteps, func(later StepReport) bool { return later.AtMs >= endMs }); index >= 0 {
		nextStartMs = laterSteps[index].AtMs
		laterSteps = laterSteps[:index]
	}

	var settled []load.Sample
	settledAtMs := s.AtMs + settlingTimeMs
	for _, overlapping := range laterSteps {
		settled = append(settled, selectDue(writes, settledAtMs, overlapping.AtMs-inFlightMarginMs)...)
		settledAtMs = overlapping.AtMs + settlingTimeMs
	}
	settled = append(settled, selectDue(writes, settledAtMs, endMs)...)
	s.SettledAckP99Ms = newDistribution(settled, getLatency).findQuantile(0.99)

	delayed := selectDue(writes, s.AtMs-inFlightMarginMs, nextStartMs-inFlightMarginMs)
	s.MaxWriteStallMs = newDistribution(delayed, getLatency).findQuantile(1)
	if math.IsInf(endMs, 1) {
		return
	}
	s.StallAfterEndMs = newDistribution(delayed, func(sample load.Sample) float32 {
		return min(sample.LatencyMs, float32(max(sample.GetCompletionMs()-endMs, 0)))
	}).findQuantile(1)
}
