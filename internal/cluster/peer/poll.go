package peer

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// PollNodes returns the status of each open journal's node that responds before ctx ends.
func PollNodes(
	ctx context.Context, scheduler task.Scheduler, network Network, state *cluster.State,
) map[cluster.JournalID]*pb.NodeStatus {
	return PollJournals(ctx, scheduler, network, state.ListOpenJournals())
}

// PollJournals is PollNodes for the nodes of journals.
func PollJournals(
	ctx context.Context, scheduler task.Scheduler, network Network, journals []*cluster.Journal,
) map[cluster.JournalID]*pb.NodeStatus {
	return PollJournalsWith(ctx, scheduler, network, journals, func(cluster.JournalID) *pb.GetNodeStatusRequest { return &pb.GetNodeStatusRequest{} })
}

// PollJournalsWith is PollJournals with a request for each node.
func PollJournalsWith(
	ctx context.Context, scheduler task.Scheduler, network Network, journals []*cluster.Journal,
	makeRequest func(cluster.JournalID) *pb.GetNodeStatusRequest,
) map[cluster.JournalID]*pb.NodeStatus {
	calls := task.StartCalls(scheduler, len(journals), func(index int) *pb.NodeStatus {
		status, err := network.Node(journals[index].Address).GetNodeStatus(ctx, makeRequest(journals[index].ID))
		if err != nil {
			return nil
		}
		return status
	})
	statuses := map[cluster.JournalID]*pb.NodeStatus{}
	for range journals {
		index, status := calls.Next()
		id := journals[index].ID
		if cluster.JournalID(status.GetJournal()) == id { // Not a later incarnation at the same address.
			statuses[id] = status
		}
	}
	return statuses
}
