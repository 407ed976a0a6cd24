package series

import (
	"slices"
	"strings"
)

// ClusterStatus is the state of a cluster, as one node observes it.
type ClusterStatus struct {
	// Healthy is true if ListServerProblems is empty.
	Healthy bool `json:"healthy"`
	// Ready is true if every range is serving.
	Ready bool `json:"ready"`
	// Stale is true if the reporting node could not confirm that it knows the
	// current nodes and replicas. DownNodes and Events are then those of its last current status, if any.
	Stale      bool   `json:"stale"`
	ClusterID  string `json:"cluster_id"`
	Revision   int64  `json:"revision"` // The config store revision that the status reflects.
	ReportedBy string `json:"reported_by"`
	// FormatVersion bounds what the servers store. A server that does not support it cannot run.
	FormatVersion int `json:"format_version"`
	// FinalizationPending is true if the reporting node supports a higher FormatVersion. It is not a problem.
	FinalizationPending bool `json:"finalization_pending"`
	// FinalizationHeld is true if an operator has put the automatic finalization on hold.
	FinalizationHeld bool `json:"finalization_held"`
	// Retention is the raw age in nanoseconds of the rule of the empty prefix, if that has no statistics, or 0.
	Retention int64 `json:"retention"`
	// RetentionRules has all rules, in the order of their prefixes.
	RetentionRules []RetentionRule `json:"retention_rules,omitzero"`
	// UndoPeriod is the time in nanoseconds for which a deletion can be undone.
	UndoPeriod   int64               `json:"undo_period"`
	Ranges       RangeCounts         `json:"ranges"`
	Nodes        []NodeStatus        `json:"nodes"`
	DownNodes    []DownNode          `json:"down_nodes"`
	Takeovers    []TakeoverStatus    `json:"takeovers"`
	Replicas     []ReplicaStatus     `json:"replicas"`
	Coordinators []CoordinatorStatus `json:"coordinators"`
	Quarantines  []QuarantineStatus  `json:"quarantines"`
	// ObjectStores is empty unless the cluster has had several.
	ObjectStores []ObjectStoreStatus `json:"object_stores,omitempty"`
	// DownCoordinators has the addresses of the coordinators and the config store members that fail their probes.
	DownCoordinators []string `json:"down_coordinators"`
	// Voters are the members of the config store that vote, by etcd's own list.
	Voters []VoterStatus `json:"voters"`
	// Tolerances says what each kind of failure would do now. It is empty if the status is stale.
	Tolerances []Tolerance `json:"tolerances"`
	// Pins lists the largest groups of closed journal segments that await a release.
	Pins []SegmentPin `json:"pins"`
	// Devices is nil if no collector is known, or their states are not.
	Devices *DeviceCounts `json:"devices,omitempty"`
	// Problems omits those of DownNodes. ListProblems returns both.
	Problems []Problem `json:"problems"`
	// Advisories are weaknesses of the cluster's layout. They do not affect Healthy.
	Advisories []Problem `json:"advisories"`
	// Events has the latest events, oldest first.
	Events []ClusterEvent `json:"events"`
}

// ListProblems returns Problems, followed by the problem of each node that is down.
func (s *ClusterStatus) ListProblems() []Problem {
	problems := slices.Clone(s.Problems)
	for _, node := range s.DownNodes {
		problems = append(problems, node.Problem)
	}
	return problems
}

// ListServerProblems is ListProblems without those of devices and collectors. A large fleet always has some,
// so a program that waits for a healthy cluster between two restarts must not wait for them.
func (s *ClusterStatus) ListServerProblems() []Problem {
	return slices.DeleteFunc(s.ListProblems(), func(problem Problem) bool {
		return strings.HasPrefix(problem.Code, "devices_") || problem.Code == "collectors_down"
	})
}

// RangeCounts classifies the hash ranges.
type RangeCounts struct {
	Total int `json:"total"`
	// Serving ranges accept writes and queries.
	Serving int `json:"serving"`
	// Replaying ranges accept writes and queries, but their unflushed points are still only in a former owner's journal.
	Replaying int `json:"replaying"`
	Unowned   int `json:"unowned"`
	// Unavailable ranges have an owner that cannot serve their writes or their queries.
	Unavailable int `json:"unavailable"`
}

// FirstRelease is the Version of a server that is too old to report one.
const FirstRelease = "first-release"

// ProgramVersion describes the build of a server. It is zero if the server did not answer.
type ProgramVersion struct {
	Version string `json:"version"`
	Commit  string `json:"commit"`
	// MaxFormatVersion is the highest ClusterStatus.FormatVersion that the server supports.
	MaxFormatVersion int `json:"max_format_version"`
}

// CoordinatorStatus describes a coordinator that runs, or that stopped in the last few seconds.
type CoordinatorStatus struct {
	Address  string `json:"address"` // It is empty for FirstRelease.
	Location string `json:"location"`
	ProgramVersion
}

// VoterStatus describes a voting member of the config store. Endpoint and Location are empty if it does not answer.
type VoterStatus struct {
	Name     string `json:"name"`
	Endpoint string `json:"endpoint"`
	Location string `json:"location"`
	State    string `json:"state"`
}

// The values of VoterStatus.State.
const (
	VoterRunning     = "running"
	VoterWaiting     = "waiting" // It has restarted, and does not vote until the others have a quorum.
	VoterUnreachable = "unreachable"
)

// Tolerance is the worst outcome of a kind of failure, if that were permanent.
type Tolerance struct {
	Failure string  `json:"failure"`
	Outcome Outcome `json:"outcome"`
	// Reason names a failure with that outcome. It is empty for OutcomeContinues.
	Reason string `json:"reason"`
}

// The values of Tolerance.Failure.
const (
	FailureMachine        = "machine"
	FailureSite           = "site"
	FailureSiteAndMachine = "site_and_machine"
)

// Outcome is what a failure does to the cluster.
type Outcome string

// The outcomes.
const (
	OutcomeContinues     Outcome = "continues"
	OutcomeNeedsOperator Outcome = "needs_operator" // Service stops until an operator acts, and no acknowledged write is lost.
	OutcomeLosesData     Outcome = "loses_data"     // Acknowledged writes can be lost.
)

// NodeStatus describes a storage node whose journal is open. The fields after
// Reachable are zero if it is false.
type NodeStatus struct {
	Name                  string      `json:"name"`
	Address               string      `json:"address"`
	Location              string      `json:"location"`
	Restriction           Restriction `json:"restriction"`
	Journal               string      `json:"journal"`
	Group                 string      `json:"group"`
	Draining              bool        `json:"draining"`
	RangeCount            int         `json:"range_count"`
	ReplayingRangeCount   int         `json:"replaying_range_count"`
	Reachable             bool        `json:"reachable"`
	PointsPerSecond       float64     `json:"points_per_second"`
	AcceptedPointCount    int64       `json:"accepted_point_count"`
	BufferedBytes         int64       `json:"buffered_bytes"`
	UnflushedJournalBytes int64       `json:"unflushed_journal_bytes"`
	ReplayedBytes         int64       `json:"replayed_bytes"`
	FlushCount            int64       `json:"flush_count"`
	ProgramVersion
}

// DownNode describes a node that has no open journal, and was neither drained nor stopped by SIGTERM.
type DownNode struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Reachable is true if the process runs, and waits to join the cluster.
	Reachable bool    `json:"reachable"`
	Problem   Problem `json:"problem"`
}

// Restriction limits the ranges that a node receives.
type Restriction string

// The restrictions.
const (
	RestrictionNone      Restriction = "none"
	RestrictionExcluded  Restriction = "excluded"  // The node receives no ranges.
	RestrictionProbation Restriction = "probation" // The node receives its ranges gradually.
	RestrictionStandby   Restriction = "standby"   // Its site is far from the others or is recovering, so it receives ranges only when they are needed.
)

// QuarantineStatus describes the recent failures of a node.
type QuarantineStatus struct {
	Host string `json:"host"`
	Node string `json:"node"`
	// State is RestrictionNone if the cluster needs the node's capacity. An exclusion covers the whole host.
	State Restriction `json:"state"`
	// Cause is "slow" or "failed". Reason has the details.
	Cause  string `json:"cause"`
	Reason string `json:"reason"`
	// Level rises with each failure, which doubles the exclusion, and falls during the probation.
	Level int `json:"level"`
	// Start is the time of the last failure, and End that at which the exclusion
	// or the probation ends, both in Unix nanoseconds.
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// TakeoverStatus describes a journal whose ranges are moving to other nodes.
type TakeoverStatus struct {
	Node    string `json:"node"`
	Journal string `json:"journal"`
	// State is "sealing", "sealed", or "handoff" if the node is alive or has drained.
	State string `json:"state"`
	// UnassignedRangeCount ranges have no new owner yet.
	UnassignedRangeCount int `json:"unassigned_range_count"`
	// ReplayingRangeCount ranges have a new owner that has not released them.
	ReplayingRangeCount int `json:"replaying_range_count"`
	// RetainedBytes is the largest size of the journal on any replica.
	RetainedBytes int64 `json:"retained_bytes"`
	// Survivors maps the name of each node that is replaying to its remaining range count.
	Survivors map[string]int `json:"survivors"`
}

// ReplicaStatus describes a journal replica. The fields after Reachable are
// zero if it is false.
type ReplicaStatus struct {
	Group              string `json:"group"`
	Member             int    `json:"member"`
	Address            string `json:"address"`
	Location           string `json:"location"`
	Rebuilding         bool   `json:"rebuilding"`
	Draining           bool   `json:"draining"`
	Reachable          bool   `json:"reachable"`
	UsedBytes          int64  `json:"used_bytes"`
	QuotaBytes         int64  `json:"quota_bytes"`
	SegmentCount       int    `json:"segment_count"`
	MissingRecordCount int64  `json:"missing_record_count"`
	// AbstainingJournalCount counts the journals in whose seal the replica would not vote.
	AbstainingJournalCount int `json:"abstaining_journal_count"`
	// Excluded is true from a promotion without this replica until it has returned and caught up.
	Excluded bool `json:"excluded"`
	ProgramVersion
}

// SegmentPin describes consecutive segments that wait for the release of one range.
type SegmentPin struct {
	Journal       string `json:"journal"`
	Writer        string `json:"writer"` // The node that wrote the journal.
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
	SegmentCount  int    `json:"segment_count"`
	Bytes         int64  `json:"bytes"`
	Range         uint32 `json:"range"`
	Owner         string `json:"owner"` // The node that must flush the range.
}

// Severity ranks a Problem.
type Severity string

// The severities.
const (
	SeverityCritical Severity = "critical" // Some writes or queries cannot succeed.
	SeverityWarning  Severity = "warning"  // Redundancy or capacity is reduced.
)

// Problem says what is wrong and what an operator can do about it.
type Problem struct {
	Severity Severity `json:"severity"`
	// Code is a stable identifier, such as "seal_blocked".
	Code    string `json:"code"`
	Message string `json:"message"`
	Action  string `json:"action"`
}
