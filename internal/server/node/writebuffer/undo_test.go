package writebuffer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

func (f *fixture) describeStream(name string) {
	f.apply(&pb.Mutation{Kind: pb.Mutation_KIND_DESCRIBE, Streams: []*pb.Stream{pb.NewStream(series.Stream{ID: streamID, Name: name})}})
}

// beginUndo returns the description that a step commits which would restore the name "deleted".
func (f *fixture) beginUndo() (_ *series.Stream, end func()) {
	var buffer memtable.Buffer
	buffer.Describe(series.Stream{ID: streamID, Name: "deleted"})
	deltas := writebuffer.Deltas{streamID: {buffer.Take()}}
	end, err := f.set.BeginUndo(f.state.Ranges[0], deltas)
	if err != nil {
		panic(err)
	}
	return deltas[streamID][0].Stream(), end
}

func TestUndoFollowsEarlierUnflushedMutations(t *testing.T) {
	f := newFixture()
	f.describeStream("recreated")
	committed, end := f.beginUndo()
	end()
	require.Equal(t, "recreated", committed.Name)

	f.apply(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE_STREAM})
	committed, end = f.beginUndo()
	end()
	require.Nil(t, committed)
}

func TestReadWaitsForAnUndoOnlyAfterAConflictingDescription(t *testing.T) {
	f := newFixture()
	committed, end := f.beginUndo()
	require.Equal(t, "deleted", committed.Name)
	query := f.makeQuery()
	query.WaitForUndo = func(done <-chan struct{}) error {
		f.state.Ranges[0] = f.state.Ranges[0].Advance([]byte("undone"), 0)
		end()
		<-done
		return nil
	}
	snapshots, err := f.set.Read(query)
	require.NoError(t, err)
	require.Empty(t, snapshots[0].Root)

	f.describeStream("recreated")
	snapshots, err = f.set.Read(query)
	require.NoError(t, err)
	require.Equal(t, "undone", string(snapshots[0].Root))
}
