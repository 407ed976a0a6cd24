package transport

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/series"
)

// ErrStopStream ends ReceiveStream without an error when its consumer returns it.
var ErrStopStream = errors.New("stop the stream")

// ReceiveStream passes each response of a streaming RPC to consume. It fails if
// the server is silent for idleTimeout, as a paused server is.
func ReceiveStream[Request, Response any](ctx context.Context, idleTimeout time.Duration,
	call func(context.Context, *Request) (*connect.ServerStreamForClient[Response], error),
	request *Request, consume func(*Response) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errSilent := series.Errorf(series.CodeUnavailable, "no response within %v", idleTimeout)
	silence := time.AfterFunc(idleTimeout, func() { cancel(errSilent) })
	defer silence.Stop()
	stream, err := call(ctx, request)
	if err == nil {
		defer stream.Close()
		for stream.Receive() {
			silence.Stop()
			if err := consume(stream.Msg()); err != nil {
				cancel(nil) // Close would otherwise drain the stream.
				if errors.Is(err, ErrStopStream) {
					return nil
				}
				return err
			}
			silence.Reset(idleTimeout)
		}
		err = stream.Err()
	}
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return errSilent
	}
	return FromRPCError(err)
}
