package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	minReconnectDelay = 2 * time.Millisecond
	maxReconnectDelay = 200 * time.Millisecond
	// A request is closed once it has this size.
	targetRequestBytes = 512 << 10
	// A session that follows a failure sends initialWindowBytes, and then twice what
	// is acknowledged. Otherwise each refusal of an overloaded node would make the
	// Writer send its whole queue again.
	initialWindowBytes   = 16 << 10
	unlimitedWindowBytes = 1 << 60
	backlogPollDelay     = time.Millisecond
	// A send takes up to 30 µs, so one goroutine cannot reach 256 nodes 120 times a second.
	maxSerialSends = 64
	// A node keeps at most 2^20 columns and 256 MiB of layouts for a connection.
	maxDictionaryColumns = 1 << 19
	maxDictionaryBytes   = 128 << 20
	// A layout counts as this many further columns, because many small layouts cost a node more memory than a large one.
	layoutOverheadColumns = 3
)

// link is the queue of a Writer for one node, and its connection. The Writer's
// mutex guards it.
type link struct {
	address string
	stop    context.CancelFunc // Ends the goroutine of the link.
	// sendMutex keeps requests in the order of their encoding. It precedes the Writer's mutex.
	sendMutex    sync.Mutex
	hasWork      clock.Signal
	queue        []*part
	sentCount    int   // queue[:sentCount] was sent in the current session.
	windowBytes  int64 // What the current session may still send.
	endSession   context.CancelFunc
	conn         *transport.Conn // Nil unless the current session has been greeted.
	defined      dictionary
	connectedAt  time.Time
	progressAt   time.Time
	lastFailure  *series.Error
	timeoutCount int // Sessions that timed out since the queue was last empty.
}

// dictionary is the set of layouts that a session has defined.
type dictionary struct {
	number      uint64
	layoutCount uint64
	columnCount int
	size        int
}

func (w *Writer) getLink(address string) *link {
	if address == "" {
		return w.parked
	}
	l := w.links[address]
	if l == nil {
		ctx, stop := context.WithCancel(w.ctx)
		l = &link{address: address, stop: stop, windowBytes: unlimitedWindowBytes, hasWork: clock.NewSignal()}
		w.links[address] = l
		go w.runLink(ctx, l)
	}
	return l
}

// removeObsoleteLinks stops the links to the nodes that own no range. It follows
// reroute, which has emptied their queues.
func (w *Writer) removeObsoleteLinks() {
	isOwner := map[string]bool{}
	for _, owner := range w.table.listOwners() {
		isOwner[owner.Address] = true
	}
	for address, l := range w.links {
		if !isOwner[address] {
			l.stop()
			delete(w.links, address)
		}
	}
}

func (w *Writer) listLinks() []*link { return append(slices.Collect(maps.Values(w.links)), w.parked) }

// abort ends the session of l. The outcome of the parts that it sent is unknown.
func (w *Writer) abort(l *link) {
	for _, p := range l.queue[:l.sentCount] {
		p.markMayBeStored()
	}
	l.queue = slices.DeleteFunc(l.queue, func(p *part) bool {
		if p.ack == nil {
			w.retire(p)
		}
		return p.ack == nil
	})
	l.sentCount, l.conn, l.windowBytes = 0, nil, initialWindowBytes
	if l.endSession != nil {
		l.endSession()
	}
}

func (w *Writer) takeQueue(l *link) []*part {
	w.abort(l)
	queue := l.queue
	l.queue = nil
	return queue
}

func (l *link) describeTimeout(timeout time.Duration) *series.Error {
	switch {
	case l.address == "":
		return series.Errorf(series.CodeUnavailable, "write not acknowledged within %v: no node serves the range", timeout)
	case l.lastFailure == nil:
		return series.Errorf(series.CodeUnavailable, "write not acknowledged by %s within %v", l.address, timeout)
	default:
		return l.lastFailure.WithPrefix("write not acknowledged by %s within %v", l.address, timeout)
	}
}

// runLink runs one session after another while the queue is not empty.
func (w *Writer) runLink(lifetime context.Context, l *link) {
	var delay time.Duration
	for l.hasWork.Wait(lifetime) {
		w.mutex.Lock()
		if len(l.queue) == 0 {
			w.mutex.Unlock()
			continue
		}
		ctx, cancel := context.WithCancel(lifetime)
		l.endSession, l.connectedAt = cancel, time.Now()
		w.generation++
		hello := &pb.WriteHello{Producer: w.producer, Generation: w.generation}
		w.mutex.Unlock()

		failure := series.AsError(w.runSession(ctx, l, hello))

		w.mutex.Lock()
		if ctx.Err() == nil {
			w.handleFailure(l, failure)
		}
		if l.progressAt.After(l.connectedAt) {
			delay = 0
		}
		l.hasWork.Notify()
		w.mutex.Unlock()
		clock.Sleep(lifetime, delay)
		delay = min(max(2*delay, minReconnectDelay), maxReconnectDelay)
	}
}

func (w *Writer) handleFailure(l *link, failure *series.Error) {
	w.abort(l)
	l.lastFailure = failure
	if !failure.Retryable() || (failure.Code == series.CodeJournalFull && w.options.FailWhenFull) {
		w.failQueue(l, failure)
	}
}

// runSession connects, and processes responses until the connection fails.
func (w *Writer) runSession(ctx context.Context, l *link, hello *pb.WriteHello) error {
	conn, err := w.client.dialer.DialFramed(ctx, l.address, transport.WritePath)
	if err != nil {
		return err
	}
	conn.Send(hello)
	greetingTimer := time.AfterFunc(sessionTimeout, conn.Close)
	defer greetingTimer.Stop()
	var durableCount uint64
	var failure error
	isGreeted := false
	err = transport.ReceiveEach(conn, func(response *pb.WriteResponse, mayBlock bool) error {
		// A call holds the mutex while it encodes, which can take seconds.
		if mayBlock {
			w.mutex.Lock()
		} else if response.Refusal != nil || !w.mutex.TryLock() {
			return transport.ErrWouldBlock
		}
		defer w.mutex.Unlock()
		// A refusal can pass the acknowledgement of a mutation that it counts as undecided.
		response.DurableCount = max(response.DurableCount, durableCount)
		if failure = w.handleResponse(ctx, l, response, response.DurableCount-durableCount); failure != nil {
			return failure
		}
		durableCount = response.DurableCount
		if !isGreeted {
			isGreeted = true
			greetingTimer.Stop()
			go w.sendRequests(ctx, l, conn)
		}
		return nil
	})
	if failure != nil {
		return failure
	}
	return series.Errorf(series.CodeUnavailable, "connection to %s: %w", l.address, err)
}

func (w *Writer) handleResponse(ctx context.Context, l *link, response *pb.WriteResponse, newlyDurable uint64) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if newlyDurable > uint64(l.sentCount) {
		return series.Errorf(series.CodeUnavailable, "%s acknowledged %d mutations, of %d outstanding", l.address, newlyDurable, l.sentCount)
	}
	if newlyDurable > 0 {
		if l.windowBytes <= 0 {
			l.hasWork.Notify()
		}
		for _, p := range l.queue[:newlyDurable] {
			p.markMayBeStored()
			w.retire(p)
			l.windowBytes += 2 * p.sizeBytes()
		}
		clear(l.queue[:newlyDurable])
		l.queue, l.sentCount = l.queue[newlyDurable:], l.sentCount-int(newlyDurable)
		l.progressAt, l.lastFailure = time.Now(), nil
		if len(l.queue) == 0 {
			l.timeoutCount = 0
		}
	}
	if response.Refusal == nil {
		return nil
	}
	refusal := response.Refusal.ToSeries()
	if !refusal.MayBeStored {
		l.sentCount = 0
	}
	w.handleFailure(l, refusal)
	if len(response.RefusedRanges) > 0 {
		w.park(response.RefusedRanges)
	}
	return refusal
}

func (w *Writer) sendRequests(ctx context.Context, l *link, conn *transport.Conn) {
	defer l.hasWork.Notify() // This goroutine may have consumed a notification for the next session.
	w.mutex.Lock()
	if ctx.Err() == nil {
		l.conn, l.defined = conn, dictionary{}
	}
	w.mutex.Unlock()
	for {
		for conn.BacklogBytes() > targetRequestBytes {
			// What is encoded ahead of the socket is wasted if the node refuses.
			if !clock.Sleep(ctx, backlogPollDelay) {
				return
			}
		}
		if w.trySend(ctx, l) {
			continue
		}
		if ctx.Err() != nil || !l.hasWork.Wait(ctx) {
			return
		}
	}
}

// sendOnLinks sends one request on each of links, with a goroutine for each further maxSerialSends.
func (w *Writer) sendOnLinks(links []*link) {
	if len(links) > maxSerialSends {
		go w.sendOnLinks(links[maxSerialSends:])
		links = links[:maxSerialSends]
	}
	for _, l := range links {
		w.trySend(w.ctx, l)
	}
}

// trySend sends one request, and returns false if nothing can be sent.
func (w *Writer) trySend(ctx context.Context, l *link) bool {
	l.sendMutex.Lock()
	defer l.sendMutex.Unlock()
	conn, frame := w.encodeRequest(ctx, l)
	if frame != nil {
		conn.SendFrame(frame)
	}
	return frame != nil
}

// encodeRequest returns the frame for the next unsent parts, or nil.
func (w *Writer) encodeRequest(ctx context.Context, l *link) (*transport.Conn, []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if ctx.Err() != nil || l.conn == nil || l.sentCount == len(l.queue) || l.windowBytes <= 0 {
		return nil, nil
	}
	defined := &l.defined
	var request pb.WriteRequest
	if defined.number == 0 || defined.columnCount > maxDictionaryColumns || defined.size > maxDictionaryBytes {
		w.generation++
		*defined, request.ResetLayouts = dictionary{number: w.generation}, true
	}
	for size := 0; size < targetRequestBytes && l.windowBytes > 0 && l.sentCount < len(l.queue); l.sentCount++ {
		p := l.queue[l.sentCount]
		if p.shard.dictionary != defined.number {
			defined.layoutCount++
			defined.columnCount += len(p.shard.columns) + layoutOverheadColumns
			defined.size += p.shard.size
			p.shard.dictionary, p.shard.id = defined.number, defined.layoutCount
			request.Layouts = append(request.Layouts, &pb.Layout{Id: p.shard.id, Columns: p.shard.columns})
			size += p.shard.size
		}
		p.mutation.Layout = p.shard.id
		request.Mutations = append(request.Mutations, &p.mutation)
		size += len(p.mutation.Points) + 16
		l.windowBytes -= p.sizeBytes()
	}
	return l.conn, transport.EncodeFrame(&request)
}
