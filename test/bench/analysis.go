package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/fault"
	"github.com/phasordb/phasordb/test/bench/load"
	"github.com/phasordb/phasordb/test/bench/monitor"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	// maxReclaimDelay is the promised limit.
	maxReclaimDelay = 60 * time.Second
	// A fault explains a takeover of its node that is detected up to causeGracePeriod after it ended.
	causeGracePeriod = 2 * time.Second
	// minFaultWindowMs is the least time after a fault over which the unaffected latency is taken.
	minFaultWindowMs = 1000
)

// completeReport derives the report from the observations.
func (r *run) completeReport() {
	results, report := r.load.Results(), &r.report
	report.Workload, report.Seed, report.StartedAt = r.workload.Name, r.options.Seed, r.start
	report.DurationMs, report.ServerCores = toMilliseconds(r.end.Sub(r.start)), r.serverCores
	report.NodeCount, report.StreamCount = r.nodeCount, r.load.CountStreams()
	if r.fleet != nil {
		r.reportDevices(&results)
	}

	report.CheckedPoints, report.CheckedWindows, report.LiveQueries = results.CheckedPoints, results.CheckedWindows, len(results.Reads)
	report.LostPoints, report.DuplicatePoints = results.LostPoints, results.DuplicatePoints
	report.WrongAnswers = results.WrongAnswers + report.StaleAnswers + report.RefusedPointsStored
	report.FailedWrites, report.FailedQueries = results.FailedWrites, results.FailedQueries

	pointCount := results.LivePoints + results.BackgroundPoints
	report.AcknowledgedPoints = pointCount + results.SetupPoints + r.historyPointCount
	report.PointsPerSecond = math.Round(float64(pointCount) / r.end.Sub(r.start).Seconds())
	if r.local != nil {
		report.PointsPerCPUSecond = new(math.Round(float64(pointCount) / max(report.sumServerCPUSeconds(), 0.01)))
		report.TreeBytesPerPoint = new(float64(*report.TreeBytes) / float64(report.AcknowledgedPoints))
	}
	for _, event := range r.events {
		report.Faults = append(report.Faults, FaultReport{
			Action: event.Action, Process: event.Process.Name, AtMs: toMilliseconds(event.StartedAt.Sub(r.start)), EndedAtMs: findOffset(r.start, event.EndedAt),
			UnflushedJournalBytes: event.NodeStatus.GetUnflushedJournalBytes(), PendingRangeCount: event.PendingRangeCount,
			ElectionMs: findOffset(event.StartedAt, event.ElectedAt),
		})
		if event.Action == workload.ActionStopObjectStore {
			report.Faults[len(report.Faults)-1].CatchUpMs = findOffset(event.EndedAt, event.RecoveredAt)
		}
	}
	if r.monitor != nil {
		r.reportTakeovers(r.monitor.Takeovers())
		r.reportReclaims(r.monitor.Reclaims())
	}
	sortByDueTime(results.Writes)
	r.reportLatencies(results)
	if r.options.Schedule != nil {
		r.reportEpisodes(results)
	}
	report.reportPhases(r.workload.Phases, results.Writes)
	r.reportBackground(results)
	report.ChangeTimes, report.MaxExtractMs = results.ChangeTimes, results.MaxExtractMs
	if r.workload.Subscriptions.Count > 0 {
		report.DeliveryReport = newDeliveryReport(results)
	}
	report.Warnings = r.listWarnings()
	report.Violations = append(report.listViolations(r.workload, results), report.Violations...)
}

func (r *Report) sumServerCPUSeconds() (seconds float64) {
	for _, role := range localcluster.Roles {
		seconds += r.Usage[role].CPUSeconds
	}
	return seconds
}

// findOffset returns the milliseconds from origin to at, or nil if at is zero.
func findOffset(origin, at time.Time) *float64 {
	if at.IsZero() {
		return nil
	}
	return new(toMilliseconds(at.Sub(origin)))
}

// raiseMaximum sets *maximum to value if that is larger, or the first.
func raiseMaximum(maximum **float64, value *float64) {
	if value != nil && (*maximum == nil || *value > **maximum) {
		*maximum = value
	}
}

// findCause returns the latest fault that explains takeover, or nil.
func findCause(events []fault.Event, takeover monitor.Takeover) *fault.Event {
	for _, event := range slices.Backward(events) {
		gracePeriod := causeGracePeriod
		if event.Action.FiltersPackets() {
			// TCP's retransmission backoff can keep a connection silent for as long again.
			gracePeriod += event.EndedAt.Sub(event.StartedAt)
		}
		endedJournal := event.EndsProcess() && event.NodeStatus.GetJournal() == uint64(takeover.Journal)
		if event.Process.Name == takeover.Node && event.StartedAt.Before(takeover.DetectedAt) &&
			(endedJournal || event.EndedAt.IsZero() || takeover.DetectedAt.Sub(event.EndedAt) < gracePeriod) {
			return &event
		}
	}
	return nil
}

func (r *run) reportTakeovers(takeovers []monitor.Takeover) {
	unexpectedCount := 0
	for _, takeover := range takeovers {
		origin, action := takeover.DetectedAt, workload.Action("")
		if cause := findCause(r.events, takeover); cause != nil {
			origin, action = cause.StartedAt, cause.Action
			r.report.ExpectedTakeovers++
		} else {
			unexpectedCount++
		}
		r.report.Takeovers = append(r.report.Takeovers, TakeoverReport{
			Node: takeover.Node, Cause: action, AtMs: toMilliseconds(origin.Sub(r.start)), JournalBytes: takeover.JournalBytes,
			DetectedMs: toMilliseconds(takeover.DetectedAt.Sub(origin)), SealedMs: findOffset(origin, takeover.SealedAt),
			ReassignedMs: findOffset(origin, takeover.ReassignedAt), ReleasedMs: findOffset(origin, takeover.ReleasedAt),
		})
		raiseMaximum(&r.report.MaxRecoveryMs, findOffset(origin, takeover.ReleasedAt))
	}
	if r.local != nil {
		r.report.UnexpectedTakeovers = &unexpectedCount
	}
}

func (r *run) reportEpisodes(results load.Results) {
	sortByDueTime(results.Reads)
	report := &r.report
	var clockSkewMs float64
	if r.local == nil {
		clockSkewMs = maxClockSkewMs
	}
	report.ScheduleReport = newScheduleReport(r.options.Schedule, results, report.Takeovers, clockSkewMs)
	for index, count := range r.ownerCounts {
		report.Episodes[index].OwnerCount = count
	}
	report.ExpectedTakeovers = report.countJustifiedSeals()
	if r.monitor != nil {
		report.UnexpectedTakeovers = new(len(report.Takeovers) - report.ExpectedTakeovers)
	}
}

// reportReclaims counts an incomplete reclaim up to the time at which the run stopped waiting for it.
func (r *run) reportReclaims(reclaims []monitor.Reclaim) {
	for _, reclaim := range reclaims {
		raiseMaximum(&r.report.MaxQuotaReclaimDelayMs, findOffset(reclaim.ReleasedAt, cmp.Or(reclaim.QuotaAt, time.Now())))
		raiseMaximum(&r.report.MaxReclaimDelayMs, findOffset(reclaim.ReleasedAt, cmp.Or(reclaim.DiskAt, time.Now())))
	}
}

func (r *run) reportLatencies(results load.Results) {
	report, writes := &r.report, results.Writes
	latencies, lags, reads := newDistribution(writes, getLatency), newDistribution(writes, getSendLag), newDistribution(results.Reads, getLatency)
	report.AckP50Ms, report.AckP99Ms = latencies.getQuantile(0.5), latencies.getQuantile(0.99)
	report.AckP999Ms = latencies.getQuantile(0.999)
	report.MaxWriteStallMs, report.MaxWriteStallAtMs = findLongestCall(writes)
	report.SendLagP99Ms, report.MaxSendLagMs = lags.getQuantile(0.99), lags.getQuantile(1)
	report.ReadP50Ms, report.ReadP99Ms, report.MaxReadStallMs = reads.findQuantile(0.5), reads.findQuantile(0.99), reads.findQuantile(1)
	report.Timeline = buildTimeline(writes)

	report.Steps = r.listSteps()
	for index := range report.Steps {
		report.Steps[index].measureLatencies(writes, report.Steps[index+1:])
	}
	baselineEndMs := r.getBaselineEnd()
	if r.local != nil || !math.IsInf(baselineEndMs, 1) { // The faults of an existing cluster are unknown.
		baseline := newDistribution(selectDue(writes, 0, baselineEndMs), getLatency)
		report.BaselineAckP50Ms, report.BaselineAckP99Ms = baseline.findQuantile(0.5), baseline.findQuantile(0.99)
	}

	findUnaffectedP99 := func(startMs, endMs float64) *float64 {
		return newDistribution(selectDue(writes, startMs, endMs), getUnaffectedLatency).findQuantile(0.99)
	}
	if len(r.events) == 0 {
		report.UnaffectedAckP99Ms = findUnaffectedP99(0, math.Inf(1))
		if r.local != nil {
			report.FaultFreeAckP99Ms = report.UnaffectedAckP99Ms
		}
		return
	}
	report.FaultFreeAckP99Ms = findUnaffectedP99(0, baselineEndMs)
	endMs := math.Inf(1)
	if index := slices.IndexFunc(r.events, r.affectsOtherStreams); index >= 0 {
		endMs = report.Faults[index].AtMs - inFlightMarginMs
	}
	for index, applied := range report.Faults {
		raiseMaximum(&report.UnaffectedAckP99Ms, findUnaffectedP99(applied.AtMs, min(r.getWindowEnd(index), endMs)))
	}
}

// getBaselineEnd returns the time before which the calls were undisturbed.
func (r *run) getBaselineEnd() float64 {
	endMs := math.Inf(1)
	if len(r.report.Steps) > 0 {
		endMs = r.report.Steps[0].AtMs
	}
	if len(r.workload.Phases) > 1 {
		endMs = min(endMs, toMilliseconds(time.Duration(r.workload.Phases[0].Duration)))
	}
	if r.workload.HasBackground() {
		endMs = min(endMs, toMilliseconds(time.Duration(r.workload.BackgroundDelay)))
	}
	return endMs - inFlightMarginMs
}

// affectsOtherStreams reports whether event stops streams that no victim owned at the start.
func (r *run) affectsOtherStreams(event fault.Event) bool {
	victimNodes := slices.Concat(slices.Collect(maps.Values(r.victims))...)
	outages := []workload.Action{workload.ActionStopObjectStore, workload.ActionRestoreConfigStore, workload.ActionRollBackConfigStore}
	return slices.Contains(outages, event.Action) ||
		(event.Process.Role == localcluster.RoleNode && !slices.Contains(victimNodes, event.Process.Name))
}

// getWindowEnd returns the end of the time that the fault with the given index
// disturbs: until a node's journal is released, or a replica has restarted.
func (r *run) getWindowEnd(index int) float64 {
	applied := r.report.Faults[index]
	endMs := applied.AtMs + minFaultWindowMs
	if r.events[index].Process.Role == localcluster.RoleJournal {
		endMs = *cmp.Or(applied.EndedAtMs, &r.report.DurationMs) + minFaultWindowMs
	}
	for _, takeover := range r.report.Takeovers {
		if takeover.Node == applied.Process && takeover.AtMs == applied.AtMs && takeover.ReleasedMs != nil {
			endMs = max(endMs, takeover.AtMs+*takeover.ReleasedMs)
		}
	}
	return endMs
}

func (r *run) listWarnings() []string {
	warnings := []string{}
	if r.local != nil && r.workload.Cluster.ServerCores != r.serverCores {
		warnings = append(warnings, fmt.Sprintf("the machine has too few cores for server_cores=%d", r.workload.Cluster.ServerCores))
	}
	if r.machine != nil && r.objectStore.Endpoint() == "" {
		warnings = append(warnings, "network faults do not affect the object store, which is a directory without --s3-profile")
	}
	for _, event := range r.events {
		if flushCount, isPreloaded := r.flushCounts.LoadAndDelete(event.Process.Name); isPreloaded && flushCount != event.NodeStatus.GetFlushCount() {
			warnings = append(warnings, fmt.Sprintf("%s flushed its preload before the fault", event.Process.Name))
		}
		if event.ExpectsReplay && event.PendingRangeCount == 0 {
			warnings = append(warnings, fmt.Sprintf("the successor %s had no replay left at its fault", event.Process.Name))
		}
	}
	return warnings
}

func (r *Report) listViolations(w workload.Workload, results load.Results) []string {
	violations := []string{}
	for _, counter := range []struct {
		name  string
		count int64
	}{
		{"lost_points", r.LostPoints}, {"duplicate_points", r.DuplicatePoints}, {"wrong_answers", r.WrongAnswers},
		{"stale_owner_acks", r.StaleOwnerAcks}, {"failed_writes", r.FailedWrites}, {"failed_queries", r.FailedQueries},
	} {
		if counter.count > 0 {
			violations = append(violations, fmt.Sprintf("%s=%d, expected 0", counter.name, counter.count))
		}
	}
	if limit := toMilliseconds(time.Duration(w.MaxStall)); r.MaxWriteStallMs > limit {
		violations = append(violations, fmt.Sprintf("max_write_stall_ms=%.0f, limit is %.0f", r.MaxWriteStallMs, limit))
	}
	if limit := toMilliseconds(maxReclaimDelay); r.MaxReclaimDelayMs != nil && *r.MaxReclaimDelayMs > limit {
		violations = append(violations, fmt.Sprintf("max_reclaim_delay_ms=%.0f, limit is %.0f", *r.MaxReclaimDelayMs, limit))
	}
	if results.FirstError != nil {
		violations = append(violations, results.FirstError.Error())
	}
	return append(violations, results.Examples...)
}
