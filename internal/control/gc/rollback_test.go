package gc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// trackedSimulation answers with the pins of tracker for its first node.
type trackedSimulation struct {
	*simulation
	tracker *Tracker
}

func (s trackedSimulation) GetPins(ctx context.Context, journal *cluster.Journal, revision int64) (Pins, error) {
	if journal.ID == s.nodes[0].id {
		return s.tracker.GetPins(journal.ID), nil
	}
	return s.simulation.GetPins(ctx, journal, revision)
}

// A node commits two flushes, and misses the rollback of both. A proxy then repeats the transaction of the first.
func TestDuplicateOfARolledBackFlushFindsItsObjects(t *testing.T) {
	s := newSimulation(t, 1)
	s.isQuiet = true
	node, beforeFlushes := s.nodes[0], s.state
	mirror, savedRevision := s.state, s.state.Revision
	tracker := NewTracker(func() *cluster.State { return mirror })
	tracker.GetSavedRevision = func() int64 { return savedRevision }
	replacePoints := func(_ uint32, _ int, buffer *memtable.Buffer) {
		buffer.DeleteInterval(series.AllTime)
		s.appendPoints(buffer, 0)
	}
	var commits []func()
	for node.flushCount = 1; len(commits) < 2; {
		_, settle := tracker.BeginFlush(node.id)
		s.uploadFlush(node, tree.Maintenance{}, replacePoints)
		commits = append(commits, node.uncommitted)
		node.settleFlush(true)
		mirror = s.state.Clone()
		mirror.Journals[node.id] = &cluster.Journal{ID: node.id, FlushRevision: mirror.Revision}
		settle()
	}

	s.state = beforeFlushes
	collector := s.newCollector()
	collector.cluster = trackedSimulation{s, tracker}
	for range 5 {
		s.runCycle(collector)
	}
	commits[0]()
	require.NotZero(t, s.verifyRoots().PointCount)

	savedRevision = mirror.Revision
	require.Equal(t, uint64(3), tracker.GetPins(node.id).SettledFlushes)
}
