package transport

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// maxHTTPConnections bounds the goroutines and buffers of a server, apart from those of its framed streams.
const maxHTTPConnections = 16384

// connectionLimiter closes a connection whenever a server has accepted one too many.
// It never refuses the new one, which may be that of a writer.
type connectionLimiter struct {
	maxCount int

	mutex       sync.Mutex
	connections map[net.Conn]trackedConnection
	// Each list has the connections of one http.ConnState, in the order in which they entered it.
	opening, active, idle list.List
}

type trackedConnection struct {
	state   *list.List
	element *list.Element
}

// getConnectionLimit leaves half of the descriptors to framed streams, files and outgoing connections.
func getConnectionLimit() int { return int(min(getDescriptorLimit()/2, maxHTTPConnections)) }

func newConnectionLimiter(maxCount int) *connectionLimiter {
	return &connectionLimiter{maxCount: maxCount, connections: map[net.Conn]trackedConnection{}}
}

// recordState is an http.Server.ConnState.
func (l *connectionLimiter) recordState(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasTracked := l.removeConnection(conn)
	switch {
	case state == http.StateNew:
		if len(l.connections) >= l.maxCount {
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
			retainedCount += l.maxCount / 8
		}
		if evicted := peer.pool.closeOldest(retainedCount); evicted != nil {
			return evicted
		}
	}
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
