package workload

import (
	"slices"
	"time"
)

// Action is what a fault does.
type Action string

// The actions.
const (
	ActionKill            Action = "kill"
	ActionTerminate       Action = "terminate"
	ActionWipe            Action = "wipe"
	ActionPause           Action = "pause"
	ActionThrottle        Action = "throttle"
	ActionPartition       Action = "partition"
	ActionCutPower        Action = "cut_power"
	ActionDropSent        Action = "drop_sent"
	ActionDropReceived    Action = "drop_received"
	ActionDegradeLink     Action = "degrade_link"
	ActionBlockClients    Action = "block_clients"
	ActionRestartLoop     Action = "restart_loop"
	ActionStopObjectStore Action = "stop_object_store"
	ActionEvictPageCache  Action = "evict_page_cache"
	// ActionReplaceReplica and ActionRestoreConfigStore are procedures of the runbook.
	ActionReplaceReplica     Action = "replace_replica"
	ActionRestoreConfigStore Action = "restore_config_store"
	// ActionRollBackConfigStore returns the coordinators to the disks of ActionCopyConfigStore, and then restores.
	ActionCopyConfigStore     Action = "copy_config_store"
	ActionRollBackConfigStore Action = "roll_back_config_store"
	// ActionUndo ends every fault that has no duration, or only those of its targets.
	ActionUndo Action = "undo"
)

// FiltersPackets reports whether the action needs a packet filter.
func (a Action) FiltersPackets() bool {
	return a == ActionPartition || a == ActionCutPower || a == ActionDropSent || a == ActionDropReceived ||
		a == ActionDegradeLink || a == ActionBlockClients
}

// IsPartial reports whether a node can keep its ranges while the action lasts.
func (a Action) IsPartial() bool {
	return a == ActionThrottle || a == ActionDegradeLink || a == ActionBlockClients
}

// Condition is a state of the cluster for which a fault can wait.
type Condition string

// The conditions.
const (
	// ConditionReassigned holds when every range has an owner that no fault has stopped.
	ConditionReassigned Condition = "reassigned"
	// ConditionRecovered holds when every fault with a duration has ended, no
	// slice is pending or spilled, and the running journal replicas have caught up.
	ConditionRecovered Condition = "recovered"
	// ConditionJournalFull holds when most nodes refuse writes for lack of journal space.
	ConditionJournalFull Condition = "journal_full"
	// These hold when a replica uses 50% and 80% of its quota.
	ConditionJournalHalfFull   Condition = "journal_half_full"
	ConditionJournalMostlyFull Condition = "journal_mostly_full"
)

// The targets that are resolved when their fault starts.
const (
	TargetEtcdLeader        = "etcd_leader"
	TargetSuccessor         = "successor"    // The node with the longest list of pending slices.
	TargetBusiestSite       = "busiest_site" // All processes in the site whose nodes own the most ranges.
	TargetBusiestHost       = "busiest_host"
	TargetRandomNode        = "random_node"
	TargetRandomJournal     = "random_journal"
	TargetRandomCoordinator = "random_coordinator"
)

// Fault is one step of the fault schedule. It waits for WaitFor, then for
// Delay, and then applies Action to all Targets at once.
type Fault struct {
	WaitFor Condition `json:"wait_for"`
	Delay   Duration  `json:"delay"`
	Action  Action    `json:"action"`
	// Targets holds names of victims or processes, and Target constants.
	Targets []string `json:"targets"`
	// Duration, if positive, is the time after which the fault is undone. The
	// next step does not wait for it.
	Duration Duration `json:"duration"`

	// ActionThrottle and ActionRestartLoop stop the process for StoppedTime in each Period.
	Period      Duration `json:"period"`
	StoppedTime Duration `json:"stopped_time"`
	// Cores, if positive, also confines the process of ActionThrottle to that many cores.
	Cores int `json:"cores"`
	// Clients, if positive, limits ActionBlockClients to that many collectors.
	Clients int `json:"clients"`
	// Link is the parameter of ActionDegradeLink.
	Link Link `json:"link"`
}

// DefaultMaxQueueDelay is the default of Link.MaxQueueDelay.
const DefaultMaxQueueDelay = Duration(100 * time.Millisecond)

// Link describes each direction of the network link of a host.
type Link struct {
	// MegabitsPerSecond, if positive, is the bandwidth. It includes the IP and TCP headers.
	MegabitsPerSecond float64 `json:"megabits_per_second"`
	// MaxQueueDelay is the longest wait for bandwidth. A packet that would wait longer is dropped.
	MaxQueueDelay Duration `json:"max_queue_delay"`
	LossFraction  float64  `json:"loss_fraction"`
	Delay         Duration `json:"delay"`
}

// HasAction reports whether a fault of w has the given action.
func (w Workload) HasAction(action Action) bool {
	hasAction := func(fault Fault) bool { return fault.Action == action }
	return slices.ContainsFunc(slices.Concat(w.Faults, w.RandomFaults), hasAction)
}
