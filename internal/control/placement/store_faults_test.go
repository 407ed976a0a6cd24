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

func TestSlowUploadIsNoFaultOfANodeWhoseProbesPass(t *testing.T) {
	for isStoreWriteFailing, expected := range map[bool]time.Duration{false: slowStoreTimeout + observationInterval, true: replayFailureTimeout} {
		m := newTestMonitor()
		m.startReplay(0)
		m.statuses[1] = &pb.NodeStatus{FlushFailingMs: 1, IsFlushStalled: true, IsStoreWriteFailing: isStoreWriteFailing}
		m.statuses[2].FlushCount = 1
		diagnosis, elapsed := m.observeFor(time.Hour)
		require.Equal(t, expected, elapsed)
		require.Len(t, diagnosis.SlowReplays[1], 1)
		require.Equal(t, !isStoreWriteFailing, diagnosis.Failed[1] != "")
	}
}

func TestProbesThatFailOnAllNodesInTurnSealNone(t *testing.T) {
	m := newTestMonitor()
	duration := time.Second
	for turn := range 10 {
		for id, status := range m.statuses {
			if status.IsStoreReadFailing = int(id) == turn%3+1; !status.IsStoreReadFailing {
				status.StoreReadCount++
			}
		}
		diagnosis, _ := m.observeFor(duration)
		require.Empty(t, diagnosis.Failed)
		duration = 2 * flushFailureTimeout
	}
}

func TestNodeWithoutAccessIsSealedAlthoughEachFlushOfItsPeersStalls(t *testing.T) {
	m := newTestMonitor()
	m.statuses[1] = &pb.NodeStatus{FlushFailingMs: 1, IsStoreWriteFailing: true}
	m.statuses[3] = m.statuses[2]
	var diagnosis Diagnosis
	for range 7 {
		m.statuses[2].FlushFailingMs = 1
		m.observeFor(slowStoreTimeout / 6)
		m.statuses[2].FlushFailingMs = 0
		m.statuses[2].FlushCount++
		diagnosis, _ = m.observeFor(3 * time.Second)
	}
	require.Len(t, diagnosis.Failed, 1)
	require.Contains(t, diagnosis.Failed, cluster.JournalID(1))
}
