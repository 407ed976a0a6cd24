package transport

import (
	"context"
	"crypto/tls"
	"net"
)

type connectionKey struct{}

// newConnectionContext is the ConnContext of Serve.
func newConnectionContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(allowInterrupts(ctx, conn), connectionKey{}, conn)
}

// IsClientDisconnected reports whether the client of a request of Serve has closed its
// connection. The context of such a request ends only some time after its body was read.
func IsClientDisconnected(ctx context.Context) bool {
	conn, _ := ctx.Value(connectionKey{}).(net.Conn)
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if records, ok := conn.(*recordConn); ok {
		conn = records.Conn
	}
	return isClosedByPeer(conn)
}
