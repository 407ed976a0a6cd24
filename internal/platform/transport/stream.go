package transport

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// ErrStopStream ends ReceiveStream without an error when its consumer returns it.
var ErrStopStream = errors.New("stop the stream")

// StreamCall is a streaming RPC. It passes each response to consume, and ends with the first error of that.
type StreamCall[Request, Response any] func(ctx context.Context, request *Request, consume func(*Response) error) error

// AdaptStream converts a streaming method of a generated client.
func AdaptStream[Request, Response any](call func(context.Context, *Request) (*connect.ServerStreamForClient[Response], error)) StreamCall[Request, Response] {
	return func(ctx context.Context, request *Request, consume func(*Response) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := call(ctx, request)
		if err != nil {
			return FromRPCError(err)
		}
		defer stream.Close()
		for stream.Receive() {
			if err := consume(stream.Msg()); err != nil {
				cancel() // Close would otherwise drain the stream.
				return err
			}
		}
		return FromRPCError(stream.Err())
	}
}

// ReceiveStream is ReceiveWhileActive for a method of a generated client.
func ReceiveStream[Request, Response any](ctx context.Context, idleTimeout time.Duration,
	call func(context.Context, *Request) (*connect.ServerStreamForClient[Response], error),
	request *Request, consume func(*Response) error,
) error {
	return ReceiveWhileActive(ctx, task.System, idleTimeout, AdaptStream(call), request, consume)
}

// ReceiveWhileActive passes each response of call to consume. It fails if the
// server is silent for idleTimeout, as a paused server is.
func ReceiveWhileActive[Request, Response any](ctx context.Context, scheduler task.Scheduler, idleTimeout time.Duration,
	call StreamCall[Request, Response], request *Request, consume func(*Response) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errSilent := series.Errorf(series.CodeUnavailable, "no response within %v", idleTimeout)
	silence := scheduler.AfterFunc(idleTimeout, func() { cancel(errSilent) })
	defer silence.Stop()
	err := call(ctx, request, func(response *Response) error {
		silence.Stop()
		if err := consume(response); err != nil {
			return err
		}
		silence.Reset(idleTimeout)
		return nil
	})
	switch {
	case err == nil || errors.Is(err, ErrStopStream):
		return nil
	case errors.Is(context.Cause(ctx), errSilent):
		return errSilent
	default:
		return err
	}
}
