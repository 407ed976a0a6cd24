package gc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// The flush may replace its hints at any time, so a write of the collector could undo that.
func TestCollectorDoesNotRewriteTheHintsOfARunningFlush(t *testing.T) {
	s := newQuietSimulation(t)
	s.flushAll(tree.Maintenance{}, func(_ uint32, _ int, buffer *memtable.Buffer) {
		for time := range int64(100_000) { // The trees get a height of 2.
			buffer.AppendPoint(time, 1)
		}
	})
	collector := s.newCollector()
	s.collectUntilIdle(collector)
	s.uploadFlush(s.nodes[0], tree.Maintenance{}, func(_ uint32, _ int, buffer *memtable.Buffer) { buffer.DeleteStream() })
	original := s.listObjects(tree.HintPrefix)[0]
	s.runCycle(collector)
	hints := s.listObjects(tree.HintPrefix)
	require.Len(t, hints, 2, "expected the resolved names in their own object")
	require.Contains(t, hints, original)

	s.nodes[0].settleFlush(true)
	s.collectUntilIdle(collector)
	require.Empty(t, s.listObjects(FormatObjectPrefix(s.nodes[0].id, 0)))
}

func TestCycleExaminesOnlyAsManySparseObjectsAsItCanCompact(t *testing.T) {
	s := newQuietSimulation(t)
	collector := s.newCollector()
	for number := range uint64(100) {
		name := FormatObjectPrefix(1, number) + "-0"
		collector.addCandidate(&collector.swept, name)
		collector.candidates[name].sparseBytes = maxRelocationBytes / 8
	}
	selected, hasMore := collector.selectCandidates(s.now)
	require.Len(t, selected, 8)
	require.False(t, hasMore)
}
