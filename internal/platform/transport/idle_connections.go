package transport

import (
	"context"
	"net/http/httptrace"
	"sync"
)

// RenewalInterval is below the time after which a Dialer closes an idle connection.
const RenewalInterval = idleTimeout / 3

// OpenConnections leaves connectionCount idle connections to a server in the pool of a Dialer, so that as many concurrent
// RPCs need no handshake. call makes one short RPC to that server. Each waits until all others have a connection or have failed.
func OpenConnections(ctx context.Context, connectionCount int, call func(context.Context)) {
	var connecting, calls sync.WaitGroup
	connecting.Add(connectionCount)
	for range connectionCount {
		calls.Go(func() {
			endConnecting := sync.OnceFunc(connecting.Done)
			defer endConnecting()
			call(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
				endConnecting()
				connecting.Wait()
			}}))
		})
	}
	calls.Wait()
}
