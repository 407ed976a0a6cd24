package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestLayoutNoticesAFlushThatKeepsTheRevisionOfTheState(t *testing.T) {
	state := cluster.NewState(1, 1)
	state.Revision, state.Journals[1] = 5, &cluster.Journal{ID: 1}
	sequencer := &Sequencer{config: SequencerConfig{JournalID: 1, GetState: func() *cluster.State { return state }}}
	layout := &boundLayout{getState: sequencer.getVersionedState, ranges: []*ownedRange{{RangeEpoch: cluster.RangeEpoch{Epoch: 2}}}}
	commitFlush := func(flushed cluster.Position) {
		state.Ranges[0] = &cluster.Range{Flushed: flushed}
		state.Journals[1].FlushRevision += 10
	}
	commitFlush(cluster.Position{Epoch: 1, Sequence: 9})
	require.False(t, layout.takeFlush(), "a replay flushes no description of this owner")
	commitFlush(cluster.Position{Epoch: 2, Sequence: 3})
	require.True(t, layout.takeFlush())
	require.False(t, layout.takeFlush())
}
