package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
)

// ticketedService has two services of one node.
type ticketedService[Service any] struct {
	service Service
	tickets pbconnect.TicketServiceClient
}

// callWithTickets is callServiceOnAnyNode for a call whose abandoned attempts must not take effect
// after it has succeeded. Each attempt revokes the previous one, and has its own result of newRequest.
func callWithTickets[Service, Request, Response any](ctx context.Context, c *Client, firstNode int,
	newService func(connect.HTTPClient, string, ...connect.ClientOption) Service,
	method func(Service, context.Context, Request) (Response, error), newRequest func(*pb.CallTicket) Request,
) (Response, error) {
	newServices := func(httpClient connect.HTTPClient, url string, options ...connect.ClientOption) ticketedService[Service] {
		return ticketedService[Service]{newService(httpClient, url, options...), pbconnect.NewTicketServiceClient(httpClient, url, options...)}
	}
	var previous *pb.CallTicket
	sendAttempt := func(node ticketedService[Service], ctx context.Context, _ struct{}) (response Response, _ error) {
		ticket, err := node.tickets.IssueTicket(ctx, &pb.IssueTicketRequest{Previous: previous})
		if err != nil {
			return response, err
		}
		previous = ticket
		return method(node.service, ctx, newRequest(ticket))
	}
	return callServiceOnAnyNode(ctx, c, firstNode, newServices, sendAttempt, struct{}{})
}
