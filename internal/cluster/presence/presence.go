// Package presence tells a replica at once that the process of a writer has ended.
//
// The kernel closes the sockets of a killed process only after it has unmapped
// its memory, which takes about 50 ms for each GiB. A presence connection carries
// no data, and closes before that. It affects only the start of a takeover.
package presence

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	pathPrefix = "/v1/presence/"
	// Pattern is the http.ServeMux pattern of the handler.
	Pattern        = "GET " + pathPrefix + "{journal}"
	connectTimeout = 2 * time.Second
)

// NewHandler returns the replica's handler. It calls onOpen for each
// connection, and the result of that call when the connection has closed.
func NewHandler(onOpen func(cluster.JournalID) (onClose func())) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		id, err := strconv.ParseUint(request.PathValue("journal"), 16, 64)
		if err != nil {
			http.Error(writer, "parse the journal ID: "+err.Error(), http.StatusBadRequest)
			return
		}
		defer onOpen(cluster.JournalID(id))()
		if http.NewResponseController(writer).Flush() == nil {
			<-request.Context().Done()
		}
	})
}

// Hold keeps a presence connection to the replica at address, until the replica
// closes it or ctx ends. If the system cannot close a socket early, it opens no
// connection, and the error matches errors.ErrUnsupported.
func Hold(ctx context.Context, dialer *transport.Dialer, address string, id cluster.JournalID) error {
	if err := checkSupport(); err != nil {
		return fmt.Errorf("hold a presence connection: %w: %w", errors.ErrUnsupported, err)
	}
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(connectContext, "tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, dialer.URL(address)+pathPrefix+id.String(), nil)
	if err != nil {
		return err
	}
	// The response has no timeout: a slow replica would take the abandoned connection for an exit.
	singleConnection := &http.Transport{TLSClientConfig: dialer.TLSConfig(), TLSHandshakeTimeout: connectTimeout,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return socket, nil }}
	response, err := singleConnection.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("open a presence connection to %s: status %s", address, response.Status)
	}
	return holdSocket(ctx, socket.(*net.TCPConn))
}
