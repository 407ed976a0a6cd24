package replay

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/platform/transport/transporttest"
	"github.com/phasordb/phasordb/internal/storage/memtable"
)

// mockReplica has the same block in each range of each segment. A segment is one record.
type mockReplica struct {
	pbconnect.UnimplementedJournalServiceHandler
	block []byte
}

func (m *mockReplica) ReadSlice(_ context.Context, request *pb.ReadSliceRequest, stream *connect.ServerStream[pb.ReadSliceResponse]) error {
	const partBytes = 1 << 20
	for sequence := request.Span.First; sequence <= request.Span.Last; sequence++ {
		rest := m.block
		for ; len(rest) > 2*partBytes; rest = rest[partBytes:] {
			part := &pb.ReadSliceResponse{BlockPart: rest[:partBytes], BlockBytes: int64(len(m.block))}
			if err := stream.Send(part); err != nil {
				return err
			}
		}
		response := &pb.ReadSliceResponse{Span: &pb.Span{First: sequence, Last: sequence}, Blocks: [][]byte{rest}}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

// startReplay returns a replayer whose ranges have each inherited segmentCount copies of block.
func startReplay(t testing.TB, block []byte, rangeCount int, segmentCount uint64) (*Replayer, *cluster.State) {
	mux := http.NewServeMux()
	mux.Handle(pbconnect.NewJournalServiceHandler(&mockReplica{block: block}, transport.HandlerOptions()))
	dialer := transport.NewDialer(nil, "")
	t.Cleanup(dialer.Close)

	state := cluster.NewState(1, rangeCount)
	id := cluster.ReplicaID{Group: "a"}
	state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 1, Address: transporttest.StartServer(t, mux)}
	state.Journals[1] = &cluster.Journal{ID: 1, Group: "a"}
	for index, record := range state.Ranges {
		state.Ranges[index] = record.Transfer(1, 0).Transfer(2, segmentCount)
	}
	reader := group.NewSliceReader(group.Client{Scheduler: task.System, Network: peer.NewNetwork(dialer)})
	return New(Config{Scheduler: task.System, JournalID: 2, Slices: reader}), state
}

// makeBlock returns a block of streamCount streams, each with the mutations of fill.
func makeBlock(t testing.TB, streamCount int, fill func(*memtable.Buffer)) []byte {
	var buffer memtable.Buffer
	fill(&buffer)
	delta := buffer.Take().AppendBinary(nil)
	var message pb.RangeBlock
	for index := range streamCount {
		id := journaltest.GetStreamID(index)
		message.StreamIds = append(message.StreamIds, id[:])
		message.Deltas = append(message.Deltas, delta)
	}
	block, err := message.MarshalVT()
	require.NoError(t, err)
	return block
}

func writeZeros(times []int64) func(*memtable.Buffer) {
	return func(buffer *memtable.Buffer) { buffer.AppendChunks(times, make([]float64, len(times))) }
}

func TestReplayStepIsBoundedByItsDecodedSize(t *testing.T) {
	describe := func(buffer *memtable.Buffer) {
		buffer.Describe(journaltest.MakeDescription(1, "v").Streams[0].ToSeries())
	}
	for name, block := range map[string][]byte{
		"one constant stream": makeBlock(t, 1, writeZeros(journaltest.MakeRegularTimes(0, 1<<20))),
		"many streams":        makeBlock(t, 5000, writeZeros([]int64{1})),
		"many tags":           makeBlock(t, 500, describe),
		"blocks of 30 MiB":    makeBlock(t, 5800, writeZeros(journaltest.MakeIrregularTimes(0, 1024))),
	} {
		t.Run(name, func(t *testing.T) {
			r, state := startReplay(t, block, 8, 10_000)
			baseBytes := journaltest.MeasureLiveBytes()
			updates := r.readStep(t.Context(), state, r.listPending(state), &replayStep{limitBytes: defaultStepBytes})
			require.Less(t, journaltest.MeasureLiveBytes()-baseBytes, 112<<20)
			require.NotEmpty(t, updates)
			var pointCount uint64
			for _, update := range updates {
				deltas := update.Deltas[journaltest.GetStreamID(0)]
				require.NotZero(t, update.Sequence)
				require.EqualValues(t, update.Sequence, len(deltas), "the position must match the blocks")
				for _, delta := range deltas {
					for _, chunk := range delta.Chunks() {
						pointCount += chunk.Count
					}
				}
			}
			require.Less(t, pointCount, uint64(80<<20))
		})
	}
}

func TestNextOwnerContinuesAfterTheCommittedStep(t *testing.T) {
	const segmentCount = 150
	r, state := startReplay(t, makeBlock(t, 1, writeZeros(journaltest.MakeRegularTimes(0, 1<<20))), 1, segmentCount)
	var blockCounts []int
	for len(state.Ranges[0].Pending) > 0 && state.Ranges[0].Pending[0].Journal == 1 {
		update := r.readStep(t.Context(), state, r.listPending(state), &replayStep{limitBytes: defaultStepBytes})[0]
		blockCounts = append(blockCounts, len(update.Deltas[journaltest.GetStreamID(0)]))
		r.config.JournalID++
		r = New(r.config)
		state.Ranges[0] = update.Base.CompleteSlices(update.PrecedingSliceCount).Advance(nil, update.Sequence).Transfer(r.config.JournalID, 0)
	}
	require.Equal(t, []int{64, 64, 22}, blockCounts)
}

func TestStepOfALargeRangeHasSeveralBlocks(t *testing.T) {
	const streamCount = 40_000
	r, state := startReplay(t, makeBlock(t, streamCount, writeZeros(journaltest.MakeRegularTimes(0, 90))), 1, 100)
	baseBytes := journaltest.MeasureLiveBytes()
	update := r.readStep(t.Context(), state, r.listPending(state), &replayStep{limitBytes: defaultStepBytes})[0]
	require.Less(t, journaltest.MeasureLiveBytes()-baseBytes, 112<<20)
	require.EqualValues(t, 3, update.Sequence)
	require.Len(t, update.Deltas, streamCount)
}

// BenchmarkReadReplayStep reads one step over loopback, without its flush.
func BenchmarkReadReplayStep(b *testing.B) {
	for _, test := range []struct {
		name                                string
		streamCount, frameCount, rangeCount int
	}{{"live", 50, 360, 20}, {"backfill", 1, 3 << 20, 1}, {"backfills", 1, 1 << 20, 8}} {
		b.Run(test.name, func(b *testing.B) {
			block := makeBlock(b, test.streamCount, writeZeros(journaltest.MakeIrregularTimes(0, test.frameCount)))
			r, state := startReplay(b, block, test.rangeCount, 100)
			blockCount := 0
			for b.Loop() {
				for _, update := range r.readStep(b.Context(), state, r.listPending(state), &replayStep{limitBytes: defaultStepBytes}) {
					blockCount += int(update.Sequence)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(blockCount*test.streamCount*test.frameCount), "ns/point")
		})
	}
}

func TestStepGrowsWithTheBufferLimit(t *testing.T) {
	for bufferLimitBytes, expected := range map[int64]int64{1 << 20: 1, 1 << 30: 2, 24 << 30: 4} {
		step := &replayStep{limitBytes: GetStepBytes(bufferLimitBytes)}
		var actual int64
		for ; !step.isFull(); actual++ {
			step.add(1, replayStepSize)
		}
		if actual != expected || step.limitBytes != expected*defaultStepBytes {
			t.Errorf("bufferLimitBytes=%d gives limitBytes=%d and %d times the decoded size, expected %d times both defaults",
				bufferLimitBytes, step.limitBytes, actual, expected)
		}
	}
}
