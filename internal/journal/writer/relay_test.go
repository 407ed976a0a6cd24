package writer

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// relayFixture plays a group whose member i has the session ID i+1. Member 0 is the writer's relay.
type relayFixture struct {
	*fixture
	writerCount int64
	roundTrip   time.Duration
	sequence    uint64
}

func makeRelayedResponse(durable uint64, sessions ...uint64) *pb.AppendResponse {
	response := new(pb.AppendResponse)
	for _, session := range sessions {
		response.Relayed = append(response.Relayed, &pb.RelayedAcknowledgement{Session: session, Durable: durable})
	}
	return response
}

func (f *relayFixture) appendRecord() {
	f.sequence++
	f.appendMutation()
	synctest.Wait()
}

// runLoad commits a record in each millisecond or round trip, and returns the number that were relayed.
func (f *relayFixture) runLoad(duration time.Duration) (relayedCount int) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		time.Sleep(time.Millisecond)
		f.appendRecord()
		var responses [3][]*pb.AppendResponse
		for member := range responses {
			for stream := f.getStream(strconv.Itoa(member)); len(stream.requests) > 0; {
				request := <-stream.requests
				response := &pb.AppendResponse{Durable: request.Record.GetSequence(), Usage: &pb.JournalUsage{WriterCount: f.writerCount}}
				if request.Record == nil {
					response.Session = uint64(member + 1)
				} else if request.RelaySessions != nil {
					response = makeRelayedResponse(request.Record.Sequence, request.RelaySessions...)
					relayedCount++
				}
				responses[member] = append(responses[member], response)
			}
		}
		time.Sleep(f.roundTrip)
		for member := range responses {
			for _, response := range responses[member] {
				f.getStream(strconv.Itoa(member)).respond(response)
			}
		}
	}
	return relayedCount
}

// startRelaying returns a writer with one uncommitted record, which only its relay has received.
func startRelaying(t *testing.T) *relayFixture {
	f := &relayFixture{fixture: startWriter(t), writerCount: 64}
	require.Positive(t, f.runLoad(time.Second))
	require.EqualValues(t, f.sequence, f.completedCount.Load())
	f.appendRecord()
	_, sequences := f.getStream("1").takeRequests()
	require.Empty(t, sequences)
	return f
}

func TestSmallOrDistantGroupsGetRecordsDirectly(t *testing.T) {
	for _, f := range []relayFixture{{writerCount: 4}, {writerCount: 64, roundTrip: 2 * protocol.MaxRelayRoundTrip}} {
		synctest.Test(t, func(t *testing.T) {
			f.fixture = startWriter(t)
			require.Zero(t, f.runLoad(time.Second))
		})
	}
}

func TestRelayedAcknowledgementCountsOnlyForACurrentConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRelaying(t)
		f.getStream("1").Close()
		time.Sleep(2 * reconnectDelay)
		f.getStream("0").respond(makeRelayedResponse(f.sequence, 0, 1, 1, 2, 99))
		require.EqualValues(t, f.sequence-1, f.completedCount.Load())
		f.getStream("0").respond(makeRelayedResponse(f.sequence, 3))
		require.EqualValues(t, f.sequence, f.completedCount.Load())
	})
}

func TestRecordsGoDirectlyAsSoonAsTheRelayDisconnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRelaying(t)
		f.getStream("0").Close()
		_, sequences := f.getStream("1").takeRequests()
		require.Equal(t, []uint64{f.sequence}, sequences)
	})
}

func TestRecordsGoDirectlyAfterTwoChecksOfASilentRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRelaying(t)
		time.Sleep(2 * protocol.EchoInterval)
		f.appendRecord()
		_, sequences := f.getStream("2").takeRequests()
		require.Equal(t, []uint64{f.sequence - 1, f.sequence}, sequences)
	})
}
