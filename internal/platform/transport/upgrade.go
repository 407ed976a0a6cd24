package transport

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// The paths of the framed streams.
const (
	WritePath     = "/v1/stream/write"
	AppendPath    = "/v1/stream/append"
	AggregatePath = "/v1/stream/aggregate"
	ChannelsPath  = "/v1/stream/channels"
)

const (
	upgradeProtocol = "phasordb.v1"
	upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + upgradeProtocol + "\r\n\r\n"
	upgradeTimeout  = 2 * time.Second
)

// DialFramed opens the framed stream at path. The connection closes when ctx ends.
// The messages travel with the request for the upgrade, which saves a round trip.
func (d *Dialer) DialFramed(ctx context.Context, address, path string, messages ...pb.Message) (*Conn, error) {
	upgraded, buffered, err := d.dialUpgraded(ctx, address, path, messages...)
	if err != nil {
		return nil, err
	}
	conn, err := newConn(upgraded, buffered)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, conn.Close)
	return conn, nil
}

// dialUpgraded returns a connection after its upgrade, and the reader that has read the response.
func (d *Dialer) dialUpgraded(ctx context.Context, address, path string, messages ...pb.Message) (net.Conn, *bufio.Reader, error) {
	conn, err := d.connect(ctx, address)
	if err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = closeWithoutBlocking(conn) })()
	buffered, err := d.upgrade(ctx, conn, address, path, messages)
	if err != nil {
		_ = closeWithoutBlocking(conn)
		return nil, nil, fmt.Errorf("open stream %s%s: %w", address, path, err)
	}
	return conn, buffered, nil
}

func (d *Dialer) upgrade(ctx context.Context, conn net.Conn, address, path string, messages []pb.Message) (*bufio.Reader, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.URL(address)+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", upgradeProtocol)
	if d.isGateway {
		request.Header.Set(gatewayHeader, "1")
	}
	d.setHeaders(request)
	_ = conn.SetDeadline(time.Now().Add(upgradeTimeout))
	var output bytes.Buffer
	if err := request.Write(&output); err != nil {
		return nil, err
	}
	for _, message := range messages {
		output.Write(EncodeFrame(message))
	}
	if _, err := output.WriteTo(conn); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(conn)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		code := series.CodeUnavailable
		switch response.StatusCode {
		case http.StatusUnauthorized:
			code = series.CodeUnauthorized
		case http.StatusForbidden:
			code = series.CodeForbidden
		}
		body, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		return nil, series.Errorf(code, "%s: %s", response.Status, body)
	}
	_ = conn.SetDeadline(time.Time{})
	return reader, nil
}

// FramedHandler returns the handler of a framed stream. The connection closes
// when serve returns or the server stops.
func FramedHandler(serve func(context.Context, *Conn)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket, buffered, isAccepted := acceptUpgrade(writer, request)
		if !isAccepted {
			return
		}
		conn, err := newConn(socket, buffered)
		if err != nil {
			slog.Warn("cannot accept a framed stream", "error", err)
			return
		}
		defer conn.Close()
		defer context.AfterFunc(request.Context(), conn.Close)()
		conn.SendFrame([]byte(upgradeResponse))
		serve(request.Context(), conn)
	})
}

// acceptUpgrade takes over the connection of request, or refuses it. The caller sends upgradeResponse.
func acceptUpgrade(writer http.ResponseWriter, request *http.Request) (_ net.Conn, _ *bufio.Reader, isAccepted bool) {
	if request.Header.Get("Upgrade") != upgradeProtocol {
		http.Error(writer, "expected the header Upgrade: "+upgradeProtocol, http.StatusUpgradeRequired)
		return nil, nil, false
	}
	socket, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, "a framed stream requires HTTP/1.1: "+err.Error(), http.StatusBadRequest)
		return nil, nil, false
	}
	return socket, buffered.Reader, true
}
