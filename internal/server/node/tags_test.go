package node

import (
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

func makeTags(keyPrefix string, tagCount int) map[string]string {
	tags := map[string]string{}
	for index := range tagCount {
		tags[keyPrefix+strconv.Itoa(index)] = "value"
	}
	return tags
}

// Concurrent updates, of which each respects series.MaxTagCount, can exceed it together.
func TestStreamAboveTheTagLimitIsReplayedFlushedAndRead(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		inherited, added := makeTags("inherited", 2*series.MaxTagCount), makeTags("added", series.MaxTagCount)
		requireTags := func(state tree.RangeState, expected map[string]string) {
			streams, err := f.node.GetTreeStore().(*tree.Store).ListStreams(t.Context(), state, new(series.StreamFilter).Matches)
			require.NoError(t, err)
			require.Len(t, streams, 1)
			require.Equal(t, expected, streams[0].Tags)
		}
		allowReplay := f.inheritSliceFrom(&sliceReplica{tagChanges: inherited})
		allowReplay()
		_, err := f.configStore.WaitUntil(t.Context(), func(state *cluster.State) bool { return len(state.Ranges[0].Pending) == 0 })
		require.NoError(t, err)
		requireTags(tree.RangeState{Root: f.getRange().Root}, inherited)

		writer := f.connectProducer(1, 2)
		update := pb.NewStream(series.Stream{ID: testStream.ID, Name: testStream.Name, Tags: added})
		writer.input <- &pb.WriteRequest{
			Layouts:   []*pb.Layout{{Id: 2, Columns: []*pb.Column{{Stream: update, Epoch: 2}}}},
			Mutations: []*pb.Mutation{{Layout: 2, Kind: pb.Mutation_KIND_UPDATE_TAGS}},
		}
		synctest.Wait()
		writer.writePoint(1)
		require.NoError(t, <-f.startFlush())
		requireTags(tree.RangeState{Root: f.getRange().Root}, series.ApplyTagChanges(inherited, added))
		f.requireTimes(1, inheritedTime)
	})
}
