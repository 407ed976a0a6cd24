package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestNodesWithoutAccessAreSealedInAnyNumberAndThrottledOnesAreNot(t *testing.T) {
	for name, test := range map[string]struct {
		failing, working            *pb.NodeStatus
		failingCount, expectedCount int
	}{
		"refused writes":       {&pb.NodeStatus{FlushFailingMs: 1, IsStoreWriteFailing: true}, &pb.NodeStatus{FlushCount: 1}, 6, 6},
		"failed reads":         {&pb.NodeStatus{IsStoreReadFailing: true}, &pb.NodeStatus{StoreReadCount: 1}, 4, 4},
		"read-only store":      {&pb.NodeStatus{FlushFailingMs: 1, IsStoreWriteFailing: true}, &pb.NodeStatus{StoreReadCount: 1}, 1, 0},
		"outage":               {&pb.NodeStatus{IsStoreReadFailing: true}, nil, 10, 0},
		"throttled store":      {&pb.NodeStatus{FlushFailingMs: 1, IsStoreWriteFailing: true, IsStoreThrottled: true}, &pb.NodeStatus{FlushCount: 1}, 2, 0},
		"one throttled client": {&pb.NodeStatus{FlushFailingMs: 1, IsStoreThrottled: true}, &pb.NodeStatus{FlushCount: 1}, 1, 1},
	} {
		m := newTestMonitor()
		m.state = makeState(10, 1)
		for id := range m.state.Journals {
			m.statuses[id] = &pb.NodeStatus{}
		}
		m.observeFor(observationInterval)
		for id := range m.state.Journals {
			if m.statuses[id] = test.working; int(id) <= test.failingCount {
				m.statuses[id] = test.failing
			}
		}
		diagnosis, _ := m.observeFor(time.Minute)
		require.Len(t, diagnosis.Failed, test.expectedCount, name)
		require.Len(t, diagnosis.Unusable, test.expectedCount, name)
	}
}

func TestNodeThatRecoversLastFromAnOutageGetsTheTimeForItsRequests(t *testing.T) {
	m := newTestMonitor()
	for _, status := range m.statuses {
		status.FlushFailingMs = 1
	}
	m.observeFor(time.Minute)
	m.statuses[2] = &pb.NodeStatus{FlushCount: 1}
	diagnosis, elapsed := m.observeFor(time.Minute)
	require.Len(t, diagnosis.Failed, 2)
	require.Equal(t, outageRecoveryTime-observationInterval, elapsed)
}

func TestPeerIsAskedToFlushWhenAFlushFails(t *testing.T) {
	m := newTestMonitor()
	m.statuses[1].FlushFailingMs, m.statuses[2].UnflushedJournalBytes = 1, 1
	diagnosis, _ := m.observeFor(observationInterval)
	require.Equal(t, cluster.JournalID(2), diagnosis.ProbeNode)
}
