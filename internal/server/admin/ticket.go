package admin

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
func (s *Service) IssueTicket(ctx context.Context, request *pb.IssueTicketRequest) (*pb.CallTicket, error) {
	if request.Previous != nil {
		if err := s.revokeTicket(ctx, peer.DecodeTicket(request.Previous)); err != nil {
			return nil, series.AsError(err).WithPrefix("revoke the previous attempt of the call")
		}
	}
	ticket, err := s.resolveTicket(nil)
	if err != nil {
		return nil, err
	}
	return peer.EncodeTicket(ticket), nil
}

func (s *Service) revokeTicket(ctx context.Context, ticket cluster.Ticket) error {
	ctx, cancel := s.scheduler.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	_, err := s.configStore.WaitUntil(ctx, ticket.IsKnownTo)
	if err == nil {
		_, err = s.configStore.Update(ctx, ticket.Revoke)
	}
	return err
}

// resolveTicket implements snapshot.Dependencies.ResolveTicket.
func (s *Service) resolveTicket(message *pb.CallTicket) (cluster.Ticket, error) {
	if message != nil {
		return peer.DecodeTicket(message), nil
	}
	owner, err := s.getOwner()
	if err != nil {
		return cluster.Ticket{}, err
	}
	return s.configStore.Snapshot().IssueTicket(owner.GetJournal().ID)
}
