package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// filteringReplica filters blocks as a replica does, and never answers a replay.
type filteringReplica struct {
	peer.Replica
	// ignoresLists selects the behavior of release 0.5.0.
	ignoresLists bool
	// mayFilter, unless nil, is closed to answer the filtered reads.
	mayFilter chan struct{}

	mutex    sync.Mutex
	blocks   map[cluster.Position][]byte
	requests []*pb.ReadSliceRequest
}

// inheritFilteredSlice gives the range the epoch 2, and a pending slice of the records 1 to end.
func (f *fixture) inheritFilteredSlice(end uint64) *filteringReplica {
	replica := &filteringReplica{blocks: map[cluster.Position][]byte{}}
	f.journal.Network = sliceNetwork{replica: replica}
	f.commitStep(cluster.Step{Range: f.getRange().Transfer(f.journalID, end)})
	return replica
}

func (r *filteringReplica) addBlock(position cluster.Position, streams []series.Stream, mutate func(index int, buffer *memtable.Buffer)) {
	block := new(pb.RangeBlock)
	for index, stream := range streams {
		var buffer memtable.Buffer
		mutate(index, &buffer)
		block.StreamIds, block.Deltas = append(block.StreamIds, stream.ID[:]), append(block.Deltas, buffer.Take().AppendBinary(nil))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.blocks[position] = pb.Marshal(block)
}

func (r *filteringReplica) takeRequests() (requests []*pb.ReadSliceRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requests, r.requests = r.requests, nil
	return requests
}

func (r *filteringReplica) ReadSlice(ctx context.Context, request *pb.ReadSliceRequest, send func(*pb.ReadSliceResponse) error) error {
	if request.Filter == nil {
		<-ctx.Done()
		return ctx.Err()
	}
	if r.mayFilter != nil {
		<-r.mayFilter
	}
	response, err := r.filterBlocks(request)
	if err != nil {
		return err
	}
	return send(response)
}

func (r *filteringReplica) filterBlocks(request *pb.ReadSliceRequest) (*pb.ReadSliceResponse, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = append(r.requests, request)
	if r.ignoresLists {
		request.Filter.ListedStreams = nil
	}
	filter, err := segment.NewFilter(request.Filter)
	for sequence := request.Span.First; sequence <= request.Span.Last && err == nil; sequence++ {
		err = filter.AddBlock(r.blocks[cluster.Position{Epoch: request.Epoch, Sequence: sequence}], sequence, 0)
	}
	if err != nil {
		return nil, err
	}
	response := &pb.ReadSliceResponse{Span: request.Span}
	response.Blocks, response.FilterResult = filter.GetResult()
	response.FilterResult.HasListedStreams = response.FilterResult.HasListedStreams && !r.ignoresLists
	return response, nil
}

func makeNamedStreams(count int) (streams []series.Stream) {
	for index := range count {
		streams = append(streams, series.Named(fmt.Sprint("stream", index)))
	}
	return streams
}

func TestStreamsOfAQueryShareTheReadsOfAPendingSlice(t *testing.T) {
	const streamCount, blockCount = 600, 80
	getInterval := func(start, end int64) func(int) series.Interval {
		return func(int) series.Interval { return series.Interval{Start: start, End: end} }
	}
	for name, test := range map[string]struct {
		getInterval     func(index int) series.Interval
		ignoresLists    bool
		maxRequestCount int
	}{
		"one interval":           {getInterval: getInterval(10, 20), maxRequestCount: 3},
		"more than a batch":      {getInterval: getInterval(0, blockCount), maxRequestCount: 3 + streamCount},
		"release 0.5.0":          {getInterval: getInterval(10, 20), ignoresLists: true, maxRequestCount: 3 + streamCount},
		"an interval per stream": {getInterval: func(index int) series.Interval { return getInterval(int64(index%7), int64(10+index%5))(0) }, maxRequestCount: 2 * streamCount},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNode(t, func(t *testing.T, f *fixture) {
				replica, streams := f.inheritFilteredSlice(blockCount), makeNamedStreams(streamCount)
				replica.ignoresLists = test.ignoresLists
				for time := range int64(blockCount) {
					replica.addBlock(cluster.Position{Epoch: 1, Sequence: uint64(time) + 1}, streams, func(index int, buffer *memtable.Buffer) {
						buffer.AppendPoint(time, float64(index))
					})
				}
				states, release, err := f.node.SnapshotStreams(t.Context(), series.ListIDs(streams))
				require.NoError(t, err)
				defer release()
				for index, stream := range streams {
					var expected, actual series.Points
					interval := test.getInterval(index)
					for time := interval.Start; time < interval.End; time++ {
						expected.Times, expected.Values = append(expected.Times, time), append(expected.Values, float64(index))
					}
					reader, err := f.node.trees.OpenStream(t.Context(), states[index], stream.ID)
					require.NoError(t, err)
					require.NoError(t, reader.Raw(t.Context(), interval, func(points series.Points) error {
						treeread.AppendPoints(&actual, points)
						return nil
					}))
					require.Equal(t, expected, actual)
				}
				require.LessOrEqual(t, len(replica.takeRequests()), test.maxRequestCount)
			})
		})
	}
}

func TestListingsReadEachRecordOfThePendingSlicesOnce(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		inc, err := f.node.getIncarnation()
		require.NoError(t, err)
		replica, streams := f.inheritFilteredSlice(1), makeNamedStreams(3)
		describeStreams := func(position cluster.Position, described ...series.Stream) {
			replica.addBlock(position, described, func(index int, buffer *memtable.Buffer) { buffer.Describe(described[index]) })
		}
		spillUpTo := func(sequence uint64) {
			f.connectProducer(sequence, 2).writePoint(int64(sequence))
			for range 2 { // The first call only freezes the buffers.
				inc.buffers.EnqueueSpill(f.configStore.Snapshot(), sequence, true).Wait()
			}
		}
		openView := func() tree.RangeState {
			states, release, err := f.node.SnapshotRanges(t.Context(), []uint32{0})
			require.NoError(t, err)
			t.Cleanup(release)
			return states[0]
		}
		requireListing := func(state tree.RangeState, expected []series.Stream, expectedReads ...cluster.Position) {
			t.Helper()
			listed, err := f.node.trees.ListStreams(t.Context(), state, treeread.AcceptAllStreams)
			require.NoError(t, err)
			require.ElementsMatch(t, expected, listed)
			var reads []cluster.Position
			for _, request := range replica.takeRequests() {
				reads = append(reads, cluster.Position{Epoch: request.Epoch, Sequence: request.Span.First})
			}
			require.Equal(t, expectedReads, reads)
		}
		inherited, firstSpill, secondSpill := cluster.Position{Epoch: 1, Sequence: 1}, cluster.Position{Epoch: 2, Sequence: 1}, cluster.Position{Epoch: 2, Sequence: 2}
		describeStreams(inherited, streams[:2]...)
		requireListing(openView(), streams[:2], inherited)
		requireListing(openView(), streams[:2])

		oldView := openView()
		describeStreams(firstSpill, streams...)
		spillUpTo(1)
		requireListing(openView(), streams, firstSpill)
		replica.addBlock(secondSpill, streams[:1], func(_ int, buffer *memtable.Buffer) { buffer.DeleteStream() })
		spillUpTo(2)
		requireListing(openView(), slices.Clone(streams[1:]), secondSpill)
		requireListing(oldView, streams[:2], inherited)
		requireListing(openView(), streams[1:])
	})
}
