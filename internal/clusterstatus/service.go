// Package clusterstatus builds the status of a cluster from the config store's
// state and the reports of its servers, and diagnoses problems.
package clusterstatus

import (
	"context"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/singleflight"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/transport"
)

type service struct {
	nodeName string
	store    ConfigStore
	dialer   *transport.Dialer
	calls    singleflight.Group
}

// NewService returns the status service of the node called nodeName.
func NewService(nodeName string, store ConfigStore, dialer *transport.Dialer) pbconnect.StatusServiceHandler {
	return &service{nodeName: nodeName, store: store, dialer: dialer}
}

func (s *service) GetClusterStatus(ctx context.Context, _ *pb.GetClusterStatusRequest) (*pb.GetClusterStatusResponse, error) {
	// Concurrent callers share one round of probes.
	document, err, _ := s.calls.Do("", func() (any, error) {
		status := ProbeCluster(context.WithoutCancel(ctx), s.store, s.dialer)
		status.ReportedBy = s.nodeName
		return json.Marshal(status)
	})
	return &pb.GetClusterStatusResponse{Json: document.([]byte)}, err
}
