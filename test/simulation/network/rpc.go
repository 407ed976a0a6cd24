package network

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// trailer ends the responses of a call. failure is nil after a success.
type trailer struct{ failure *pb.Error }

// encodeMessage serializes value if it is a pb.Message.
func (n *Network) encodeMessage(value any) message {
	typed, hasWireFormat := value.(pb.Message)
	if !hasWireFormat {
		return message{value: value}
	}
	return n.wrapData(pb.Marshal(typed))
}

// wrapData adds data to the digest, which exposes a message whose content the seed does not determine.
func (n *Network) wrapData(data []byte) message {
	n.loop.MixDigest(xxhash.Sum64(data))
	return message{data: data, sizeBytes: len(data)}
}

func decodeMessage[T any](received message) (*T, error) {
	if received.value != nil {
		return received.value.(*T), nil
	}
	decoded := new(T)
	return decoded, pb.Unmarshal(received.data, any(decoded).(pb.Message))
}

// startCall sends request, and has the server at address run handle.
func startCall[Server, Request any](from *Endpoint, address string, request *Request,
	handle func(context.Context, Server, *Request, *socket) error,
) *socket {
	encoded := from.network.encodeMessage(request)
	return from.connect(address, encoded.sizeBytes, func(ctx context.Context, listener any, accepted *socket) {
		decoded, err := decodeMessage[Request](encoded)
		server, isServed := listener.(Server)
		if !isServed {
			err = errNotServed
		}
		if err == nil {
			err = handle(ctx, server, decoded, accepted)
		}
		if err != nil {
			accepted.send(message{value: trailer{pb.NewError(err)}})
		}
	})
}

// receiveResponse returns nil and no error at the successful end of a stream.
func receiveResponse[Response any](ctx context.Context, client *socket) (*Response, error) {
	received, err := client.receive(ctx)
	if err != nil {
		return nil, series.AsError(err)
	}
	end, isTrailer := received.value.(trailer)
	switch {
	case !isTrailer:
		return decodeMessage[Response](received)
	case end.failure != nil:
		return nil, end.failure.ToSeries()
	default:
		return nil, nil
	}
}

// Call runs method on the server at address. Its error arrives as a *series.Error without a cause.
func Call[Server, Request, Response any](ctx context.Context, from *Endpoint, address string,
	method func(Server, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	if ctx.Err() != nil {
		return nil, series.AsError(ctx.Err())
	}
	handle := func(ctx context.Context, server Server, request *Request, accepted *socket) error {
		response, err := method(server, ctx, request)
		if err == nil {
			accepted.send(from.network.encodeMessage(response))
		}
		return err
	}
	client := startCall(from, address, request, handle)
	defer client.close()
	return receiveResponse[Response](ctx, client)
}

// CallStream is Call for a method with a stream of responses. It ends with the first error of consume.
func CallStream[Server, Request, Response any](ctx context.Context, from *Endpoint, address string,
	method func(Server, context.Context, *Request, func(*Response) error) error,
	request *Request, consume func(*Response) error,
) error {
	if ctx.Err() != nil {
		return series.AsError(ctx.Err())
	}
	handle := func(ctx context.Context, server Server, request *Request, accepted *socket) error {
		err := method(server, ctx, request, func(response *Response) error {
			accepted.send(from.network.encodeMessage(response))
			return accepted.failure
		})
		if err == nil {
			accepted.send(message{value: trailer{}})
		}
		return err
	}
	client := startCall(from, address, request, handle)
	defer client.close()
	for {
		response, err := receiveResponse[Response](ctx, client)
		if response == nil || err != nil {
			return err
		}
		if err := consume(response); err != nil {
			return err
		}
	}
}
