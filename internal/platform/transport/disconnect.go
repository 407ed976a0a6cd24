package transport

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

type connectionKey struct{}

// newConnectionContext is the ConnContext of Serve.
func newConnectionContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(allowInterrupts(ctx, conn), connectionKey{}, conn)
}

// IsClientDisconnected reports whether the client of a request of Serve has closed its
// connection. The context of such a request ends only some time after its body was read.
func IsClientDisconnected(ctx context.Context) bool { return isClosedByPeer(getClientConnection(ctx)) }

// GetClientRoundTrip returns the shortest round trip that TCP has measured to the client of a request of Serve, or zero.
func GetClientRoundTrip(ctx context.Context) time.Duration {
	return getMinRoundTrip(getClientConnection(ctx))
}

// getClientConnection returns the connection below TLS, or nil.
func getClientConnection(ctx context.Context) net.Conn {
	conn, _ := ctx.Value(connectionKey{}).(net.Conn)
	return unwrapTLS(conn)
}

// unwrapTLS returns the connection below TLS, or conn if it has no TLS.
func unwrapTLS(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if records, ok := conn.(*recordConn); ok {
		conn = records.Conn
	}
	return conn
}
