package access

import (
	"context"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// RequireTickets refuses a call that lacks its ticket, as those of the clients before release 0.4.0 do. Their
// abandoned attempts could take effect late, and their partial snapshots would omit the status streams.
func RequireTickets() connect.HandlerOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if call, needsTicket := request.Any().(interface{ GetTicket() *pb.CallTicket }); needsTicket && call.GetTicket() == nil {
				return nil, series.ErrOutdatedClient.WithPrefix("the call has no ticket")
			}
			return next(ctx, request)
		}
	}))
}
