package access

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// releasedUserAgent starts the User-Agent of the Go client of every release, which uses the Connect protocol. No gRPC client sends it.
const releasedUserAgent = "connect-go/"

// RequireTickets refuses a call of the Go client that lacks its ticket, as those before release 0.4.0 do. Their
// abandoned attempts could take effect late, and their partial snapshots would omit the status streams.
// Other clients may omit the ticket, as pb.CallTicket states.
func RequireTickets() connect.HandlerOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			call, hasTicketField := request.Any().(interface{ GetTicket() *pb.CallTicket })
			if hasTicketField && call.GetTicket() == nil && strings.HasPrefix(request.Header().Get("User-Agent"), releasedUserAgent) {
				return nil, series.ErrOutdatedClient.WithPrefix("the call uses connect-go without gRPC, and has no ticket from IssueTicket")
			}
			return next(ctx, request)
		}
	}))
}
