package fault

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/bench/workload"
	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	conditionTimeout      = 2 * time.Minute
	conditionPollInterval = 50 * time.Millisecond
)

// WaitFor returns when condition holds. The empty condition always holds.
func (i *Injector) WaitFor(ctx context.Context, condition workload.Condition) error {
	ctx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	obstacle := i.findObstacle(ctx, condition)
	for obstacle != "" {
		if !clock.Sleep(ctx, conditionPollInterval) {
			return fmt.Errorf("wait at most %s for %q: %s: %w", conditionTimeout, condition, obstacle, ctx.Err())
		}
		if latest := i.findObstacle(ctx, condition); ctx.Err() == nil {
			obstacle = latest
		}
	}
	return nil
}

// findObstacle returns the reason why condition does not hold, or "".
func (i *Injector) findObstacle(ctx context.Context, condition workload.Condition) string {
	switch condition {
	case workload.ConditionJournalFull:
		if !i.IsJournalFull(ctx) {
			return "most nodes accept writes"
		}
	case workload.ConditionReassigned:
		return i.findStoppedOwner(i.Monitor.Snapshot())
	case workload.ConditionRecovered:
		return i.findRecoveryObstacle(ctx)
	}
	return ""
}

func (i *Injector) findStoppedOwner(state *cluster.State) string {
	stopped := map[cluster.JournalID]bool{}
	for _, event := range i.Events() {
		if event.EndsProcess() || (event.EndedAt.IsZero() && event.Action != workload.ActionThrottle) {
			stopped[cluster.JournalID(event.NodeStatus.GetJournal())] = true
		}
	}
	for _, r := range state.Ranges {
		if stopped[r.Owner] || !state.IsOpen(r.Owner) {
			return fmt.Sprintf("range %d belongs to the stopped journal %v", r.Index, r.Owner)
		}
	}
	return ""
}

func (i *Injector) findRecoveryObstacle(ctx context.Context) string {
	hasFault := map[string]bool{}
	restored := map[string]localcluster.Process{}
	for _, event := range i.Events() {
		switch {
		case event.EndedAt.IsZero() && event.hasDuration:
			return fmt.Sprintf("the fault %s %s continues", event.Action, event.Process.Name)
		case event.EndedAt.IsZero():
			hasFault[event.Process.Address()] = true
		case event.Process.Name != "" && event.Action != workload.ActionReplaceReplica:
			restored[event.Process.Name] = event.Process
		}
	}
	state := i.Monitor.Snapshot()
	if obstacle := i.findStoppedOwner(state); obstacle != "" {
		return obstacle
	}
	if !state.IsReady() {
		return "a slice is pending"
	}
	for _, process := range restored {
		if !hasFault[process.Address()] && !i.Monitor.IsHealthy(ctx, process) {
			return process.Name + " is not healthy"
		}
	}
	statuses := i.Monitor.GetReplicaStatuses(ctx)
	isBehind := func(journal *pb.ReplicaJournalStatus) bool { return journal.Abstains || journal.MissingRecordCount > 0 }
	for _, replica := range i.Monitor.Snapshot().Replicas {
		status := statuses[replica.Address]
		if !hasFault[replica.Address] && (status == nil || replica.Rebuilding || slices.ContainsFunc(status.Journals, isBehind)) {
			return fmt.Sprintf("replica %v has not caught up", replica.ID)
		}
	}
	return ""
}
