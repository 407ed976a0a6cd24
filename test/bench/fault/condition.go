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
	"github.com/phasordb/phasordb/test/bench/monitor"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	conditionTimeout      = 2 * time.Minute
	fillTimeout           = 2 * time.Hour
	conditionPollInterval = 50 * time.Millisecond
)

var quotaFractions = map[workload.Condition]float64{workload.ConditionJournalHalfFull: 0.5, workload.ConditionJournalMostlyFull: 0.8}

// WaitFor returns when condition holds. The empty condition always holds.
func (i *Injector) WaitFor(ctx context.Context, condition workload.Condition) error {
	timeout := conditionTimeout
	if quotaFractions[condition] > 0 {
		timeout = fillTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	failure := i.checkPrecondition(ctx, condition)
	for failure != nil {
		if !task.System.Sleep(ctx, conditionPollInterval) {
			return fmt.Errorf("wait at most %s for %q: %w: %w", timeout, condition, failure, ctx.Err())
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
	case workload.ConditionJournalHalfFull, workload.ConditionJournalMostlyFull:
		if used := i.measureQuotaFraction(ctx); used < quotaFractions[condition] {
			return fmt.Errorf("%.0f%% of the journal quota is used", 100*used)
		}
	case workload.ConditionReassigned:
		return i.checkReassigned(i.Monitor.Snapshot())
	case workload.ConditionRecovered:
		if err := i.checkRecovered(ctx); err != nil {
			return err
		}
		i.recordRecovery()
	}
	return nil
}

// measureQuotaFraction returns the highest utilization of a replica's quota.
func (i *Injector) measureQuotaFraction(ctx context.Context) (fraction float64) {
	for _, status := range i.Monitor.GetReplicaStatuses(ctx) {
		fraction = max(fraction, float64(status.GetUsage().GetUsedBytes())/float64(max(status.GetUsage().GetQuotaBytes(), 1)))
	}
	return fraction
}

func (i *Injector) recordRecovery() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, event := range i.events {
		if !event.EndedAt.IsZero() && event.RecoveredAt.IsZero() {
			event.RecoveredAt = time.Now()
		}
	}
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
	for _, journal := range state.ListOpenJournals() {
		if !hasFault[journal.Address] && monitor.GetNodeStatus(ctx, i.Dialer, journal.Address).GetSpilledRangeCount() > 0 {
			return fmt.Errorf("%s has not replayed its spilled writes", journal.Node)
		}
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
