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
	request := &pb.BackUpDataRequest{Destination: destinationURL}
	response, err := callAnyNode(ctx, c, int(rand.Int32()), pbconnect.StorageServiceClient.BackUpData, request)
	if err != nil {
		return DataBackup{}, err
	}
	return DataBackup{response.SnapshotTime, response.CopiedObjectCount, response.CopiedBytes, response.DeletedObjectCount}, nil
}
