package clusterstatus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// laggingStore has a mirror that advances to nextRevision when it is awaited. The config store is at revision 2.
type laggingStore struct{ revision, nextRevision int64 }

func (*laggingStore) DescribeCoordinators(context.Context) []configstore.CoordinatorAnswer {
	return nil
}

func (*laggingStore) IsLoaded() bool { return true }

func (s *laggingStore) Snapshot() *cluster.State { return &cluster.State{Revision: s.revision} }

func (s *laggingStore) WaitUntil(_ context.Context, condition func(*cluster.State) bool) (*cluster.State, error) {
	s.revision = s.nextRevision
	if !condition(s.Snapshot()) {
		return nil, context.DeadlineExceeded
	}
	return s.Snapshot(), nil
}

func (*laggingStore) ProbeMembers(context.Context) []configstore.MemberReport {
	return []configstore.MemberReport{{Endpoint: "c1"}}
}

func (*laggingStore) ReadRegistry(context.Context) (*configstore.Registry, error) {
	return &configstore.Registry{Candidates: []*pb.CandidateRecord{{}}, MembershipRevision: 2}, nil
}

func TestStatusIsStaleOnlyIfTheMirrorDoesNotCatchUp(t *testing.T) {
	store := &laggingStore{revision: 1, nextRevision: 2}
	require.False(t, ProbeCluster(t.Context(), Dependencies{Scheduler: task.System, ConfigStore: store}).Stale)
	store = &laggingStore{revision: 1, nextRevision: 1}
	require.True(t, ProbeCluster(t.Context(), Dependencies{Scheduler: task.System, ConfigStore: store}).Stale)
}
