package clusterstatus

import (
	"context"

	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// Fetch returns the status as service observes it. Unlike the Go client, it needs no routing table.
func Fetch(ctx context.Context, service pbconnect.StatusServiceClient) (*series.ClusterStatus, error) {
	response, err := service.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil {
		return nil, transport.FromRPCError(err)
	}
	status := new(series.ClusterStatus)
	if err := json.Unmarshal(response.Json, status); err != nil {
		return nil, err
	}
	return status, nil
}
