package httpapi

import (
	"bufio"
	"context"
	"net/http"
	"time"

	"github.com/phasordb/phasordb/internal/gateway/events"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/series"
)

const (
	maxSubscriptions = 128
	eventBufferBytes = 128 << 10
)

func (a *api) handleSubscribe(response http.ResponseWriter, request *http.Request) error {
	lease := a.queryPool.NewLease(func() { interruptConnection(response) })
	err := parseParameters(response, request, lease)
	lease.Release()
	if err != nil {
		return err
	}
	defer a.subscriptionCount.Add(-1)
	subscriptionCount := a.subscriptionCount.Add(1)
	if subscriptionCount > maxSubscriptions {
		return series.Errorf(series.CodeOverloaded, "this server has reached its limit of %d HTTP subscriptions", maxSubscriptions)
	}
	// A browser repeats its first URL when it reconnects, so the header is the newer cursor.
	if cursor := request.Header.Get("Last-Event-ID"); cursor != "" {
		request.Form.Set("cursor", cursor)
	}
	stream := &eventStream{response: response, controller: http.NewResponseController(response)}
	ctx, release := limitSubscriptionMemory(request.Context(), a.subscriptionPool, subscriptionCount)
	defer release()
	err = export.Subscribe(ctx, a.client, request.Form, stream)
	if stream.buffer == nil {
		return err
	}
	if cause := context.Cause(request.Context()); cause != nil {
		err = cause
	}
	stream.writeError(err)
	return nil
}

// eventStream is a reply of server-sent events. It sends the header with the first one.
type eventStream struct {
	response   http.ResponseWriter
	controller *http.ResponseController
	buffer     *bufio.Writer // Nil before the first event. Its first error persists.
}

func (s *eventStream) WriteEvent(event events.Event) error {
	if s.buffer == nil {
		s.response.Header().Set("Content-Type", httpreply.EventStreamType)
		s.response.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise delay the events.
		s.response.Header().Set("Connection", "close")     // The write deadline must not outlive the reply.
		s.buffer = bufio.NewWriterSize(s.response, eventBufferBytes)
	}
	_ = s.controller.SetWriteDeadline(time.Now().Add(sendTimeout)) // Without deadlines, only the receiver ends the reply.
	if event.IsDeletion {
		_, _ = s.buffer.WriteString("event: delete\n")
	}
	_, _ = s.buffer.WriteString("id: " + event.Cursor)
	if len(event.Data) > 0 {
		_, _ = s.buffer.WriteString("\ndata: ")
		_, _ = s.buffer.Write(event.Data)
	}
	_, err := s.buffer.WriteString("\n\n")
	return err
}

func (s *eventStream) Flush() error {
	if err := s.buffer.Flush(); err != nil {
		return err
	}
	return s.controller.Flush()
}

func (s *eventStream) writeError(err error) {
	httpreply.WriteErrorEvent(s.buffer, err)
	_ = s.Flush() // The receiver may be gone.
}
