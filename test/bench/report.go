package bench

import (
	"time"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/load"
	"github.com/phasordb/phasordb/test/bench/monitor"
	"github.com/phasordb/phasordb/test/bench/probe"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// Report is the result of a run. docs/internals/phasorbench.md defines its fields. A nil
// field could not be measured. Times named At are relative to the start of the load.
type Report struct {
	Workload    string    `json:"workload"`
	Seed        uint64    `json:"seed"`
	StartedAt   time.Time `json:"started_at"`
	DurationMs  float64   `json:"duration_ms"`
	NodeCount   int       `json:"node_count"`
	StreamCount int       `json:"stream_count"`
	// ServerCores is 0 if the servers shared all cores with the load.
	ServerCores int `json:"server_cores"`
	// Violations describes each broken promise.
	Violations []string `json:"violations"`
	// Warnings describes where the run was easier than the workload specifies.
	Warnings []string `json:"warnings"`

	MaxWriteStallMs    float64  `json:"max_write_stall_ms"`
	MaxWriteStallAtMs  float64  `json:"max_write_stall_at_ms"`
	AckP50Ms           float64  `json:"ack_p50_ms"`
	AckP99Ms           float64  `json:"ack_p99_ms"`
	AckP999Ms          float64  `json:"ack_p999_ms"`
	UnaffectedAckP99Ms *float64 `json:"unaffected_ack_p99_ms"`
	FaultFreeAckP99Ms  *float64 `json:"fault_free_ack_p99_ms"`
	BaselineAckP50Ms   *float64 `json:"baseline_ack_p50_ms"`
	BaselineAckP99Ms   *float64 `json:"baseline_ack_p99_ms"`
	MaxServerQueueMs   *float64 `json:"max_server_queue_ms"`
	SendLagP99Ms       float64  `json:"send_lag_p99_ms"`
	MaxSendLagMs       float64  `json:"max_send_lag_ms"`
	FirstBatchMs       float64  `json:"first_batch_ms"`
	MaxReadStallMs     *float64 `json:"max_read_stall_ms"`
	ReadP50Ms          *float64 `json:"read_p50_ms"`
	ReadP99Ms          *float64 `json:"read_p99_ms"`

	AcknowledgedPoints int64                               `json:"acknowledged_points"`
	PointsPerSecond    float64                             `json:"points_per_second"`
	PointsPerCPUSecond *float64                            `json:"points_per_cpu_second"`
	Usage              map[localcluster.Role]monitor.Usage `json:"usage"`
	FinalFlushMs       float64                             `json:"final_flush_ms"`
	TreeBytes          *int64                              `json:"tree_bytes"`
	TreeBytesPerPoint  *float64                            `json:"tree_bytes_per_point"`

	CapacityPointsPerSecond   float64       `json:"capacity_points_per_second,omitempty"`
	Phases                    []PhaseReport `json:"phases,omitempty"`
	BacklogEndedAtMs          *float64      `json:"backlog_ended_at_ms"`
	OverloadRecoveryMs        *float64      `json:"overload_recovery_ms"`
	BackgroundPointsPerSecond *float64      `json:"background_points_per_second"`
	BackgroundSpareFraction   *float64      `json:"background_spare_fraction"`
	ExportedPoints            int64         `json:"exported_points"`
	MaxExtractMs              float64       `json:"max_extract_ms,omitempty"`

	MaxReclaimDelayMs      *float64 `json:"max_reclaim_delay_ms"`
	MaxQuotaReclaimDelayMs *float64 `json:"max_quota_reclaim_delay_ms"`
	FinalReplicaDiskBytes  *int64   `json:"final_replica_disk_bytes"`
	ExpectedTakeovers      int      `json:"expected_takeovers"`
	UnexpectedTakeovers    *int     `json:"unexpected_takeovers"`
	MaxRecoveryMs          *float64 `json:"max_recovery_ms"`
	ReplayedBytes          int64    `json:"replayed_bytes"`

	CheckedPoints   int64 `json:"checked_points"`
	CheckedWindows  int64 `json:"checked_windows"`
	LiveQueries     int   `json:"live_queries"`
	LostPoints      int64 `json:"lost_points"`
	DuplicatePoints int64 `json:"duplicate_points"`
	WrongAnswers    int64 `json:"wrong_answers"`
	FailedWrites    int64 `json:"failed_writes"`
	FailedQueries   int64 `json:"failed_queries"`
	probe.Results
	// DeliveryReport is nil without subscriptions.
	*DeliveryReport
	*load.ChangeTimes
	// DeviceReport is nil without devices.
	*DeviceReport
	// ScheduleReport is nil without episodes.
	*ScheduleReport

	FleetReads []FleetReadReport `json:"fleet_reads,omitempty"`
	Steps      []StepReport      `json:"steps"`
	Faults     []FaultReport     `json:"faults"`
	Takeovers  []TakeoverReport  `json:"takeovers"`
	Resources  []ResourceSample  `json:"resources,omitempty"`
	Timeline   []TimelineBucket  `json:"timeline"`
}

// PhaseReport describes a phase: the goodput in it, and the latency of the calls that were due in it.
type PhaseReport struct {
	AtMs            float64 `json:"at_ms"`
	Load            float64 `json:"load"`
	PointsPerSecond float64 `json:"points_per_second"`
	AckP50Ms        float64 `json:"ack_p50_ms"`
	AckP99Ms        float64 `json:"ack_p99_ms"`
}

// StepReport describes the write latency in one step of the fault schedule.
type StepReport struct {
	Action    workload.Action `json:"action"`
	Processes []string        `json:"processes,omitempty"`
	AtMs      float64         `json:"at_ms"`
	EndedAtMs *float64        `json:"ended_at_ms"`
	// MaxWriteStallMs covers the calls until the first step that starts after the end of this one.
	MaxWriteStallMs *float64 `json:"max_write_stall_ms"`
	// StallAtStartMs covers the calls that are due until the step ends or the next one starts.
	StallAtStartMs *float64 `json:"stall_at_start_ms"`
	// StallAfterEndMs counts only the time after EndedAtMs.
	StallAfterEndMs *float64 `json:"stall_after_end_ms"`
	// SettledAckP99Ms covers the calls until EndedAtMs, except for settlingTimeMs after the start of any step.
	SettledAckP99Ms *float64 `json:"settled_ack_p99_ms"`
}

// FaultReport describes one action on one process.
type FaultReport struct {
	Action    workload.Action `json:"action"`
	Process   string          `json:"process,omitempty"`
	AtMs      float64         `json:"at_ms"`
	EndedAtMs *float64        `json:"ended_at_ms"`
	// ElectionMs is the time from a fault of the etcd leader until another member leads.
	ElectionMs *float64 `json:"election_ms,omitempty"`
	// CatchUpMs is the time from the end of an outage of the object store until every write that it delayed is flushed.
	CatchUpMs *float64 `json:"catch_up_ms,omitempty"`
	// The state of a node just before the fault.
	UnflushedJournalBytes int64 `json:"unflushed_journal_bytes,omitempty"`
	PendingRangeCount     int   `json:"pending_range_count,omitempty"`
}

// TakeoverReport describes the takeover of one journal. The stages are relative
// to the fault that caused it, or else to its detection.
type TakeoverReport struct {
	Node string `json:"node"`
	// Cause is empty if no fault of the run explains the takeover.
	Cause        workload.Action `json:"cause"`
	AtMs         float64         `json:"at_ms"`
	JournalBytes int64           `json:"journal_bytes"`
	DetectedMs   float64         `json:"detected_ms"`
	SealedMs     *float64        `json:"sealed_ms"`
	ReassignedMs *float64        `json:"reassigned_ms"`
	ReleasedMs   *float64        `json:"released_ms"`
}

// ResourceSample is an element of the resource timeline.
type ResourceSample struct {
	AtMs float64 `json:"at_ms"`
	monitor.Resources
	ObjectBytes *int64 `json:"object_bytes"`
}

// TimelineBucket summarizes the write calls that were due in 100 ms.
type TimelineBucket struct {
	AtMs            int      `json:"at_ms"`
	CallCount       int      `json:"call_count"`
	P50Ms           float64  `json:"p50_ms"`
	P90Ms           float64  `json:"p90_ms"`
	P99Ms           float64  `json:"p99_ms"`
	MaxMs           float64  `json:"max_ms"`
	UnaffectedMaxMs *float64 `json:"unaffected_max_ms"`
}

// toMilliseconds rounds to microseconds.
func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
