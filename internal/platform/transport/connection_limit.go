package transport

import (
	"container/list"
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync"
)

// maxHTTPConnections bounds the goroutines and buffers of a server, apart from those of its framed streams.
const maxHTTPConnections = 16384

// gatewayHeader marks the streams of a node's HTTP API. It needs no authentication, because their share is bounded too.
const gatewayHeader = "Phasordb-Gateway"

type gatewayKey struct{}

// WithGateway returns the context with which the client of a node's HTTP API connects.
func WithGateway(ctx context.Context) context.Context {
	return context.WithValue(ctx, gatewayKey{}, true)
}

// DetectGateway makes d send gatewayHeader if ctx derives from WithGateway. Call it before the first request.
func (d *Dialer) DetectGateway(ctx context.Context) { d.isGateway = ctx.Value(gatewayKey{}) != nil }

// connectionLimiter closes a connection whenever a server has accepted one too many.
// It never refuses the new one, which may be that of a writer.
type connectionLimiter struct {
	descriptorLimit int

	mutex sync.Mutex
	// streamCount is the number of descriptors that the framed streams and the tunnels of clients hold.
	streamCount int
	connections map[net.Conn]trackedConnection
	// Each list has the connections of one http.ConnState, in the order in which they entered it.
	opening, active, idle list.List
}

type trackedConnection struct {
	state   *list.List
	element *list.Element
}

type limiterKey struct{}

func newConnectionLimiter(descriptorLimit uint64) *connectionLimiter {
	return &connectionLimiter{descriptorLimit: int(min(descriptorLimit, math.MaxInt32)), connections: map[net.Conn]trackedConnection{}}
}

// getMaxCount leaves an eighth of the descriptors to files and to the connections between servers. It requires the mutex.
func (l *connectionLimiter) getMaxCount() int {
	return min(l.descriptorLimit/2, maxHTTPConnections, l.descriptorLimit-l.descriptorLimit/8-l.streamCount)
}

// addStream gives the streams of clients up to three quarters of the descriptors, and closes the HTTP connections that they displace.
// Gateways get a further sixteenth, so that other producers cannot block all HTTP writes.
func (l *connectionLimiter) addStream(descriptorCount int, isGateway bool) (isAdded bool) {
	maxStreamCount := l.descriptorLimit - l.descriptorLimit/4
	if isGateway {
		maxStreamCount += l.descriptorLimit / 16
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.streamCount+descriptorCount > maxStreamCount {
		return false
	}
	l.streamCount += descriptorCount
	for len(l.connections) > l.getMaxCount() {
		l.removeConnection(l.closeLeastValuable())
	}
	return true
}

func (l *connectionLimiter) removeStream(descriptorCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.streamCount -= descriptorCount
}

// LimitClientStreams refuses a stream of handler if Serve has no descriptor for it.
// A server without any could neither flush nor answer the coordinators.
func LimitClientStreams(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		runWithDescriptors(writer, request, 1, func() { handler.ServeHTTP(writer, request) })
	})
}

// runWithDescriptors calls serve while descriptorCount descriptors are reserved for it, or refuses request.
func runWithDescriptors(writer http.ResponseWriter, request *http.Request, descriptorCount int, serve func()) {
	if limiter, isLimited := request.Context().Value(limiterKey{}).(*connectionLimiter); isLimited {
		if !limiter.addStream(descriptorCount, request.Header.Get(gatewayHeader) != "") {
			writer.Header().Set("Connection", "close")
			message := fmt.Sprintf("the streams of clients use three quarters of the node's limit of %d file descriptors", limiter.descriptorLimit)
			http.Error(writer, message, http.StatusServiceUnavailable)
			return
		}
		defer limiter.removeStream(descriptorCount)
	}
	serve()
}

// recordState is an http.Server.ConnState.
func (l *connectionLimiter) recordState(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasTracked := l.removeConnection(conn)
	switch {
	case state == http.StateNew:
		if len(l.connections) >= l.getMaxCount() {
			l.removeConnection(l.evictConnection(conn))
		}
		l.addConnection(conn, &l.opening)
	case state == http.StateActive && wasTracked:
		l.addConnection(conn, &l.active)
	case state == http.StateIdle && wasTracked:
		l.addConnection(conn, &l.idle)
	}
}

// evictConnection closes a connection other than accepted, and returns it. It prefers one without
// credentials, but a few of those, which may be in their handshakes, are worth more than an idle one.
func (l *connectionLimiter) evictConnection(accepted net.Conn) net.Conn {
	if peer := findPeer(accepted); peer != nil {
		retainedCount := 1
		if l.idle.Len() > 0 {
			retainedCount += l.getMaxCount() / 8
		}
		if evicted := peer.pool.closeOldest(retainedCount); evicted != nil {
			return evicted
		}
	}
	return l.closeLeastValuable()
}

func (l *connectionLimiter) closeLeastValuable() net.Conn {
	evicted := l.selectEviction().Value.(net.Conn)
	_ = closeWithoutBlocking(evicted)
	return evicted
}

// selectEviction spares old requests, which are the watches and the presence connections.
func (l *connectionLimiter) selectEviction() *list.Element {
	switch {
	case l.idle.Len() > 0:
		return l.idle.Front()
	case l.opening.Len() > l.active.Len():
		return l.opening.Front()
	default:
		return l.active.Back()
	}
}

func (l *connectionLimiter) addConnection(conn net.Conn, state *list.List) {
	l.connections[conn] = trackedConnection{state, state.PushBack(conn)}
}

func (l *connectionLimiter) removeConnection(conn net.Conn) (wasTracked bool) {
	tracked, wasTracked := l.connections[conn]
	if wasTracked {
		tracked.state.Remove(tracked.element)
		delete(l.connections, conn)
	}
	return wasTracked
}
