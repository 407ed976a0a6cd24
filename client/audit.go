package client

import (
	"context"
	"math/rand/v2"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

// ReadAuditLog returns the newest entries that filter selects, in the order of their times. To read
// older ones, end the interval at the time of the first entry. It needs the scope admin.
func (c *Client) ReadAuditLog(ctx context.Context, filter series.AuditFilter) ([]series.AuditEntry, error) {
	if err := filter.Validate(); err != nil {
		return nil, err
	}
	request := &pb.ReadAuditLogRequest{
		Interval: pb.NewInterval(filter.GetInterval()), Action: string(filter.Action), Actor: filter.Actor, StreamName: filter.StreamName,
		Limit: uint32(filter.Limit),
	}
	if filter.Stream != (series.StreamID{}) {
		request.Stream = filter.Stream[:]
	}
	response, err := callServiceOnAnyNode(ctx, c, int(rand.Int32()),
		pbconnect.NewAuditServiceClient, pbconnect.AuditServiceClient.ReadAuditLog, request)
	if err != nil {
		return nil, err
	}
	return response.ToSeries(), nil
}
