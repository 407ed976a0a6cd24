package promotion

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// ReplicaPlan says how the journal groups can continue.
type ReplicaPlan struct {
	// Absent has the included members that do not answer.
	Absent []cluster.ReplicaID
	// Restarted has the survivors that a seal needs, although they abstain after a restart.
	Restarted []*cluster.Replica
	// LacksMajority means that a journal cannot commit, or be sealed, unless Absent is excluded.
	LacksMajority bool
}

// PlanReplicas takes the reports of the replicas that answer. It performs no I/O.
// The seals enforce the same rule, so this one only predicts whether they will end.
func PlanReplicas(state *cluster.State, reports map[cluster.ReplicaID]*pb.ReplicaStatus) (*ReplicaPlan, error) {
	plan := &ReplicaPlan{}
	for _, replica := range state.ListReplicas() {
		name := replica.ID.Group
		if replica.ID.Member != 0 || state.ListMembers(name) == nil || state.IsGroupDrained(name) {
			continue
		}
		members := state.ListIncludedMembers(name)
		survivors := listAnswering(members, reports)
		if len(survivors) < cluster.IntersectingQuorum(len(members)) {
			return nil, fmt.Errorf("%w: %d of the %d replicas of journal group %s answer, expected at least %d",
				ErrTooFewSurvivors, len(survivors), len(members), name, cluster.IntersectingQuorum(len(members)))
		}
		plan.LacksMajority = plan.LacksMajority || len(survivors) < cluster.Majority(len(members))
		for _, member := range members {
			if reports[member.ID] == nil {
				plan.Absent = append(plan.Absent, member.ID)
			}
		}
	}
	for _, journal := range state.ListJournals() {
		if err := plan.addJournal(state, journal, reports); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

func listAnswering(members []*cluster.Replica, reports map[cluster.ReplicaID]*pb.ReplicaStatus) []*cluster.Replica {
	return slices.DeleteFunc(slices.Clone(members), func(member *cluster.Replica) bool { return reports[member.ID] == nil })
}

func (p *ReplicaPlan) addJournal(state *cluster.State, journal *cluster.Journal, reports map[cluster.ReplicaID]*pb.ReplicaStatus) error {
	voters := state.ListVoters(journal)
	survivors := listAnswering(voters, reports)
	if len(survivors) == len(voters) {
		return nil
	}
	if journal.State == cluster.Sealed {
		return checkSealedRecords(state, journal, reports)
	}
	var currentCount int
	var restarted []*cluster.Replica
	for _, member := range survivors {
		if !protocol.FindJournalStatus(reports[member.ID], journal.ID).GetAbstains() {
			currentCount++
		} else if !member.Rebuilding {
			restarted = append(restarted, member)
		}
	}
	neededCount := cluster.IntersectingQuorum(len(voters))
	if currentCount+len(restarted) < neededCount {
		return fmt.Errorf("%w: %d of the %d replicas of the journal of node %s answer with their original disks, expected at least %d",
			ErrTooFewSurvivors, currentCount+len(restarted), len(voters), journal.Node, neededCount)
	}
	p.LacksMajority = p.LacksMajority || len(survivors) < cluster.Majority(len(voters))
	for _, member := range restarted {
		if currentCount < neededCount && !slices.Contains(p.Restarted, member) {
			p.Restarted = append(p.Restarted, member)
		}
	}
	return nil
}

// checkSealedRecords fails until one survivor has all records of journal, which they copy from each other.
func checkSealedRecords(state *cluster.State, journal *cluster.Journal, reports map[cluster.ReplicaID]*pb.ReplicaStatus) error {
	for _, member := range listAnswering(state.ListMembers(journal.Group), reports) {
		if protocol.FindJournalStatus(reports[member.ID], journal.ID).GetMissingRecordCount() == 0 {
			return nil
		}
	}
	if journal.End == 0 {
		return nil // It may have no group, as after a restore.
	}
	return fmt.Errorf("%w: no replica that answers has every record of the sealed journal of node %s", ErrTooFewSurvivors, journal.Node)
}

func (p *promoter) probeReplicas(ctx context.Context, state *cluster.State) map[cluster.ReplicaID]*pb.ReplicaStatus {
	ctx, cancel := p.Scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return group.Client{Scheduler: p.Scheduler, Network: p.Network}.PollReplicas(ctx, state)
}

// waitForReplicas gives the replicas that have waited for the config store the time to start.
// One that is excluded because it is late includes itself again.
func (p *promoter) waitForReplicas(ctx context.Context) (*ReplicaPlan, error) {
	for startedAt := p.Scheduler.Now(); ; {
		state := p.ConfigStore.Snapshot()
		plan, err := PlanReplicas(state, p.probeReplicas(ctx, state))
		elapsed := p.Scheduler.Since(startedAt)
		isDecided := err == nil && (len(plan.Absent) == 0 || elapsed >= probeTimeout)
		if isDecided || elapsed >= stepTimeout || !p.Scheduler.Sleep(ctx, pollInterval) {
			return plan, err
		}
	}
}

// promoteReplicas lets every journal be sealed, and new ones commit, without the replicas that do not answer.
func (p *promoter) promoteReplicas(ctx context.Context) error {
	plan, err := p.waitForReplicas(ctx)
	if err != nil {
		return err
	}
	if len(plan.Restarted) > 0 && !p.config.AttestsDisks {
		var names []string
		for _, member := range plan.Restarted {
			names = append(names, member.ID.String())
		}
		return newAttestationError("replica", names)
	}
	if err := p.excludeReplicas(ctx, plan); err != nil {
		return err
	}
	calls := task.StartCalls(p.Scheduler, len(plan.Restarted), func(index int) error {
		ctx, cancel := p.Scheduler.WithTimeout(ctx, stepTimeout)
		defer cancel()
		_, err := p.Network.Replica(plan.Restarted[index].Address).Attest(ctx, &pb.AttestRequest{})
		return err
	})
	for range plan.Restarted {
		index, callError := calls.Next()
		if callError != nil {
			err = errors.Join(err, fmt.Errorf("attest replica %v: %w", plan.Restarted[index].ID, callError))
		}
	}
	p.result.AttestedReplicaCount = len(plan.Restarted)
	return err
}

func (p *promoter) excludeReplicas(ctx context.Context, plan *ReplicaPlan) error {
	if !p.ConfigStore.Snapshot().Permits(cluster.FormatVersion5) {
		if plan.LacksMajority {
			return errors.New("a journal group can continue without a majority only at format version 5: " +
				"run 'phasordb finalize --ignore-unreachable', and then this command again")
		}
		return nil
	}
	// From the exclusion on, this side acknowledges writes that the other one lacks. The record tells the two apart.
	if plan.LacksMajority {
		if err := p.ConfigStore.RecordPromotion(ctx, p.id); err != nil {
			return err
		}
	}
	p.result.ExcludedReplicas = plan.Absent
	_, err := p.ConfigStore.Update(ctx, cluster.SetExcluded(true, plan.Absent...))
	return err
}
