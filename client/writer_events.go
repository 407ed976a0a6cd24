package client

import (
	"context"
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

// The caller of a write sends a small request, or to a node with this few unacknowledged
// mutations, itself. That is cheaper than waking a goroutine. Behind a longer queue, the
// goroutine combines mutations into fewer requests.
const maxInlineQueueLength = 3

// submitWrite waits for buffer space, and queues the encoded write of ack.
func (w *Writer) submitWrite(ctx context.Context, ack *Ack) (*Ack, error) {
	return w.applyCall(ctx, func(now time.Time) *Ack {
		w.submitGatheredFrames(now)
		w.queue.Submit(now, &ack.write)
		return ack
	})
}

// applyCall waits for buffer space, calls submit with the mutex held, and sends the resulting small requests.
func (w *Writer) applyCall(ctx context.Context, submit func(now time.Time) *Ack) (*Ack, error) {
	w.mutex.Lock()
	if err := w.waitForBufferSpace(ctx); err != nil {
		w.mutex.Unlock()
		return nil, err
	}
	ack := submit(time.Now())
	idleConnections := w.executeActions(true)
	if w.combineCount > 0 {
		w.deferredSends, idleConnections = append(w.deferredSends, idleConnections...), nil
	}
	w.mutex.Unlock()
	sendInline(idleConnections)
	return ack, nil
}

// waitForBufferSpace requires the mutex, and releases it while it waits.
func (w *Writer) waitForBufferSpace(ctx context.Context) error {
	for w.isBufferFull() && ctx.Err() == nil {
		for _, connection := range w.deferredSends { // Only their responses may free the space.
			connection.hasRequest.Notify()
		}
		w.deferredSends = nil
		hasSpace := w.hasBufferSpace.Next()
		w.mutex.Unlock()
		select {
		case <-hasSpace:
		case <-ctx.Done():
		}
		w.mutex.Lock()
	}
	if w.ctx.Err() != nil {
		return newClosedError()
	}
	err := ctx.Err()
	if err == nil {
		return nil
	}
	code := series.CodeUnavailable
	if w.isBufferFull() && errors.Is(err, context.DeadlineExceeded) {
		code = series.CodeOverloaded
	}
	return series.Errorf(code, "write not queued, with %d of %d bytes buffered: %w",
		w.queue.GetBufferedBytes(), w.maxBufferedBytes, err)
}

// isBufferFull requires the mutex.
func (w *Writer) isBufferFull() bool { return w.queue.GetBufferedBytes() >= w.maxBufferedBytes }

// applyEvent calls event with the mutex held, and executes the resulting actions.
func (w *Writer) applyEvent(event func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	event()
	w.executeActions(false)
}

// applyResponse is applyEvent for a receiver. The event loop also serves other Writers, so it does not wait for the mutex.
func (w *Writer) applyResponse(mayBlock bool, event func()) error {
	if mayBlock {
		w.mutex.Lock()
	} else if !w.mutex.TryLock() {
		return transport.ErrWouldBlock
	}
	defer w.mutex.Unlock()
	event()
	w.executeActions(false)
	return nil
}

// executeActions requires the mutex, and does no I/O. If canSendInline is set, the
// caller must pass the result to sendInline after it has released the mutex.
func (w *Writer) executeActions(canSendInline bool) (idleConnections []*writeConnection) {
	scheduleSend := func(connection *writeConnection, isQuick bool) {
		if canSendInline && isQuick {
			idleConnections = append(idleConnections, connection)
		} else {
			connection.hasRequest.Notify()
		}
	}
	actions := w.queue.TakeActions()
	for _, action := range actions {
		switch action.Kind {
		case producer.OpenSession:
			w.connections[action.Session] = w.connectSession(action.Session)
		case producer.SendRequest:
			isQuick := action.Session.HasSmallRequest() || action.Session.CountQueuedParts() <= maxInlineQueueLength
			scheduleSend(w.connections[action.Session], isQuick)
		case producer.CloseSession:
			w.connections[action.Session].cancel()
			delete(w.connections, action.Session)
		case producer.OpenAggregator:
			w.aggregators[action.Aggregator] = w.connectAggregator(action.Aggregator)
		case producer.SendBatch:
			scheduleSend(w.aggregators[action.Aggregator], true)
		case producer.CloseAggregator:
			w.aggregators[action.Aggregator].cancel()
			delete(w.aggregators, action.Aggregator)
		case producer.CompleteWrite:
			w.completeWrite(action.Write.Token.(*Ack))
		case producer.RefreshRoutes:
			w.client.routes.suspect()
		case producer.StartProbe:
			go w.runProbe(action.Probe)
		}
	}
	clear(actions) // They would keep completed writes in memory.
	if routing := w.queue.GetRouting(); routing != w.routing.Load() {
		w.routing.Store(routing)
	}
	if hasRounds := w.queue.HasRounds(); hasRounds != w.hasRounds.Load() {
		w.hasRounds.Store(hasRounds)
	}
	if !w.isBufferFull() {
		w.hasBufferSpace.Notify()
	}
	return idleConnections
}

func (w *Writer) runProbe(probe *route.Probe) {
	isAnswered := w.client.sendProbe(w.ctx, probe, func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.queue.IsProbeAwaited(probe)
	})
	if w.ctx.Err() == nil {
		w.applyEvent(func() { w.queue.HandleProbeResult(time.Now(), probe, isAnswered) })
	}
}

// completeWrite requires the mutex.
func (w *Writer) completeWrite(ack *Ack) {
	if ack.write.Err() != nil {
		w.failedAck = ack
	}
	ack.completedAt = time.Now()
	close(ack.done)
}

// forwardEvents passes route changes and ticks to the queue until the Writer is closed.
func (w *Writer) forwardEvents(table *routeTable) {
	ticker := time.NewTicker(producer.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-w.ctx.Done():
			w.Close()
			return
		case <-table.superseded:
			table = w.client.routes.getTable()
			w.applyEvent(func() { w.queue.SetRoutes(time.Now(), table.routes) })
		case <-ticker.C:
			w.runTick()
		}
	}
}

// runTick also sends the requests of a round that the tick starts.
func (w *Writer) runTick() {
	w.mutex.Lock()
	now := time.Now()
	if w.queue.IsRoundDue(now) {
		w.submitGatheredFrames(now)
	}
	w.queue.Tick(now)
	idleConnections := w.executeActions(true)
	w.mutex.Unlock()
	sendInline(idleConnections)
}
