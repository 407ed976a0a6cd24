package node

import (
	"context"
	"strconv"
	"sync/atomic"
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

func (p *producer) updateTags(epoch uint64, changes map[string]string) {
	update := pb.NewStream(series.Stream{ID: testStream.ID, Name: testStream.Name, Tags: changes})
	p.input <- &pb.WriteRequest{
		Layouts:   []*pb.Layout{{Id: 2, Columns: []*pb.Column{{Stream: update, Epoch: epoch}}}},
		Mutations: []*pb.Mutation{{Layout: 2, Kind: pb.Mutation_KIND_UPDATE_TAGS}},
	}
	synctest.Wait()
}

func (p *producer) deleteStream() {
	p.input <- &pb.WriteRequest{Mutations: []*pb.Mutation{{Layout: 1, Kind: pb.Mutation_KIND_DELETE_STREAM}}}
	synctest.Wait()
}

func TestConcurrentUpdatesOfTagsStayWithinTheLimit(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		first, second := f.connectTwoProducers()
		first.writePoint(1)
		f.journal.setBehavior(journalBehavior{isSilent: true}) // Both checks read the same tags.
		first.updateTags(1, makeTags("first", 40))
		second.updateTags(1, makeTags("second", 40))
		f.journal.setBehavior(journalBehavior{})
		require.ElementsMatch(t, []series.Code{"", series.CodeInvalid}, []series.Code{first.getRefusalCode(), second.getRefusalCode()})
		streams, err := f.node.describeStreams(t.Context(), []series.StreamID{testStream.ID})
		require.NoError(t, err)
		require.Len(t, streams[0].Tags, 40)
	})
}

func TestUpdateOfTagsDoesNotRecreateAConcurrentlyDeletedStream(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		updater, deleter := f.connectTwoProducers()
		updater.writePoint(1)
		f.journal.setBehavior(journalBehavior{isSilent: true})
		updater.updateTags(1, makeTags("key", 1))
		deleter.deleteStream()
		f.journal.setBehavior(journalBehavior{})
		require.Equal(t, series.CodeNotFound, updater.getRefusalCode())
		_, err := f.queryTimes()
		requireCode(t, series.CodeNotFound, err)
	})
}

// Concurrent updates of an earlier release, of which each respects series.MaxTagCount, can exceed it together.
func TestStreamAboveTheTagLimitIsReplayedFlushedAndRead(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		inherited, changed := makeTags("inherited", 2*series.MaxTagCount), makeTags("inherited", series.MaxTagCount)
		for key := range changed {
			changed[key] = "changed"
		}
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
		writer.updateTags(2, changed)
		writer.writePoint(1)
		require.NoError(t, <-f.startFlush())
		requireTags(tree.RangeState{Root: f.getRange().Root}, series.ApplyTagChanges(inherited, changed))
		f.requireTimes(1, inheritedTime)
	})
}

func TestCheckOfTagsReadsAPendingSliceOnce(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		var readCount atomic.Int64
		tags := makeTags("inherited", 1)
		allowReplay := f.inheritSliceFrom(&sliceReplica{tagChanges: tags, getFilterResult: func(filter *pb.SliceFilter) *pb.FilterResult {
			readCount.Add(1)
			return &pb.FilterResult{Interval: filter.Interval}
		}})
		defer allowReplay()
		streams, err := f.node.describeStreams(t.Context(), []series.StreamID{{1}, testStream.ID, {2}})
		require.NoError(t, err)
		require.Equal(t, []*series.Stream{nil, {ID: testStream.ID, Name: testStream.Name, Tags: series.ApplyTagChanges(testStream.Tags, tags)}, nil}, streams)
		require.EqualValues(t, 1, readCount.Load())
	})
}

func TestCheckOfManyUpdatesReadsTheirStreamOnce(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const updateCount = 100
		var readCount atomic.Int64
		f.node.trees = openCounter{f.node.trees, &readCount}
		p, request := f.connectProducer(1, 1), new(pb.WriteRequest)
		p.writePoint(1)
		for index := range uint64(updateCount) {
			update := pb.NewStream(series.Stream{ID: testStream.ID, Name: testStream.Name, Tags: map[string]string{"key": strconv.FormatUint(index, 10)}})
			request.Layouts = append(request.Layouts, &pb.Layout{Id: 2 + index, Columns: []*pb.Column{{Stream: update, Epoch: 1}}})
			request.Mutations = append(request.Mutations, &pb.Mutation{Layout: 2 + index, Kind: pb.Mutation_KIND_UPDATE_TAGS})
		}
		p.input <- request
		synctest.Wait()
		require.Equal(t, 1+updateCount, p.getDurableCount())
		require.EqualValues(t, 1, readCount.Load())
	})
}

// openCounter counts the calls of OpenStream.
type openCounter struct {
	TreeStore
	count *atomic.Int64
}

func (c openCounter) OpenStream(ctx context.Context, state tree.RangeState, id series.StreamID) (*tree.Reader, error) {
	c.count.Add(1)
	return c.TreeStore.OpenStream(ctx, state, id)
}
