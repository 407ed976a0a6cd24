package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropIncomingPackets ignores the closed connection of a hedged dial, which is in no pool.
func dropIncomingPackets(t *testing.T, conn net.Conn) {
	err := findRawConn(conn).Control(func(descriptor uintptr) {
		program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
	})
	if !errors.Is(err, net.ErrClosed) {
		require.NoError(t, err)
	}
}

// recordingListener sends each connection to accepted.
type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l recordingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

func TestDroppedIdleConnectionsCostOneFailedCall(t *testing.T) {
	const connectionCount = 3
	for name, usesTLS := range map[string]bool{"Plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			listener := recordingListener{server.Listener, make(chan net.Conn, 100)}
			server.Listener = listener
			dialer := NewDialer(nil, "")
			if usesTLS {
				server.StartTLS()
				config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
				config.ServerName = "127.0.0.1"
				dialer = NewDialer(config, "")
			} else {
				server.Start()
			}
			defer server.Close()
			defer dialer.Close()
			sendPost := func(ctx context.Context, timeout time.Duration) error {
				ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
				defer cancel()
				request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)
				if err != nil {
					return err
				}
				response, err := failFastClient{dialer, timeout}.Do(request)
				if err != nil {
					return err
				}
				return response.Body.Close()
			}
			OpenConnections(t.Context(), connectionCount, func(ctx context.Context) { assert.NoError(t, sendPost(ctx, time.Minute)) })
			for len(listener.accepted) > 0 {
				dropIncomingPackets(t, <-listener.accepted)
			}

			require.ErrorIs(t, sendPost(t.Context(), 50*time.Millisecond), syscall.ETIMEDOUT)
			var conn net.Conn
			trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = unwrapTLS(info.Conn) }}
			require.NoError(t, sendPost(httptrace.WithClientTrace(t.Context(), trace), time.Minute))
			require.NoError(t, findRawConn(conn).Control(func(descriptor uintptr) {
				timeoutMs, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
				require.NoError(t, err)
				require.Zero(t, timeoutMs, "the next call on the connection inherits TCP_USER_TIMEOUT")
			}))
		})
	}
}
