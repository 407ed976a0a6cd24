// Package proxy injects faults between a test's clients and its servers. It is
// apart from clustertest so that the packages which that imports can use it.
package proxy

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/clustertest/testport"
)

const responseBufferBytes = 1 << 20

// TCP forwards connections from a loopback port until the test ends.
type TCP struct {
	listener net.Listener
	lifetime context.Context
	cancel   context.CancelFunc

	dropsResponses atomic.Bool
	responseDelay  atomic.Int64
	silenceCount   atomic.Int64
}

// ListenTCP returns a proxy whose connections wait for ForwardTo.
func ListenTCP(t testing.TB) *TCP {
	t.Helper()
	listener, err := net.Listen("tcp", testport.ReserveAddress(t)) // After Close, no other server may answer there.
	require.NoError(t, err)
	p := &TCP{listener: listener}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	t.Cleanup(p.Close)
	return p
}

// StartTCP returns a proxy that forwards to target.
func StartTCP(t testing.TB, target string) *TCP {
	t.Helper()
	p := ListenTCP(t)
	p.ForwardTo(target)
	return p
}

// Address returns the address at which the proxy listens.
func (p *TCP) Address() string { return p.listener.Addr().String() }

// ForwardTo starts to accept connections.
func (p *TCP) ForwardTo(target string) {
	go func() {
		for client, err := p.listener.Accept(); err == nil; client, err = p.listener.Accept() {
			go p.forwardConnection(client, target)
		}
	}()
}

// DropResponses discards all that the target sends from now on, and keeps the connections open.
func (p *TCP) DropResponses() { p.dropsResponses.Store(true) }

// SilenceOpenConnections is DropResponses for the existing connections only.
func (p *TCP) SilenceOpenConnections() { p.silenceCount.Add(1) }

// SetResponseDelay delays each read from the target.
func (p *TCP) SetResponseDelay(delay time.Duration) { p.responseDelay.Store(int64(delay)) }

// Close ends all connections, and refuses new ones.
func (p *TCP) Close() {
	_ = p.listener.Close()
	p.cancel()
}

func (p *TCP) forwardConnection(client net.Conn, target string) {
	defer client.Close()
	silenceCount := p.silenceCount.Load()
	stopWatching := context.AfterFunc(p.lifetime, func() { _ = client.Close() })
	defer stopWatching()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	buffer := make([]byte, responseBufferBytes)
	for count, err := server.Read(buffer); err == nil; count, err = server.Read(buffer) {
		time.Sleep(time.Duration(p.responseDelay.Load()))
		if !p.dropsResponses.Load() && p.silenceCount.Load() == silenceCount {
			_, _ = client.Write(buffer[:count])
		}
	}
}
