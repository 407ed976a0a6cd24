package fault

import (
	"context"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/workload"
)

var randomTargetRoles = map[string]localcluster.Role{
	workload.TargetRandomNode:        localcluster.RoleNode,
	workload.TargetRandomJournal:     localcluster.RoleJournal,
	workload.TargetRandomCoordinator: localcluster.RoleCoordinator,
}

func (i *Injector) resolveTargets(ctx context.Context, targets []string) ([]localcluster.Process, error) {
	var processes []localcluster.Process
	for _, target := range targets {
		names, err := i.resolveTarget(ctx, target, processes)
		if err != nil {
			return nil, fmt.Errorf("resolve target %q: %w", target, err)
		}
		for _, name := range names {
			process, err := i.Cluster.Process(name)
			if err != nil {
				return nil, fmt.Errorf("target %q is neither a victim nor a selector, and %w", target, err)
			}
			processes = append(processes, process)
		}
	}
	return processes, nil
}

func (i *Injector) resolveTarget(ctx context.Context, target string, chosen []localcluster.Process) ([]string, error) {
	if nodes, isVictim := i.Victims[target]; isVictim {
		return nodes, nil
	}
	if target == workload.TargetEtcdLeader {
		status, err := i.Monitor.GetEtcdStatus(ctx)
		return []string{localcluster.CoordinatorName(status.LeaderIndex)}, err
	}
	switch target {
	case workload.TargetBusiestSite:
		return i.listBusiestDomain(func(location workload.Location) string { return location.Site }), nil
	case workload.TargetBusiestHost:
		return i.listBusiestDomain(func(location workload.Location) string { return location.Host }), nil
	}
	role, isRandom := randomTargetRoles[target]
	if target == workload.TargetSuccessor {
		role = localcluster.RoleNode
	} else if !isRandom {
		return []string{target}, nil
	}
	for _, event := range i.Events() {
		if event.EndedAt.IsZero() {
			chosen = append(slices.Clip(chosen), event.Process)
		}
	}
	var candidates []string
	for _, process := range i.Cluster.Processes(role) {
		if !slices.ContainsFunc(chosen, func(other localcluster.Process) bool { return other.Name == process.Name }) {
			candidates = append(candidates, process.Name)
		}
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("every process with role=%s has a fault already", role)
	}
	name := candidates[i.random.IntN(len(candidates))]
	if !isRandom {
		name = i.findSuccessor(candidates, name)
	}
	return []string{name}, nil
}

// listBusiestDomain returns the processes in the failure domain whose nodes own the most ranges.
func (i *Injector) listBusiestDomain(getDomain func(workload.Location) string) (names []string) {
	state, rangeCounts, busiest := i.Monitor.Snapshot(), map[string]int{}, ""
	for _, r := range state.Ranges {
		if state.IsOpen(r.Owner) {
			domain := getDomain(i.Locations[state.Journals[r.Owner].Node])
			if rangeCounts[domain]++; rangeCounts[domain] > rangeCounts[busiest] {
				busiest = domain
			}
		}
	}
	for _, process := range i.Cluster.Processes() {
		if getDomain(i.Locations[process.Name]) == busiest {
			names = append(names, process.Name)
		}
	}
	return names
}

// findSuccessor returns the candidate that owns the range with the most pending
// slices, or fallback if none is replaying.
func (i *Injector) findSuccessor(candidates []string, fallback string) string {
	state, successor, maxSliceCount := i.Monitor.Snapshot(), fallback, 0
	for _, r := range state.Ranges {
		if len(r.Pending) > maxSliceCount && state.IsOpen(r.Owner) && slices.Contains(candidates, state.Journals[r.Owner].Node) {
			successor, maxSliceCount = state.Journals[r.Owner].Node, len(r.Pending)
		}
	}
	return successor
}
