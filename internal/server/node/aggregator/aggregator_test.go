package aggregator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/multiplex"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// blockingFrame makes the owner stop reading its channel, as a session does that waits for space.
const blockingFrame = "block"

// fixture is one server, which is the aggregator and the only owner. The owner answers each frame with the actor of its channel.
type fixture struct {
	t       *testing.T
	ctx     context.Context
	address string
	// ownerConns receives the owner's end of each connection of the aggregator.
	ownerConns chan *transport.Conn
}

func startFixture(t *testing.T) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	t.Cleanup(cancel)
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	f := &fixture{t, ctx, server.Listener.Addr().String(), make(chan *transport.Conn, 8)}
	relay := New(Dependencies{
		Scheduler:   task.System,
		IsPermitted: func(address string) bool { return address == f.address },
		DialChannels: func(ctx context.Context, _ string) (transport.Stream, error) {
			return transport.NewDialer(nil, "").DialFramed(ctx, f.address, transport.ChannelsPath)
		},
	})
	mux.HandleFunc("/producers/{actor}", func(writer http.ResponseWriter, request *http.Request) {
		caller := &pb.ChannelCaller{Actor: request.PathValue("actor")}
		transport.FramedHandler(func(_ context.Context, conn *transport.Conn) { relay.Serve(conn, caller) }).ServeHTTP(writer, request)
	})
	channels := &multiplex.Server{Scheduler: task.System}
	mux.Handle(transport.ChannelsPath, transport.FramedHandler(func(_ context.Context, conn *transport.Conn) {
		f.ownerConns <- conn
		channels.Serve(conn, f.serveChannel)
	}))
	return f
}

func (f *fixture) serveChannel(channel *multiplex.Channel, caller *pb.ChannelCaller) {
	_ = transport.ReceiveEach(channel, func(message *pb.Stream, mayBlock bool) error {
		switch {
		case message.Name != blockingFrame:
			channel.Send(&pb.Stream{Name: caller.Actor + ":" + message.Name})
		case !mayBlock:
			return transport.ErrWouldBlock
		default:
			<-f.ctx.Done()
		}
		return nil
	})
}

type testProducer struct {
	*fixture
	conn           *transport.Conn
	responses      []string
	closedChannels []uint64
}

func (f *fixture) connectProducer(actor string, channels ...uint64) *testProducer {
	conn, err := transport.NewDialer(nil, "").DialFramed(f.ctx, f.address, "/producers/"+actor)
	require.NoError(f.t, err)
	p := &testProducer{fixture: f, conn: conn}
	for _, channel := range channels {
		p.openChannel(channel, f.address)
	}
	return p
}

func (p *testProducer) openChannel(channel uint64, address string) {
	p.conn.Send(&pb.ChannelBatch{Opens: []*pb.ChannelOpen{{Channel: channel, Address: address}}})
}

func (p *testProducer) sendFrame(channel uint64, name string) {
	p.conn.Send(&pb.ChannelBatch{Channels: []uint64{channel}, Frames: [][]byte{pb.Marshal(&pb.Stream{Name: name})}})
}

func (p *testProducer) receiveBatch() {
	var batch pb.ChannelBatch
	require.NoError(p.t, p.conn.Receive(&batch))
	for _, frame := range batch.Frames {
		var message pb.Stream
		require.NoError(p.t, pb.Unmarshal(frame, &message))
		p.responses = append(p.responses, message.Name)
	}
	p.closedChannels = append(p.closedChannels, batch.ClosedChannels...)
}

func (p *testProducer) requireResponses(expected ...string) {
	for len(p.responses) < len(expected) {
		p.receiveBatch()
	}
	require.Equal(p.t, expected, p.responses)
	p.responses = nil
}

func (p *testProducer) waitUntilClosed(channel uint64) {
	for !slices.Contains(p.closedChannels, channel) {
		p.receiveBatch()
	}
}

func TestProducersShareOneConnectionAndKeepTheirOrderAndIdentity(t *testing.T) {
	f := startFixture(t)
	first, second := f.connectProducer("first", 1), f.connectProducer("second", 1)
	for _, name := range []string{"a", "b"} {
		first.sendFrame(1, name)
		second.sendFrame(1, name)
	}
	first.requireResponses("first:a", "first:b")
	second.requireResponses("second:a", "second:b")
	require.Len(t, f.ownerConns, 1)
}

func TestWaitingChannelDelaysNoOtherAndIsClosedAtItsLimit(t *testing.T) {
	p := startFixture(t).connectProducer("p", 1, 2)
	p.sendFrame(1, blockingFrame)
	p.sendFrame(2, "a")
	p.requireResponses("p:a")
	p.sendFrame(1, string(make([]byte, multiplex.MaxChannelBytes)))
	p.waitUntilClosed(1)
	p.sendFrame(2, "b")
	p.requireResponses("p:b")
}

func TestChannelEndsWithTheConnectionToItsOwner(t *testing.T) {
	f := startFixture(t)
	p := f.connectProducer("p", 1)
	p.sendFrame(1, "a")
	p.requireResponses("p:a")
	(<-f.ownerConns).Close()
	p.waitUntilClosed(1)
	p.openChannel(2, f.address)
	p.sendFrame(1, "stale")
	p.sendFrame(2, "b")
	p.requireResponses("p:b")
}

func TestChannelToAnAddressOutsideTheClusterIsClosed(t *testing.T) {
	f := startFixture(t)
	p := f.connectProducer("p")
	p.openChannel(1, "unknown")
	p.waitUntilClosed(1)
	require.Empty(t, f.ownerConns)
}

func TestProducerHasFewSessionsInEachOwner(t *testing.T) {
	f := startFixture(t)
	p := f.connectProducer("leaking")
	for channel := range uint64(maxSessionsPerOwner + 1) {
		p.openChannel(channel+1, f.address)
	}
	p.waitUntilClosed(maxSessionsPerOwner + 1)
	require.Len(t, p.closedChannels, 1)

	p.conn.Send(&pb.ChannelBatch{ClosedChannels: []uint64{1}})
	p.openChannel(100, f.address)
	p.sendFrame(100, "a")
	p.requireResponses("leaking:a")
}
