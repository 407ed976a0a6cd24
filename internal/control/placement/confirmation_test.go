package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestJournalsThatBlockTheFirstConfirmationAreSealed(t *testing.T) {
	confirmed, unable := &pb.NodeStatus{}, &pb.NodeStatus{PendingConfirmation: &pb.PendingConfirmation{}}
	withoutGroup := &pb.NodeStatus{PendingConfirmation: &pb.PendingConfirmation{AwaitsGroup: true}}
	makeWaiting := func(silent ...uint64) *pb.NodeStatus {
		return &pb.NodeStatus{PendingConfirmation: &pb.PendingConfirmation{AwaitsPeers: true, SilentJournals: silent}}
	}
	for name, test := range map[string]struct {
		statuses map[cluster.JournalID]*pb.NodeStatus
		expected []cluster.JournalID
	}{
		"a group has no majority":    {map[cluster.JournalID]*pb.NodeStatus{2: withoutGroup, 3: makeWaiting()}, []cluster.JournalID{1, 2}},
		"one link has failed":        {map[cluster.JournalID]*pb.NodeStatus{1: makeWaiting(3), 2: makeWaiting(), 3: makeWaiting(1)}, []cluster.JournalID{3}},
		"the oldest is isolated":     {map[cluster.JournalID]*pb.NodeStatus{1: makeWaiting(2, 3), 2: makeWaiting(1), 3: makeWaiting(1)}, []cluster.JournalID{1}},
		"younger nodes have exited":  {map[cluster.JournalID]*pb.NodeStatus{1: makeWaiting(2, 3)}, []cluster.JournalID{2, 3}},
		"one node is confirmed":      {map[cluster.JournalID]*pb.NodeStatus{1: withoutGroup, 2: makeWaiting(), 3: confirmed}, nil},
		"the oldest reads the store": {map[cluster.JournalID]*pb.NodeStatus{1: unable, 2: makeWaiting(), 3: makeWaiting()}, nil},
		"the store is down":          {map[cluster.JournalID]*pb.NodeStatus{2: unable, 3: unable}, nil},
	} {
		m := newTestMonitor()
		m.statuses = test.statuses
		early, _ := m.observeFor(observationInterval)
		require.Empty(t, early.Blocking, name)
		m.now = m.now.Add(confirmationTimeout)
		late, _ := m.observeFor(observationInterval)
		require.Equal(t, test.expected, late.Blocking, name)
	}
}
