package writebuffer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/series"
)

// writeAndSpill writes the point of record sequence, and spills after it.
func (f *fixture) writeAndSpill(sequence uint64) {
	f.writePoint(int64(sequence))
	f.set.EnqueueSpill(f.state, sequence, true).Wait()
}

func (f *fixture) listSlices() []cluster.Slice {
	return f.set.AddSpilledSlice(f.state.Ranges[0]).Pending
}

func TestSpill(t *testing.T) {
	t.Run("keeps one generation and extends one slice", func(t *testing.T) {
		f := newFixture()
		f.writeAndSpill(1)
		require.Empty(t, f.listSlices())
		sizeBytes := f.set.SizeBytes()
		for sequence := uint64(2); sequence < 5; sequence++ {
			f.writeAndSpill(sequence)
			require.Equal(t, []cluster.Slice{{Journal: 1, Epoch: 1, End: sequence - 1}}, f.listSlices())
			require.Equal(t, 1, f.countVisibleDeltas())
			require.Equal(t, sizeBytes, f.set.SizeBytes())
		}
		require.Empty(t, f.state.Ranges[0].Pending)
	})
	t.Run("delays flushes and undos until the replay", func(t *testing.T) {
		f := newFixture()
		f.writeAndSpill(1)
		f.writeAndSpill(2)
		frozen := f.set.EnqueueFreeze(f.state, 3).Wait()
		require.Equal(t, []uint32{0}, frozen.Spilled)
		require.Empty(t, frozen.ListUpdates(f.state))
		_, err := f.set.BeginUndo(f.state.Ranges[0], nil)
		require.True(t, series.HasCode(err, series.CodeUnavailable), "%v", err)

		f.state.Ranges[0] = f.state.Ranges[0].Advance(nil, 1)
		require.Zero(t, f.set.CountSpilledRanges(f.state))
		frozen = f.set.EnqueueFreeze(f.state, 4).Wait()
		require.Len(t, frozen.ListUpdates(f.state)[0].Deltas[streamID], 1)
		frozen.Drop()
		require.Zero(t, f.set.SizeBytes())
	})
	t.Run("skips a flushable range during the catch-up", func(t *testing.T) {
		f := newFixture()
		f.writeAndSpill(1)
		f.set.EnqueueSpill(f.state, 2, false).Wait()
		require.Empty(t, f.listSlices())
	})
	for name, endFlush := range map[string]func(*writebuffer.Frozen){
		"counts the memory of a flush until it succeeds": (*writebuffer.Frozen).Drop,
		"counts the memory of a flush until it fails":    (*writebuffer.Frozen).RemoveSpilled,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.writePoint(1)
			frozen := f.set.EnqueueFreeze(f.state, 1).Wait()
			generationBytes := f.set.SizeBytes()
			f.writeAndSpill(2)
			require.Equal(t, 2*generationBytes, f.set.SizeBytes())
			require.Len(t, frozen.ListUpdates(f.state)[0].Deltas[streamID], 1)
			endFlush(frozen)
			require.Equal(t, generationBytes, f.set.SizeBytes())
			require.Equal(t, 1, f.countVisibleDeltas(), "the newer generation stays")
		})
	}
}

func TestSpillFreesWhatAFlushHasRead(t *testing.T) {
	for _, spillsFirst := range []bool{false, true} {
		f := newFixture()
		f.writePoint(1)
		frozen := f.set.EnqueueFreeze(f.state, 1).Wait()
		generationBytes, update := f.set.SizeBytes(), frozen.ListUpdates(f.state)[0]
		if spillsFirst {
			f.writeAndSpill(2)
			update.OnRead()
		} else {
			update.OnRead()
			f.writeAndSpill(2)
		}
		require.Equal(t, generationBytes, f.set.SizeBytes())
		require.Empty(t, frozen.ListUpdates(f.state), "a further attempt must not commit the position without its mutations")
		require.Equal(t, []uint32{0}, frozen.Spilled)
		require.False(t, frozen.IsComplete)
		frozen.Drop()
		require.Equal(t, 1, f.countVisibleDeltas(), "the newer generation stays")
	}
}

func TestRangeIsFreedAtItsCommit(t *testing.T) {
	f := newFixture()
	f.writePoint(1)
	frozen := f.set.EnqueueFreeze(f.state, 1).Wait()
	update := frozen.ListUpdates(f.state)[0]
	update.OnRead()
	update.OnCommit(f.state) // The transaction has skipped the range.
	require.Equal(t, 1, f.countVisibleDeltas())

	update = frozen.ListUpdates(f.state)[0]
	require.Len(t, update.Deltas[streamID], 1)
	update.OnRead()
	f.state.Ranges[0] = f.state.Ranges[0].Advance(nil, 1)
	update.OnCommit(f.state)
	require.Zero(t, f.set.SizeBytes())
	require.Empty(t, frozen.ListUpdates(f.state))
	require.True(t, frozen.IsComplete)
}

func TestUnreadableRangeSpillsUntilItAdvances(t *testing.T) {
	f := newFixture()
	f.writePoint(1)
	f.set.ApplyQueued()
	f.set.MarkUnreadable(f.state.Ranges[0])
	sizeBytes, hasBlockedRange := f.set.MeasureUnflushable(f.state)
	require.Equal(t, f.set.SizeBytes(), sizeBytes)
	require.True(t, hasBlockedRange)
	f.set.EnqueueSpill(f.state, 1, false).Wait()
	f.set.EnqueueSpill(f.state, 2, false).Wait()
	require.Equal(t, []cluster.Slice{{Journal: 1, Epoch: 1, End: 1}}, f.listSlices())

	f.state.Ranges[0] = f.state.Ranges[0].Advance(nil, 1)
	_, hasBlockedRange = f.set.MeasureUnflushable(f.state)
	require.False(t, hasBlockedRange)
}
