package client

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
)

const setRetentionTimeout = 30 * time.Second

// SetRetention makes the cluster permanently delete the points of all streams
// that are older than retention, which is at least one minute. A retention of 0
// keeps all points. Once it returns nil, the previous value deletes nothing more.
// Status reports the present value.
func (c *Client) SetRetention(ctx context.Context, retention time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, setRetentionTimeout)
	defer cancel()
	newRequest := func(ticket *pb.CallTicket) *pb.SetRetentionRequest {
		return &pb.SetRetentionRequest{Retention: int64(retention), Ticket: ticket}
	}
	_, err := callWithTickets(ctx, c, 0, pbconnect.NewStorageServiceClient, pbconnect.StorageServiceClient.SetRetention, newRequest)
	return err
}
