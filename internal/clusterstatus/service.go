// Package clusterstatus builds the status of a cluster from the config store's
// state and the reports of its servers, and diagnoses problems.
package clusterstatus

import (
	"context"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/singleflight"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/transport"
)

// probeTimeout is the time after which a server is reported as unreachable.
const probeTimeout = 500 * time.Millisecond

// ConfigStore is a node's connection to the config store.
type ConfigStore interface {
	Snapshot() *cluster.State
	ProbeMembers(context.Context) []configstore.MemberReport
}

// observation is the input of a status. A server that did not answer has no entry.
type observation struct {
	state        *cluster.State
	coordinators map[string]error
	nodes        map[cluster.JournalID]*pb.NodeStatus
	replicas     map[cluster.ReplicaID]*pb.ReplicaStatus
}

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
		status := s.observe(context.WithoutCancel(ctx)).summarize()
		status.ReportedBy = s.nodeName
		return json.Marshal(status)
	})
	return &pb.GetClusterStatusResponse{Json: document.([]byte)}, err
}

func (s *service) observe(ctx context.Context) *observation {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	result := &observation{
		state:    s.store.Snapshot(),
		nodes:    map[cluster.JournalID]*pb.NodeStatus{},
		replicas: map[cluster.ReplicaID]*pb.ReplicaStatus{},
	}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	probes.Go(func() {
		result.coordinators = map[string]error{}
		for _, member := range s.store.ProbeMembers(ctx) {
			result.coordinators[member.Endpoint] = member.ReadError
		}
	})
	for id, journal := range result.state.Journals {
		if journal.State != cluster.Open {
			continue
		}
		probes.Go(func() {
			report, err := transport.NewClient(s.dialer, journal.Address, pbconnect.NewNodeServiceClient).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && cluster.JournalID(report.Journal) == id { // Not a later incarnation at the same address.
				result.nodes[id] = report
			}
		})
	}
	for id := range result.state.Replicas {
		probes.Go(func() {
			report, err := group.GetStatus(ctx, s.dialer, result.state, id)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				result.replicas[id] = report
			}
		})
	}
	probes.Wait()
	return result
}
