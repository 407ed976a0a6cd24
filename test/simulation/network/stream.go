package network

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const upgradeTimeout = 2 * time.Second

var (
	errNoInput        = errors.New("no frame has arrived")
	lengthPrefixBytes = len(transport.EncodeFrame(&pb.AppendRequest{}))
)

// Stream implements transport.Stream.
type Stream struct {
	// OnSend, unless nil, observes each serialized message that the process sends. It must not modify it.
	OnSend func([]byte)

	socket    *socket
	isServing bool
}

// DialStream opens a framed stream, which the server at address passes to serve. It closes when ctx ends.
func DialStream[Server any](ctx context.Context, from *Endpoint, address string,
	serve func(Server, transport.Stream),
) (*Stream, error) {
	client := from.connect(address, 0, func(_ context.Context, listener any, accepted *socket) {
		server, isServed := listener.(Server)
		if !isServed {
			accepted.sendFailure(errNotServed)
			return
		}
		accepted.send(message{})
		serve(server, &Stream{socket: accepted})
	})
	upgradeContext, cancel := from.Process.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	if _, err := client.receive(upgradeContext); err != nil {
		client.close()
		return nil, err
	}
	from.Process.AfterDone(ctx, client.close)
	return &Stream{socket: client}, nil
}

// Send implements transport.Stream.
func (s *Stream) Send(sent pb.Message) { s.sendMessage(s.socket.host.network.encodeMessage(sent)) }

// SendFrame implements transport.Stream.
func (s *Stream) SendFrame(frame []byte) {
	s.sendMessage(s.socket.host.network.wrapData(bytes.Clone(frame[lengthPrefixBytes:])))
}

func (s *Stream) sendMessage(sent message) {
	if s.OnSend != nil && !s.socket.endpoint.Process.IsDead() {
		s.OnSend(sent.data)
	}
	s.socket.send(sent)
}

// BacklogBytes implements transport.Stream.
func (s *Stream) BacklogBytes() (total int) {
	now := s.socket.host.network.loop.Now()
	for _, sent := range s.socket.inFlight {
		if sent.departsAt > now {
			total += sent.sizeBytes
		}
	}
	return total
}

// Receive implements transport.Stream.
func (s *Stream) Receive(received pb.Message) error {
	frame, err := s.ReadFrame()
	if err != nil {
		return err
	}
	return pb.UnmarshalAliasing(frame, received)
}

// ReadFrame implements transport.Stream. Within Serve, it does not wait.
func (s *Stream) ReadFrame() ([]byte, error) {
	if s.isServing && !s.socket.isReadable() {
		return nil, errNoInput
	}
	received, err := s.socket.receive(context.Background())
	return received.data, err
}

// HasBufferedFrame serves transport.HasBufferedFrame.
func (s *Stream) HasBufferedFrame() bool { return len(s.socket.received) > 0 }

// Serve implements transport.Stream. Like the event loop of a real process, it first forbids receive to block.
func (s *Stream) Serve(receive func(mayBlock bool) error) error {
	s.isServing = true
	defer func() { s.isServing = false }()
	for {
		s.socket.waitUntilReadable(context.Background())
		err := receive(false)
		if errors.Is(err, transport.ErrWouldBlock) {
			err = receive(true)
		}
		if !errors.Is(err, errNoInput) {
			return err
		}
	}
}

// DiscardInput implements transport.Stream.
func (s *Stream) DiscardInput(timeout time.Duration) {
	defer s.socket.endpoint.Process.AfterFunc(timeout, s.Close).Stop()
	for {
		if _, err := s.socket.receive(context.Background()); err != nil {
			return
		}
	}
}

// Close implements transport.Stream.
func (s *Stream) Close() { s.socket.close() }
