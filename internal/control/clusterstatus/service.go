// Package clusterstatus builds the status of a cluster from the config store's
// state and the reports of its servers, and diagnoses problems.
package clusterstatus

import (
	"context"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

type service struct {
	dependencies Dependencies
	nodeName     string

	mutex        sync.Mutex
	runningRound *probeRound
	// lastCurrent is the last status that was not stale. Only the running round uses it.
	lastCurrent series.ClusterStatus
	// knownCoordinators have been listed since the last status in which none was down. Only the running round uses them.
	knownCoordinators []series.CoordinatorStatus
}

// probeRound is one round of probes, which concurrent callers share.
type probeRound struct {
	finished chan struct{}
	document []byte
	err      error
}

// NewService returns the status service of the server called nodeName.
func NewService(dependencies Dependencies, nodeName string) pbconnect.StatusServiceHandler {
	return &service{dependencies: dependencies, nodeName: nodeName}
}

func (s *service) GetClusterStatus(ctx context.Context, _ *pb.GetClusterStatusRequest) (*pb.GetClusterStatusResponse, error) {
	round := s.joinRound(context.WithoutCancel(ctx))
	isFinished := s.dependencies.Scheduler.Wait(ctx, round.finished)
	if !isFinished {
		return nil, ctx.Err()
	}
	return &pb.GetClusterStatusResponse{Json: round.document}, round.err
}

// joinRound returns the running round, and starts one if there is none.
func (s *service) joinRound(ctx context.Context) *probeRound {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningRound == nil {
		round := &probeRound{finished: make(chan struct{})}
		s.runningRound = round
		s.dependencies.Scheduler.Go(func() { s.runRound(ctx, round) })
	}
	return s.runningRound
}

func (s *service) runRound(ctx context.Context, round *probeRound) {
	var status series.ClusterStatus
	if s.dependencies.ConfigStore.IsLoaded() {
		observed := observeCurrentCluster(ctx, s.dependencies)
		status = s.addLastKnown(observed.summarize())
		s.addKnownCoordinators(ctx, observed, &status)
	} else {
		status = probeWithoutState(ctx, s.dependencies)
	}
	status.ReportedBy = s.nodeName
	round.document, round.err = json.Marshal(status)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningRound = nil
	close(round.finished)
}

// addLastKnown gives a stale status the parts that only the config store has, as they last were.
func (s *service) addLastKnown(status series.ClusterStatus) series.ClusterStatus {
	if !status.Stale {
		s.lastCurrent = status
		return status
	}
	if status.Events == nil {
		status.Events = s.lastCurrent.Events
	}
	for _, down := range s.lastCurrent.DownNodes {
		if !slices.ContainsFunc(status.Nodes, func(node series.NodeStatus) bool { return node.Name == down.Name }) {
			status.DownNodes = append(status.DownNodes, down)
		}
	}
	return status
}
