package node

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// After revocationTimeout, the client asks another node.
const revocationTimeout = 5 * time.Second

// IssueTicket implements pbconnect.TicketServiceHandler.
func (n *Node) IssueTicket(ctx context.Context, request *pb.IssueTicketRequest) (*pb.CallTicket, error) {
	if request.Previous != nil {
		if err := n.revokeTicket(ctx, peer.DecodeTicket(request.Previous)); err != nil {
			return nil, series.AsError(err).WithPrefix("revoke the previous attempt of the call")
		}
	}
	ticket, err := n.resolveTicket(nil)
	if err != nil {
		return nil, err
	}
	return peer.EncodeTicket(ticket), nil
}

func (n *Node) revokeTicket(ctx context.Context, ticket cluster.Ticket) error {
	ctx, cancel := n.scheduler.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	_, err := n.configStore.WaitUntil(ctx, ticket.IsKnownTo)
	if err == nil {
		_, err = n.configStore.Update(ctx, ticket.Revoke)
	}
	return err
}

// resolveTicket implements snapshot.Dependencies.ResolveTicket.
func (n *Node) resolveTicket(message *pb.CallTicket) (cluster.Ticket, error) {
	if message != nil {
		return peer.DecodeTicket(message), nil
	}
	inc, err := n.getIncarnation()
	if err != nil {
		return cluster.Ticket{}, err
	}
	return n.configStore.Snapshot().IssueTicket(inc.journal.ID)
}
