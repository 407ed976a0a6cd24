package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	conditionTimeout      = 2 * time.Minute
	conditionPollInterval = 50 * time.Millisecond
)

// WaitFor returns when condition holds. The empty condition always holds.
func (i *Injector) WaitFor(ctx context.Context, condition workload.Condition) error {
	ctx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	failure := i.checkPrecondition(ctx, condition)
	for failure != nil {
		if !task.System.Sleep(ctx, conditionPollInterval) {
			return fmt.Errorf("wait at most %s for %q: %w: %w", conditionTimeout, condition, failure, ctx.Err())
		}
		latest := i.checkPrecondition(ctx, condition)
		if ctx.Err() == nil {
			failure = latest
		}
	}
	return nil
}

// checkPrecondition returns the reason why condition does not hold, or nil.
func (i *Injector) checkPrecondition(ctx context.Context, condition workload.Condition) error {
	switch condition {
	case workload.ConditionJournalFull:
		if !i.IsJournalFull(ctx) {
			return errors.New("most nodes accept writes")
		}
	case workload.ConditionReassigned:
		return i.checkReassigned(i.Monitor.Snapshot())
	case workload.ConditionRecovered:
		return i.checkRecovered(ctx)
	}
	return nil
}

func (i *Injector) checkReassigned(state *cluster.State) error {
	stopped := map[cluster.JournalID]bool{}
	for _, event := range i.Events() {
		if event.EndsProcess() || (event.EndedAt.IsZero() && !event.Action.IsPartial()) {
			stopped[cluster.JournalID(event.NodeStatus.GetJournal())] = true
		}
	}
	for _, r := range state.Ranges {
		if stopped[r.Owner] || !state.IsOpen(r.Owner) {
			return fmt.Errorf("range %d belongs to the stopped journal %v", r.Index, r.Owner)
		}
	}
	return nil
}

func (i *Injector) checkRecovered(ctx context.Context) error {
	hasFault := map[string]bool{}
	restored := map[string]localcluster.Process{}
	for _, event := range i.Events() {
		switch {
		case event.EndedAt.IsZero() && event.hasDuration:
			return fmt.Errorf("the fault %s %s continues", event.Action, event.Process.Name)
		case event.EndedAt.IsZero():
			hasFault[event.Process.Address()] = true
		case event.Process.Name != "" && event.Action != workload.ActionReplaceReplica:
			restored[event.Process.Name] = event.Process
		}
	}
	state := i.Monitor.Snapshot()
	if err := i.checkReassigned(state); err != nil {
		return err
	}
	if !state.IsReady() {
		return errors.New("a slice is pending")
	}
	for _, process := range restored {
		if !hasFault[process.Address()] && !i.Monitor.IsHealthy(ctx, process) {
			return fmt.Errorf("%s is not healthy", process.Name)
		}
	}
	statuses := i.Monitor.GetReplicaStatuses(ctx)
	isBehind := func(journal *pb.ReplicaJournalStatus) bool { return journal.Abstains || journal.MissingRecordCount > 0 }
	for _, replica := range i.Monitor.Snapshot().Replicas {
		status := statuses[replica.Address]
		if !hasFault[replica.Address] && (status == nil || replica.Rebuilding || slices.ContainsFunc(status.Journals, isBehind)) {
			return fmt.Errorf("replica %v has not caught up", replica.ID)
		}
	}
	return nil
}
