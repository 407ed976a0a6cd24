package coordinator

import (
	"context"
	"log/slog"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/placement"
	"github.com/phasordb/phasordb/internal/transport"
)

// changeGroup moves one node to another journal group, if that is due. The next
// follows only after this one has rejoined and received its ranges.
func (c *controller) changeGroup(ctx context.Context, state *cluster.State, statuses map[cluster.JournalID]*pb.NodeStatus) {
	source, target := placement.PlanGroupChange(state,
		func(id cluster.JournalID) bool { return statuses[id] != nil && !statuses[id].IsGroupFixed },
		func(group string) bool { return c.countHealthyMembers(state, group) == len(state.ListMembers(group)) })
	if source == nil {
		return
	}
	request := &pb.ChangeGroupRequest{Source: uint64(source.ID), Group: target}
	_, err := transport.NewClient(c.Dialer, source.Address, pbconnect.NewNodeServiceClient).ChangeGroup(ctx, request)
	slog.Info("requested a change of journal group", "node", source.Node, "from", source.Group, "to", target, "error", err)
}

func (c *controller) countHealthyMembers(state *cluster.State, group string) (memberCount int) {
	c.detector.mutex.Lock()
	defer c.detector.mutex.Unlock()
	for id, replica := range state.Replicas {
		if id.Group == group && c.detector.reports[id] != nil && !replica.Rebuilding {
			memberCount++
		}
	}
	return memberCount
}
