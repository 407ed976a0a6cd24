package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/control/placement"
)

const (
	// groupStartTimeout is the time by which a group may start later than the others and still receive its share of the nodes.
	groupStartTimeout  = 5 * time.Second
	groupProbeTimeout  = time.Second
	groupProbeInterval = 100 * time.Millisecond
)

// findRunningGroup returns the group that rank selects if a majority of its replicas answers, and otherwise another group that runs.
// It returns the empty string if the node has no choice, or if fewer than half of the groups run: during the
// start of a whole cluster, all nodes would otherwise join the first group that answers.
func (n *Node) findRunningGroup(ctx context.Context, rank placement.Rank) string {
	state := n.configStore.Snapshot()
	groups := state.ListAvailableGroups()
	if n.config.JournalGroup != "" || n.mayJoinGroup(state, n.next.Group) || state.IsGroupAvailable(n.getPreviousGroup()) || len(groups) < 2 {
		return ""
	}
	ctx, cancel := n.scheduler.WithTimeout(ctx, groupStartTimeout)
	defer cancel()
	preferred := placement.ChooseGroup(state, groups, rank)
	if n.isGroupRunning(ctx, preferred) {
		return preferred
	}
	running := n.listRunningGroups(ctx, groups)
	if 2*len(running) < len(groups) {
		return ""
	}
	for n.scheduler.Sleep(ctx, groupProbeInterval) {
		if n.isGroupRunning(ctx, preferred) {
			return preferred
		}
	}
	slog.Warn("choosing another journal group, because no majority of this one answers", "group", preferred)
	return placement.ChooseGroup(n.configStore.Snapshot(), running, rank)
}

// getPreviousGroup returns the group of the node's last journal, or the empty string. The node keeps it after a seal, and only
// the coordinator, which checks the target, moves it. A group that has sealed the journal runs, so the node itself is cut off
// if it gets no answer. In another group, it would receive ranges that it cannot replay.
func (n *Node) getPreviousGroup() string {
	if previous := n.current.Load(); previous != nil {
		return previous.journal.Group
	}
	return ""
}

// listRunningGroups probes all groups at once, and keeps their order.
func (n *Node) listRunningGroups(ctx context.Context, groups []string) (running []string) {
	isRunning := make([]bool, len(groups))
	_ = n.scheduler.ForEach(ctx, len(groups), len(groups), func(ctx context.Context, index int) error {
		isRunning[index] = n.isGroupRunning(ctx, groups[index])
		return nil
	})
	for index, group := range groups {
		if isRunning[index] {
			running = append(running, group)
		}
	}
	return running
}

// isGroupRunning reports whether a majority of the replicas of group answers within groupProbeTimeout.
func (n *Node) isGroupRunning(ctx context.Context, group string) bool {
	ctx, cancel := n.scheduler.WithTimeout(ctx, groupProbeTimeout)
	defer cancel()
	_, err := n.groups.ReadClocks(ctx, n.configStore.Snapshot(), group)
	return err == nil
}
