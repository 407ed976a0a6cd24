package transport

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
)

// dialEcho connects to a server that returns each message once mayStart is closed.
func dialEcho(t testing.TB, usesTLS bool, mayStart <-chan struct{}) *Conn {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var credentials security.LocalCredentials
	if usesTLS {
		if credentials, err = security.OpenLocalCredentials(t.TempDir()); err != nil {
			t.Fatal(err)
		}
		listener = newTLSListener(listener, credentials.Identity.NewServerConfig())
	}
	go func() {
		_ = Serve(t.Context(), listener, FramedHandler(func(_ context.Context, conn *Conn) {
			<-mayStart
			for message := new(pb.Error); conn.Receive(message) == nil; message = new(pb.Error) {
				conn.Send(message)
			}
		}))
	}()
	conn, err := NewDialer(credentials.Identity.NewMutualConfig(), "").DialFramed(t.Context(), listener.Addr().String(), WritePath)
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

func TestTLSStreamQueuesForAStalledPeerAndKeepsTheOrder(t *testing.T) {
	const messageCount = 2000 // About 47 MB, more than the socket's buffers.
	createText := func(index int) string {
		size := []int{1, 100, 20_000, maxInlineWriteBytes + 1}[index%4]
		if index < messageCount/2 { // Without large frames, the socket fills during an inline write.
			size = 25_000
		}
		return strings.Repeat(string(rune('a'+index%23)), size)
	}
	mayStart := make(chan struct{})
	conn := dialEcho(t, true, mayStart)
	for index := range messageCount {
		conn.Send(&pb.Error{Message: createText(index)})
	}
	if actual := conn.BacklogBytes(); actual < 10<<20 {
		t.Errorf("BacklogBytes is %d, expected at least 10 MiB", actual)
	}
	close(mayStart)
	for index := range messageCount {
		var actual pb.Error
		if err := conn.Receive(&actual); err != nil || actual.Message != createText(index) {
			t.Fatalf("message %d has %d bytes and error %v, expected the one that was sent", index, len(actual.Message), err)
		}
	}
}

func BenchmarkFramedRoundTrip(b *testing.B) {
	started := make(chan struct{})
	close(started)
	for _, protocol := range []string{"tcp", "tls"} {
		b.Run(protocol, func(b *testing.B) {
			conn, message := dialEcho(b, protocol == "tls", started), &pb.Error{Message: strings.Repeat("a", 400)}
			for b.Loop() {
				conn.Send(message)
				if err := conn.Receive(new(pb.Error)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

type recordListener struct{ net.Listener }

func (l recordListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &recordConn{Conn: conn}, nil
}

// newTLSListener is NewGuardedListener without the limits on anonymous connections.
func newTLSListener(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(recordListener{listener}, limitHandshakes(config))
}
