package group

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/platform/transport/transporttest"
	"github.com/phasordb/phasordb/series"
)

// mockReplica holds the records 1 to last, each in its own segment.
type mockReplica struct {
	pbconnect.UnimplementedJournalServiceHandler
	last        uint64
	isHung      bool
	isAttested  bool
	sealDelay   time.Duration
	refusesTail bool
	storedCount atomic.Int64
}

func (m *mockReplica) Seal(ctx context.Context, _ *pb.SealRequest) (*pb.SealResponse, error) {
	if m.isHung {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(m.sealDelay)
	return &pb.SealResponse{Attested: m.isAttested, Commit: m.last - 1, Tail: []*pb.Record{{Sequence: m.last}}}, nil
}

func (m *mockReplica) StoreTail(_ context.Context, request *pb.StoreTailRequest) (*pb.StoreTailResponse, error) {
	if m.refusesTail || m.isHung {
		return nil, series.Errorf(series.CodeUnavailable, "the disk has failed")
	}
	m.storedCount.Add(int64(len(request.Records)))
	return &pb.StoreTailResponse{}, nil
}

// ReadSlice ends the stream without an error after its last record.
func (m *mockReplica) ReadSlice(_ context.Context, request *pb.ReadSliceRequest, stream *connect.ServerStream[pb.ReadSliceResponse]) error {
	for sequence := request.Span.First; sequence <= min(m.last, request.Span.Last); sequence++ {
		if err := stream.Send(&pb.ReadSliceResponse{Span: &pb.Span{First: sequence, Last: sequence}, Blocks: [][]byte{{byte(sequence)}}}); err != nil {
			return err
		}
	}
	return nil
}

// startGroup returns a state in which range 0 has the slice [1, 4] of journal 1 pending.
func startGroup(t *testing.T, replicas ...*mockReplica) (*cluster.State, Client) {
	state, dialer := cluster.NewState(1, 1), transport.NewDialer(nil, "")
	state.Journals[1], state.Ranges[0] = &cluster.Journal{ID: 1, Group: "a"}, state.Ranges[0].Transfer(1, 0).Transfer(2, 4)
	for member, replica := range replicas {
		mux := http.NewServeMux()
		mux.Handle(pbconnect.NewJournalServiceHandler(replica, transport.HandlerOptions()))
		id := cluster.ReplicaID{Group: "a", Member: member}
		state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: len(replicas), Address: transporttest.StartServer(t, mux)}
	}
	t.Cleanup(dialer.Close)
	return state, Client{Scheduler: task.System, Network: peer.NewNetwork(dialer)}
}

func TestSealCopiesTheTailToAMajorityDespiteAHungReplica(t *testing.T) {
	behind := &mockReplica{last: 3}
	state, client := startGroup(t, &mockReplica{isHung: true}, &mockReplica{last: 4}, behind)
	if end, err := client.Seal(t.Context(), state, state.Journals[1]); err != nil || end != 4 || behind.storedCount.Load() != 1 {
		t.Fatalf("end=%d err=%v storedCount=%d, expected end=4 and one copied record", end, err, behind.storedCount.Load())
	}
}

func TestAttestedMajorityWaitsForTheRemainingReplica(t *testing.T) {
	for expected, remaining := range map[uint64]*mockReplica{4: {last: 4, sealDelay: 200 * time.Millisecond}, 1: {isHung: true}} {
		state, client := startGroup(t, remaining, &mockReplica{last: 1, isAttested: true}, &mockReplica{last: 1, isAttested: true})
		if end, err := client.Seal(t.Context(), state, state.Journals[1]); err != nil || end != expected {
			t.Errorf("end=%d err=%v, expected end=%d", end, err, expected)
		}
	}
}

func TestSealFailsIfOnlyAMinorityStoresTheTail(t *testing.T) {
	state, client := startGroup(t, &mockReplica{last: 4}, &mockReplica{last: 3, refusesTail: true}, &mockReplica{last: 2, refusesTail: true})
	if _, err := client.Seal(t.Context(), state, state.Journals[1]); !errors.Is(err, protocol.ErrNoSealQuorum) {
		t.Fatalf("err=%v, expected %v", err, protocol.ErrNoSealQuorum)
	}
}

func TestSliceReadReportsExactlyThePositionThatItReached(t *testing.T) {
	for name, test := range map[string]struct {
		lasts         [3]uint64
		responseLimit int
		expectedLast  uint64
		shouldSucceed bool
	}{
		"it continues on another replica": {[3]uint64{1, 2, 4}, 9, 4, true},
		"the step is full":                {[3]uint64{4, 4, 4}, 2, 2, true},
		"no replica has the rest":         {[3]uint64{1, 3, 2}, 9, 3, true},
		"no replica has a record":         {[3]uint64{0, 0, 0}, 9, 0, false},
	} {
		state, client := startGroup(t, &mockReplica{last: test.lasts[0]}, &mockReplica{last: test.lasts[1]}, &mockReplica{last: test.lasts[2]})
		responseCount := 0
		var blocks [][]byte
		last, err := NewSliceReader(client).Read(t.Context(), state, state.Ranges[0], 1<<20, func(response *pb.ReadSliceResponse) bool {
			blocks = append(blocks, response.Blocks...)
			responseCount++
			return responseCount < test.responseLimit
		})
		if (err == nil) != test.shouldSucceed || last != test.expectedLast || len(blocks) != int(last) {
			t.Errorf("%s: blocks=%v last=%d err=%v, expected the records up to %d", name, blocks, last, err, test.expectedLast)
		}
	}
}
