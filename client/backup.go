package client

import (
	"context"
	"math/rand/v2"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
)

// DataBackup describes a finished backup. Its counts omit the work of attempts that a failed node interrupted.
type DataBackup struct {
	SnapshotTime                   int64 // In Unix nanoseconds.
	CopiedObjectCount, CopiedBytes uint64
	// DeletedObjectCount is the number of objects that only the previous backup needed.
	DeletedObjectCount uint64
}

// BackUpData makes the nodes copy a new snapshot of all data, and the named snapshots, to the object store at
// destinationURL. That must be empty or hold an earlier backup of the cluster, which is updated and then replaced.
func (c *Client) BackUpData(ctx context.Context, destinationURL string) (DataBackup, error) {
	newRequest := func(ticket *pb.CallTicket) *pb.BackUpDataRequest {
		return &pb.BackUpDataRequest{Destination: destinationURL, Ticket: ticket}
	}
	response, err := callWithTickets(ctx, c, int(rand.Int32()),
		pbconnect.NewStorageServiceClient, pbconnect.StorageServiceClient.BackUpData, newRequest)
	if err != nil {
		return DataBackup{}, err
	}
	return DataBackup{response.SnapshotTime, response.CopiedObjectCount, response.CopiedBytes, response.DeletedObjectCount}, nil
}
