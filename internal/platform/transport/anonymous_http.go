package transport

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	// anonymousBodyTimeout is the time for which a server discards the body of a request without credentials.
	anonymousBodyTimeout = 2 * time.Second
	// requestOverheadBytes and fieldOverheadBytes estimate the memory of a request, apart from its text.
	requestOverheadBytes = 16 << 10
	fieldOverheadBytes   = 96
	// maxServerFrameBytes limits the buffer that the header of an HTTP/2 frame makes a server allocate.
	maxServerFrameBytes = 32 << 10
)

type guardedListener struct {
	net.Listener
	config *tls.Config
	pool   *anonymousPool
}

// NewGuardedListener is tls.NewListener with the fast path for framed streams. Until its handler calls
// MarkAuthenticated, a connection has little memory and time, and is the first to be closed for a new one.
func NewGuardedListener(listener net.Listener, config *tls.Config) net.Listener {
	return &guardedListener{listener, limitHandshakes(config), newAnonymousPool(maxAnonymousConnections)}
}

// NewMutualListener is NewGuardedListener for clients that need a certificate. It has the limit of NewHandshakeTracker.
func NewMutualListener(listener net.Listener, config *tls.Config) net.Listener {
	config = config.Clone()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	return &guardedListener{listener, config, newAnonymousPool(getHandshakeLimit())}
}

func (l *guardedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	records := &recordConn{Conn: socket}
	conn := tls.Server(records, l.config)
	records.peer = l.pool.newPeer(conn)
	records.peer.joinPool()
	return conn, nil
}

// findPeer returns nil unless conn is from a guardedListener.
func findPeer(conn net.Conn) *anonymousPeer {
	if secured, ok := conn.(*tls.Conn); ok {
		if records, ok := secured.NetConn().(*recordConn); ok {
			return records.peer
		}
	}
	return nil
}

type peerKey struct{}

func getPeer(request *http.Request) *anonymousPeer {
	peer, _ := request.Context().Value(peerKey{}).(*anonymousPeer)
	return peer
}

// MarkAuthenticated ends the limits of NewGuardedListener for the connection of request.
func MarkAuthenticated(request *http.Request) { getPeer(request).leavePool() }

// LimitAnonymousRequest bounds the time and the memory of a request without credentials. It must precede the response.
func LimitAnonymousRequest(writer http.ResponseWriter, request *http.Request) {
	hasBody := request.ContentLength != 0
	if hasBody {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(anonymousBodyTimeout)) // It fails only without a connection.
	}
	peer := getPeer(request)
	if !peer.isAnonymous() {
		return
	}
	peer.chargeRequest(measureRequest(request)).closeIfAnonymous()
	isLarge := hasBody || peer.readBytes.Load() >= anonymousReadBytes
	if isLarge {
		peer.shortenTimeout(anonymousBodyTimeout)
	}
	// A health checker thus replaces its connection before anonymousTimeout can interrupt a request.
	if isLarge || time.Since(peer.acceptedAt) > anonymousTimeout/3 {
		writer.Header().Set("Connection", "close")
	}
}

func measureRequest(request *http.Request) int {
	sizeBytes := requestOverheadBytes + len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			sizeBytes += fieldOverheadBytes + len(name) + len(value)
		}
	}
	return sizeBytes
}
