package presence

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const testJournal = cluster.JournalID(0xfedcba9876543210)

// testConnection is a running call of Hold.
type testConnection struct {
	server *httptest.Server
	closed chan struct{}
	result chan error
}

// startConnection returns when the writer's socket has left the descriptor table of the process.
func startConnection(ctx context.Context, t *testing.T, usesTLS bool) testConnection {
	if err := checkSupport(); err != nil {
		t.Skip(err)
	}
	mux, opened := http.NewServeMux(), make(chan cluster.JournalID, 1)
	c := testConnection{httptest.NewUnstartedServer(mux), make(chan struct{}), make(chan error, 1)}
	mux.Handle(Pattern, NewHandler(func(id cluster.JournalID) func() {
		opened <- id
		return func() { close(c.closed) }
	}))
	dialer := transport.NewDialer(nil, "")
	if usesTLS {
		c.server.StartTLS()
		dialer = transport.NewDialer(c.server.Client().Transport.(*http.Transport).TLSClientConfig, "")
	} else {
		c.server.Start()
	}
	t.Cleanup(c.server.Close)
	go func() { c.result <- Hold(ctx, dialer, c.server.Listener.Addr().String(), testJournal) }()
	if actual := <-opened; actual != testJournal {
		t.Fatalf("the handler received journal %v, expected %v", actual, testJournal)
	}
	for hasSocketTo(c.server.Listener.Addr().(*net.TCPAddr).Port) {
		time.Sleep(time.Millisecond)
	}
	select {
	case <-c.closed:
		t.Fatal("the connection closed when its socket moved to the thread")
	case <-time.After(50 * time.Millisecond):
	}
	return c
}

func hasSocketTo(port int) bool {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		peer, _ := unix.Getpeername(descriptor)
		if address, ok := peer.(*unix.SockaddrInet4); ok && address.Port == port {
			return true
		}
	}
	return false
}

func TestConnectionClosesWhenTheContextEnds(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		c := startConnection(ctx, t, usesTLS)
		cancel()
		<-c.closed
		if actual := <-c.result; !errors.Is(actual, context.Canceled) {
			t.Errorf("Hold(usesTLS=%t) returned %v, expected %v", usesTLS, actual, context.Canceled)
		}
	}
}

func TestHoldReturnsWhenTheReplicaClosesTheConnection(t *testing.T) {
	c := startConnection(t.Context(), t, false)
	c.server.CloseClientConnections()
	if actual := <-c.result; actual != nil {
		t.Errorf("Hold returned %v, expected nil", actual)
	}
}

func TestThreadKeepsNoOtherDescriptorOpen(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	startConnection(t.Context(), t, false)
	_ = writer.Close()
	_ = reader.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, actual := reader.Read(make([]byte, 1)); !errors.Is(actual, io.EOF) {
		t.Errorf("the read of a closed pipe returned %v, expected %v", actual, io.EOF)
	}
}
