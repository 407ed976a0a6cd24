package transport

import (
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxAnonymousConnections = 4096
	// anonymousTimeout is the time in which a connection must present credentials.
	anonymousTimeout = 25 * time.Second
	// A connection needs one of maxLargeReaders permits to read more than anonymousReadBytes, as for a long URL.
	// That covers a handshake and a TLS record of 16 KiB, which can have both the credentials and a part of the body.
	anonymousReadBytes = 24 << 10
	maxLargeReaders    = 16
	// maxAnonymousReadBytes exceeds the largest header and the initial window of HTTP/2.
	maxAnonymousReadBytes = 3 << 20
	// maxAnonymousRequestBytes bounds the memory of the decoded requests of all anonymous connections.
	maxAnonymousRequestBytes = 64 << 20
)

// anonymousPool bounds the number, the age and the memory of the connections
// of one listener that have not presented valid credentials.
type anonymousPool struct {
	maxCount     int
	largeReaders chan struct{}

	mutex        sync.Mutex
	peers        list.List // Its values are *anonymousPeer, oldest first.
	requestBytes int
}

// anonymousPeer is a connection that is in its pool until it is authenticated or closed.
type anonymousPeer struct {
	pool       *anonymousPool
	conn       net.Conn
	acceptedAt time.Time
	readBytes  atomic.Int64
	hasPermit  atomic.Bool
	// membership ends when the peer leaves the pool.
	membership    context.Context
	endMembership context.CancelFunc

	// The mutex of the pool guards the remaining fields.
	element      *list.Element
	expiry       *time.Timer
	requestBytes int
}

func newAnonymousPool(maxCount int) *anonymousPool {
	return &anonymousPool{maxCount: maxCount, largeReaders: make(chan struct{}, maxLargeReaders)}
}

func (p *anonymousPool) newPeer(conn net.Conn) *anonymousPeer {
	peer := &anonymousPeer{pool: p, conn: conn, acceptedAt: time.Now()}
	peer.membership, peer.endMembership = context.WithCancel(context.Background())
	return peer
}

// closeOldest returns the connection that it has closed, or nil if the pool has at most maxCount.
func (p *anonymousPool) closeOldest(maxCount int) net.Conn {
	for {
		p.mutex.Lock()
		count, oldest := p.peers.Len(), p.peers.Front()
		p.mutex.Unlock()
		if count <= maxCount {
			return nil
		}
		if peer := oldest.Value.(*anonymousPeer); peer.closeIfAnonymous() {
			return peer.conn
		}
	}
}

func (a *anonymousPeer) joinPool() {
	a.pool.mutex.Lock()
	a.element = a.pool.peers.PushBack(a)
	a.expiry = time.AfterFunc(anonymousTimeout, func() { a.closeIfAnonymous() })
	a.pool.mutex.Unlock()
	a.pool.closeOldest(a.pool.maxCount)
}

// isAnonymous and leavePool accept a nil receiver.
func (a *anonymousPeer) isAnonymous() bool { return a != nil && a.membership.Err() == nil }

func (a *anonymousPeer) leavePool() (wasAnonymous bool) {
	if !a.isAnonymous() {
		return false
	}
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	if !a.isAnonymous() {
		return false
	}
	a.endMembership()
	a.expiry.Stop()
	a.pool.peers.Remove(a.element)
	a.pool.requestBytes -= a.requestBytes
	a.releasePermit()
	return true
}

func (a *anonymousPeer) closeIfAnonymous() (wasAnonymous bool) {
	if wasAnonymous = a.leavePool(); wasAnonymous {
		_ = closeWithoutBlocking(a.conn)
	}
	return wasAnonymous
}

func (a *anonymousPeer) releasePermit() {
	if a.hasPermit.Swap(false) {
		<-a.pool.largeReaders
	}
}

// waitUntilReadable blocks while the connection may read no more without credentials.
func (a *anonymousPeer) waitUntilReadable() {
	switch readBytes := a.readBytes.Load(); {
	case readBytes >= maxAnonymousReadBytes:
		<-a.membership.Done()
	case readBytes >= anonymousReadBytes && !a.hasPermit.Load():
		select {
		case <-a.membership.Done():
		case a.pool.largeReaders <- struct{}{}:
			if a.hasPermit.Store(true); !a.isAnonymous() {
				a.releasePermit()
			}
		}
	}
}

func (a *anonymousPeer) readLimited(socket net.Conn, data []byte) (int, error) {
	a.waitUntilReadable()
	maxBytes := anonymousReadBytes - int(a.readBytes.Load()%anonymousReadBytes) // No read passes a limit.
	count, err := socket.Read(data[:min(len(data), maxBytes)])
	a.readBytes.Add(int64(count))
	return count, err
}

// shortenTimeout closes the connection within timeout, unless it presents credentials.
func (a *anonymousPeer) shortenTimeout(timeout time.Duration) {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	if a.isAnonymous() {
		a.expiry.Reset(min(timeout, anonymousTimeout-time.Since(a.acceptedAt)))
	}
}

// chargeRequest counts sizeBytes until a leaves the pool, because an unread HTTP/2 response
// outlives its handler. It returns the peer with the most bytes if the pool has too many, or else nil.
func (a *anonymousPeer) chargeRequest(sizeBytes int) (largest *anonymousPeer) {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	if !a.isAnonymous() {
		return nil
	}
	a.requestBytes += sizeBytes
	if a.pool.requestBytes += sizeBytes; a.pool.requestBytes <= maxAnonymousRequestBytes {
		return nil
	}
	for element := a.pool.peers.Front(); element != nil; element = element.Next() {
		if peer := element.Value.(*anonymousPeer); largest == nil || peer.requestBytes > largest.requestBytes {
			largest = peer
		}
	}
	return largest
}

// getHandshakeLimit returns the size of the pool of a listener that serves only the servers of the cluster.
func getHandshakeLimit() int { return int(min(getDescriptorLimit(), maxAnonymousConnections) / 8) }

// NewHandshakeTracker is for a listener whose TLS handshake requires a certificate. trackHandshake closes conn
// if the call of finish is late, or if newer handshakes occupy an eighth of the process's descriptors.
func NewHandshakeTracker() (trackHandshake func(conn net.Conn) (finish func())) {
	pool := newAnonymousPool(getHandshakeLimit())
	return func(conn net.Conn) func() {
		peer := pool.newPeer(conn)
		peer.joinPool()
		return func() { peer.leavePool() }
	}
}
