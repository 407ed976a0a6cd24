package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/monitor"
)

const maxSummaryLines = 6

// WriteSummary writes the main figures as text, with the names of the report's fields.
func (r *Report) WriteSummary(output io.Writer) {
	printLine := func(label, format string, arguments ...any) {
		writeSummaryLine(output, label, format, arguments...)
	}
	printLine("workload", "%s: %d nodes, %d streams, %.1f s, seed %d", r.Workload, r.NodeCount, r.StreamCount, r.DurationMs/1000, r.Seed)
	takeovers := r.Takeovers
	if r.ScheduleReport != nil {
		takeovers = nil // The first few of hundreds say nothing about the run.
	}
	for _, takeover := range takeovers[:min(len(takeovers), maxSummaryLines)] {
		printLine("takeover", "%s (%s at %.1f s, %s): detected %.0f, sealed %s, reassigned %s, released %s ms",
			takeover.Node, cmp.Or(takeover.Cause, "no fault"), takeover.AtMs/1000, formatBytes(takeover.JournalBytes),
			takeover.DetectedMs, formatOptional(takeover.SealedMs, 0), formatOptional(takeover.ReassignedMs, 0), formatOptional(takeover.ReleasedMs, 0))
	}
	elections := slices.DeleteFunc(slices.Clone(r.Faults), func(fault FaultReport) bool { return fault.ElectionMs == nil })
	for _, fault := range elections[:min(len(elections), maxSummaryLines)] {
		printLine("election", "%s (%s at %.1f s): election_ms=%.0f", fault.Process, fault.Action, fault.AtMs/1000, *fault.ElectionMs)
	}
	for _, fault := range r.Faults {
		if fault.CatchUpMs != nil {
			outageMs := *fault.EndedAtMs - fault.AtMs
			printLine("outage", "%.1f s without the object store: catch_up_ms=%.0f, or %.1f times the live rate", outageMs/1000, *fault.CatchUpMs, 1 + outageMs / *fault.CatchUpMs)
		}
	}
	for _, step := range r.Steps[:min(len(r.Steps), maxSummaryLines)] {
		printLine("fault", "%s (%d processes at %.1f s): stall_at_start_ms=%s max_write_stall_ms=%s stall_after_end_ms=%s settled_ack_p99_ms=%s",
			step.Action, len(step.Processes), step.AtMs/1000, formatOptional(step.StallAtStartMs, 1), formatOptional(step.MaxWriteStallMs, 1),
			formatOptional(step.StallAfterEndMs, 1), formatOptional(step.SettledAckP99Ms, 2))
	}
	if r.ScheduleReport != nil {
		r.WriteEpisodeSummary(output)
	} else if r.UnexpectedTakeovers != nil {
		printLine("recovery", "%d faults, expected_takeovers=%d unexpected_takeovers=%d max_recovery_ms=%s, %s replayed",
			len(r.Faults), r.ExpectedTakeovers, *r.UnexpectedTakeovers, formatOptional(r.MaxRecoveryMs, 0), formatBytes(r.ReplayedBytes))
	}
	printLine("writes", "max_write_stall_ms=%.1f (at %.1f s) ack_p50_ms=%.2f ack_p99_ms=%.2f send_lag_p99_ms=%.2f",
		r.MaxWriteStallMs, r.MaxWriteStallAtMs/1000, r.AckP50Ms, r.AckP99Ms, r.SendLagP99Ms)
	printLine("", "baseline_ack_p50_ms=%s baseline_ack_p99_ms=%s unaffected_ack_p99_ms=%s fault_free_ack_p99_ms=%s max_server_queue_ms=%s",
		formatOptional(r.BaselineAckP50Ms, 2), formatOptional(r.BaselineAckP99Ms, 2), formatOptional(r.UnaffectedAckP99Ms, 2),
		formatOptional(r.FaultFreeAckP99Ms, 2), formatOptional(r.MaxServerQueueMs, 0))
	printLine("reads", "max_read_stall_ms=%s read_p50_ms=%s read_p99_ms=%s", formatOptional(r.MaxReadStallMs, 1), formatOptional(r.ReadP50Ms, 2), formatOptional(r.ReadP99Ms, 2))
	if r.MaxExtractMs > 0 {
		printLine("", "max_extract_ms=%.0f", r.MaxExtractMs)
	}
	for _, read := range r.FleetReads {
		read.writeSummary(output)
	}
	if r.DeliveryReport != nil {
		printLine("delivery", "max_delivery_stall_ms=%.1f delivery_p50_ms=%.2f delivery_p99_ms=%.2f delivery_from_send_p99_ms=%.2f",
			r.MaxDeliveryStallMs, r.DeliveryP50Ms, r.DeliveryP99Ms, r.DeliveryFromSendP99Ms)
		printLine("", "delivered_points=%d repeated_points=%d", r.DeliveredPoints, r.RepeatedPoints)
	}
	if r.DeviceReport != nil {
		printLine("devices", "max_frame_age_ms=%.0f frame_age_p50_ms=%.0f frame_age_p99_ms=%.0f max_device_send_lag_ms=%.0f",
			r.MaxFrameAgeMs, r.FrameAgeP50Ms, r.FrameAgeP99Ms, r.MaxDeviceSendLagMs)
		printLine("", "device_points=%d conflicting_frames=%d collector_cores=%.2f", r.DevicePoints, r.ConflictingFrames, r.CollectorCores)
	}
	if r.ChangeTimes != nil {
		printLine("changes", "snapshot_ms=%.0f changes_one_stream_ms=%.2f changes_all_streams_ms=%.1f",
			r.SnapshotMs, r.ChangesOneStreamMs, r.ChangesAllStreamsMs)
	}
	printLine("rate", "points_per_second=%.0f points_per_cpu_second=%s", r.PointsPerSecond, formatOptional(r.PointsPerCPUSecond, 0))
	if r.CapacityPointsPerSecond > 0 {
		printLine("", "capacity_points_per_second=%.0f", r.CapacityPointsPerSecond)
	}
	for _, phase := range r.Phases {
		printLine("phase", "load=%v (at %.1f s): points_per_second=%.0f (%.0f%% of the capacity) ack_p99_ms=%.1f", phase.Load,
			phase.AtMs/1000, phase.PointsPerSecond, 100*phase.PointsPerSecond/r.CapacityPointsPerSecond, phase.AckP99Ms)
	}
	if len(r.Phases) > 1 {
		printLine("", "backlog_ended_at_ms=%s overload_recovery_ms=%s",
			formatOptional(r.BacklogEndedAtMs, 0), formatOptional(r.OverloadRecoveryMs, 0))
	}
	if r.BackgroundPointsPerSecond != nil {
		printLine("", "background_points_per_second=%.0f background_spare_fraction=%s exported_points=%d",
			*r.BackgroundPointsPerSecond, formatOptional(r.BackgroundSpareFraction, 2), r.ExportedPoints)
	}
	var usages []string
	for _, role := range append(localcluster.Roles, monitor.RoleGenerator) {
		if usage, isMeasured := r.Usage[role]; isMeasured {
			usages = append(usages, fmt.Sprintf("%s %.1f s, %s", role, usage.CPUSeconds, formatBytes(usage.PeakRSSBytes)))
		}
	}
	printLine("CPU, RSS", "%s", strings.Join(usages, "; "))
	printLine("storage", "tree_bytes_per_point=%s final_flush_ms=%.0f max_reclaim_delay_ms=%s", formatOptional(r.TreeBytesPerPoint, 3), r.FinalFlushMs, formatOptional(r.MaxReclaimDelayMs, 0))
	printLine("checked", "%s points, %s windows, %d live queries, %d stale requests, %d refusals",
		humanize.Comma(r.CheckedPoints), humanize.Comma(r.CheckedWindows), r.LiveQueries, r.StaleWritesAnswered+r.StaleQueriesAnswered, r.JournalFullRefusals)
	printLine("", "lost_points=%d duplicate_points=%d wrong_answers=%d stale_owner_acks=%d", r.LostPoints, r.DuplicatePoints, r.WrongAnswers, r.StaleOwnerAcks)
	for _, warning := range r.Warnings[:min(len(r.Warnings), maxSummaryLines)] {
		printLine("warning", "%s", warning)
	}
	for _, violation := range r.Violations[:min(len(r.Violations), 2*maxSummaryLines)] {
		printLine("violation", "%s", violation)
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(output, "PASS")
	} else {
		fmt.Fprintln(output, "FAIL")
	}
}

func writeSummaryLine(output io.Writer, label, format string, arguments ...any) {
	fmt.Fprintf(output, "%-9s %s\n", label, fmt.Sprintf(format, arguments...))
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

func formatOptional(value *float64, decimalCount int) string {
	if value == nil {
		return "n/a"
	}
	return strconv.FormatFloat(*value, 'f', decimalCount, 64)
}
