package client

import (
	"context"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/series"
)

const (
	// The polls of a full socket slow down, because all connections of a process can be full at once.
	minBacklogPollDelay = time.Millisecond
	maxBacklogPollDelay = 64 * time.Millisecond
	// A send takes up to 30 µs, so one goroutine cannot reach 256 nodes 120 times a second.
	maxSerialSends = 64
)

// connectionProtocol connects the messages of one connection to the Writer's queue.
type connectionProtocol interface {
	// receiveMessages returns when conn fails.
	receiveMessages(conn *transport.Conn) error
	// sendMessage sends the next message, if there is one. Its calls are not concurrent.
	sendMessage(conn *transport.Conn)
	// reportFailure requires the Writer's mutex.
	reportFailure(failure *series.Error)
}

type dialTarget struct {
	dialer        *transport.Dialer
	address, path string
	startAt       time.Time
	firstMessages []pb.Message
}

// writeConnection does the I/O of one session or aggregator of a Writer's queue.
type writeConnection struct {
	protocol   connectionProtocol
	cancel     context.CancelFunc
	hasRequest task.Signal
	conn       *transport.Conn // It is set before the first response, and so before the first request.

	// sendMutex keeps requests in order. It precedes the Writer's mutex.
	sendMutex sync.Mutex
}

func (w *Writer) startConnection(target dialTarget, protocol connectionProtocol) *writeConnection {
	ctx, cancel := context.WithCancel(w.ctx)
	c := &writeConnection{protocol: protocol, cancel: cancel, hasRequest: task.NewSignal()}
	go func() {
		err := c.runProtocol(ctx, target)
		if ctx.Err() == nil {
			w.applyEvent(func() { protocol.reportFailure(series.AsError(err)) })
		}
	}()
	return c
}

// runProtocol connects, and processes responses until the connection fails or ctx ends.
func (c *writeConnection) runProtocol(ctx context.Context, target dialTarget) (err error) {
	if !task.System.Sleep(ctx, time.Until(target.startAt)) {
		return ctx.Err()
	}
	c.conn, err = target.dialer.DialFramed(ctx, target.address, target.path, target.firstMessages...)
	if err != nil {
		return err
	}
	c.conn.DiscardOutputOnClose() // A write that has failed must not arrive when a partition ends.
	go c.sendRequests(ctx)
	err = c.protocol.receiveMessages(c.conn)
	return series.Errorf(series.CodeUnavailable, "connection to %s: %w", target.address, err)
}

func (c *writeConnection) sendRequests(ctx context.Context) {
	for task.System.Wait(ctx, c.hasRequest) {
		// What is encoded ahead of the socket is wasted if the node refuses.
		pollDelay := minBacklogPollDelay
		for c.conn.BacklogBytes() > producer.TargetRequestBytes {
			if !task.System.Sleep(ctx, pollDelay) {
				return
			}
			pollDelay = min(pollDelay*5/4, maxBacklogPollDelay)
		}
		c.sendMutex.Lock()
		c.protocol.sendMessage(c.conn)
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
		c.protocol.sendMessage(c.conn)
		c.sendMutex.Unlock()
	}
}
