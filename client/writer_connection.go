package client

import (
	"context"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/clientcore/writequeue"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// The polls of a full socket slow down, because all connections of a process can be full at once.
	minBacklogPollDelay = time.Millisecond
	maxBacklogPollDelay = 64 * time.Millisecond
	// A send takes up to 30 µs, so one goroutine cannot reach 256 nodes 120 times a second.
	maxSerialSends = 64
)

// writeConnection does the I/O of one session of a Writer's queue.
type writeConnection struct {
	writer     *Writer
	session    *writequeue.Session
	cancel     context.CancelFunc
	hasRequest task.Signal
	conn       *transport.Conn // It is set before the first response, and so before the first request.

	// sendMutex guards request, and keeps requests in order. It precedes the Writer's mutex.
	sendMutex sync.Mutex
	request   writequeue.Request
}

func (w *Writer) startConnection(session *writequeue.Session) *writeConnection {
	ctx, cancel := context.WithCancel(w.ctx)
	c := &writeConnection{writer: w, session: session, cancel: cancel, hasRequest: task.NewSignal()}
	go func() {
		err := c.runSession(ctx)
		if ctx.Err() == nil {
			w.applyEvent(func() { w.queue.HandleDisconnect(time.Now(), session, series.AsError(err)) })
		}
	}()
	return c
}

// runSession connects, and processes responses until the connection fails or ctx ends.
func (c *writeConnection) runSession(ctx context.Context) (err error) {
	if !task.System.Sleep(ctx, time.Until(c.session.StartAt)) {
		return ctx.Err()
	}
	dialer := c.writer.client.dialer.ForwardThrough(c.session.Forwarder)
	c.conn, err = dialer.DialFramed(ctx, c.session.Address, transport.WritePath)
	if err != nil {
		return err
	}
	c.conn.Send(c.session.Hello)
	go c.sendRequests(ctx)
	err = transport.ReceiveEach(c.conn, c.handleResponse)
	return series.Errorf(series.CodeUnavailable, "connection to %s: %w", c.session.Address, err)
}

func (c *writeConnection) handleResponse(response *pb.WriteResponse, mayBlock bool) error {
	w := c.writer
	// The event loop also serves other Writers, and a refusal or a route change can move many mutations.
	if mayBlock {
		w.mutex.Lock()
	} else if response.Refusal != nil || !w.mutex.TryLock() {
		return transport.ErrWouldBlock
	}
	defer w.mutex.Unlock()
	w.queue.HandleResponse(time.Now(), c.session, response)
	w.executeActions(false)
	return nil
}

func (c *writeConnection) sendRequests(ctx context.Context) {
	for task.System.Wait(ctx, c.hasRequest) {
		// What is encoded ahead of the socket is wasted if the node refuses.
		pollDelay := minBacklogPollDelay
		for c.conn.BacklogBytes() > writequeue.TargetRequestBytes {
			if !task.System.Sleep(ctx, pollDelay) {
				return
			}
			pollDelay = min(pollDelay*5/4, maxBacklogPollDelay)
		}
		c.sendMutex.Lock()
		c.sendRequest()
		c.sendMutex.Unlock()
	}
}

// sendInline sends one request on each of connections, with a goroutine for each further
// maxSerialSends. It does not wait for a connection that is encoding another request.
func sendInline(connections []*writeConnection) {
	if len(connections) > maxSerialSends {
		go sendInline(connections[maxSerialSends:])
		connections = connections[:maxSerialSends]
	}
	for _, c := range connections {
		if !c.sendMutex.TryLock() {
			c.hasRequest.Notify()
			continue
		}
		c.sendRequest()
		c.sendMutex.Unlock()
	}
}

// sendRequest sends the next request, if there is one. It requires sendMutex.
func (c *writeConnection) sendRequest() {
	var hasRequest bool
	c.writer.applyEvent(func() { hasRequest = c.writer.queue.TakeRequest(c.session, &c.request) })
	if hasRequest {
		c.conn.Send(c.request.BuildMessage())
		c.request.Reset()
	}
}
