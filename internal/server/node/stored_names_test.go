package node

import (
	"fmt"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// takeOverInOutage makes the buffered mutations of streams a pending slice, and the flushed data unreadable.
func (f *fixture) takeOverInOutage(streams ...series.Stream) *filteringReplica {
	states, release, err := f.node.SnapshotStreams(f.t.Context(), series.ListIDs(streams))
	require.NoError(f.t, err)
	release()
	block, end := new(pb.RangeBlock), cluster.Position{Epoch: f.getRange().Epoch, Sequence: f.getRange().Flushed.Sequence + 1}
	for index, stream := range streams {
		for _, delta := range states[index].Deltas[stream.ID] {
			block.StreamIds, block.Deltas = append(block.StreamIds, stream.ID[:]), append(block.Deltas, delta.SelectIdentity().AppendBinary(nil))
		}
	}
	f.node.trees = tree.NewStore(f.node.objects, 1<<20) // The next owner has nothing cached.
	f.refusesReads.Store(true)
	replica := f.inheritFilteredSlice(end.Sequence)
	replica.blocks[end] = pb.Marshal(block)
	return replica
}

func TestLiveStreamsWithOwnIDsNeedNoObjectStoreAfterATakeover(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		live, deleted, idle := series.Stream{ID: ownID, Name: "live"}, series.Stream{ID: uuid.New(), Name: "deleted"}, series.Stream{ID: uuid.New(), Name: "idle"}
		p := f.connectNamingProducer(1)
		for timestamp := range int64(3) {
			require.NoError(t, <-f.startFlush())
			require.Empty(t, p.writeStream(live, timestamp))
			if timestamp == 0 {
				require.Empty(t, p.writeStream(deleted, timestamp))
				require.Empty(t, p.writeStream(idle, timestamp))
			}
		}
		p.sendMutations(namedMutation{pb.Mutation_KIND_DELETE_STREAM, deleted, 1})
		require.Nil(t, p.takeRefusal())
		f.takeOverInOutage(live, deleted, idle)

		require.Equal(t, series.CodeInvalid, p.writeStream(series.Stream{ID: live.ID, Name: "other"}, 3))
		require.Empty(t, p.writeStream(live, 3))
		require.Empty(t, p.writeStream(series.Stream{ID: deleted.ID, Name: "successor"}, 3))
		require.Equal(t, series.CodeNotOwner, p.writeStream(series.Stream{ID: idle.ID, Name: "other"}, 3))
	})
}

func TestOneReadAfterATakeoverFindsAllNamesOfARange(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		p, streams := f.connectNamingProducer(1), make([]series.Stream, 20)
		for index := range streams {
			streams[index] = series.Stream{ID: uuid.New(), Name: fmt.Sprint("live", index)}
			require.Empty(t, p.writeStream(streams[index], 1))
		}
		replica := f.takeOverInOutage(streams...)
		for _, stream := range streams {
			require.Empty(t, p.writeStream(stream, 2))
			require.Equal(t, series.CodeInvalid, p.writeStream(series.Stream{ID: stream.ID, Name: "other"}, 2))
		}
		require.Len(t, replica.takeRequests(), 1)
	})
}

func TestDeletionByIDDuringTheListingOfNamesFreesItsID(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		live, deleted := series.Stream{ID: ownID, Name: "live"}, series.Stream{ID: uuid.New(), Name: "deleted"}
		p, deleter := f.connectNamingProducer(1), f.connectNamingProducer(2)
		require.Empty(t, p.writeStream(live, 1))
		require.Empty(t, p.writeStream(deleted, 1))
		replica := f.takeOverInOutage(live, deleted)
		replica.mayFilter = make(chan struct{})
		p.sendMutations(namedMutation{pb.Mutation_KIND_POINTS, live, 2})
		deleter.sendMutations(namedMutation{pb.Mutation_KIND_DELETE_STREAM, series.Stream{ID: deleted.ID, Name: deleted.ID.String()}, 1})
		close(replica.mayFilter)
		require.Nil(t, deleter.takeRefusal())
		require.Nil(t, p.takeRefusal())
		require.Empty(t, p.writeStream(series.Stream{ID: deleted.ID, Name: "successor"}, 2))
	})
}

func TestJournaledNamesCountOnlyOnceEveryOwnerHasComparedThem(t *testing.T) {
	runWithNodeAtVersion(t, cluster.FormatVersion5, func(t *testing.T, f *fixture) {
		p, live := f.connectNamingProducer(1), series.Stream{ID: ownID, Name: "live"}
		require.Empty(t, p.writeStream(live, 1))
		require.NoError(t, <-f.startFlush())
		require.Empty(t, p.writeStream(live, 2))
		f.takeOverInOutage(live)
		require.Equal(t, series.CodeNotOwner, p.writeStream(live, 3))
	})
}

func TestKnownIssueIdleStreamWithAnOwnIDWaitsForTheObjectStore(t *testing.T) {
	const check = "the write of a stream that was idle since the last flush is accepted"
	runWithNode(t, func(t *testing.T, f *fixture) {
		p, idle := f.connectNamingProducer(1), series.Stream{ID: ownID, Name: "idle"}
		require.Empty(t, p.writeStream(idle, 1))
		require.NoError(t, <-f.startFlush())
		f.takeOverInOutage(idle)
		var err error
		if code := p.writeStream(idle, 2); code != "" {
			err = series.Errorf(code, "expected that %s", check)
		}
		expectedfailure.RequireFailure(t, err, check)
	})
}
