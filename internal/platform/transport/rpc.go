package transport

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxRPCRequestBytes bounds a request of a server, the largest of which is a journal tail.
	maxRPCRequestBytes = 256 << 20
	// maxPublicRequestBytes bounds a request of a client. Decoded, it can take 40 times its size.
	maxPublicRequestBytes = 1 << 20
)

// generatedCodec uses the vtprotobuf code of the messages that have it.
type generatedCodec struct{}

func (generatedCodec) Name() string { return "proto" }

func (generatedCodec) Marshal(value any) ([]byte, error) {
	message, ok := value.(pb.Message)
	if !ok {
		return nil, fmt.Errorf("marshal: %T is not a protobuf message", value)
	}
	return pb.Marshal(message), nil
}

func (generatedCodec) Unmarshal(encoded []byte, value any) error {
	message, ok := value.(pb.Message)
	if !ok {
		return fmt.Errorf("unmarshal: %T is not a protobuf message", value)
	}
	return pb.Unmarshal(encoded, message)
}

var clientOptions = []connect.ClientOption{
	connect.WithCodec(generatedCodec{}), connect.WithAcceptCompression("gzip", nil, nil),
	connect.WithInterceptors(connect.UnaryInterceptorFunc(decodeCapturedBody)),
}

// NewClient returns an RPC client for the server at address. construct is a
// constructor from package pbconnect.
func NewClient[T any](dialer *Dialer, address string, construct func(connect.HTTPClient, string, ...connect.ClientOption) T) T {
	return construct(dialer, dialer.URL(address), clientOptions...)
}

// NewMultiplexedClient is NewClient for calls that are often canceled, such as hedged ones, or that only failed keepalives may end.
// They share a connection, so a large response or a lost packet delays all of them.
func NewMultiplexedClient[T any](dialer *Dialer, address string, construct func(connect.HTTPClient, string, ...connect.ClientOption) T) T {
	return construct(dialer.multiplexer, dialer.URL(address), clientOptions...)
}

// NewUrgentClient is NewMultiplexedClient on another connection, for small responses that must not wait behind large ones.
func NewUrgentClient[T any](dialer *Dialer, address string, construct func(connect.HTTPClient, string, ...connect.ClientOption) T) T {
	return construct(dialer.urgentMultiplexer, dialer.URL(address), clientOptions...)
}

// HandlerOptions returns the options of every RPC handler. A *series.Error that
// a handler returns reaches the caller through FromRPCError.
func HandlerOptions() connect.HandlerOption {
	// A compressed response would cost more than its query, and a compressed request can be 1,000 times what NewCallLimiter counts.
	refuseCompression := connect.WithCompression("gzip", nil, nil)
	return connect.WithHandlerOptions(connect.WithCodec(generatedCodec{}), refuseCompression,
		connect.WithReadMaxBytes(maxRPCRequestBytes), connect.WithInterceptors(errorInterceptor{}))
}

// PublicHandlerOptions is HandlerOptions for a service that clients call.
func PublicHandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(HandlerOptions(), connect.WithReadMaxBytes(maxPublicRequestBytes))
}

type errorInterceptor struct{}

func (errorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, toRPCError(ctx, err)
	}
}

func (errorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (errorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return toRPCError(ctx, next(ctx, conn))
	}
}

var rpcCodes = map[series.Code]connect.Code{
	series.CodeInvalid:      connect.CodeInvalidArgument,
	series.CodeTooLarge:     connect.CodeOutOfRange,
	series.CodeNotFound:     connect.CodeNotFound,
	series.CodeExists:       connect.CodeAlreadyExists,
	series.CodeUnauthorized: connect.CodeUnauthenticated,
	series.CodeForbidden:    connect.CodePermissionDenied,
	series.CodeNotOwner:     connect.CodeFailedPrecondition,
	series.CodeJournalFull:  connect.CodeResourceExhausted,
	series.CodeOverloaded:   connect.CodeResourceExhausted,
	series.CodeUnavailable:  connect.CodeUnavailable,
	series.CodeDataLoss:     connect.CodeDataLoss,
}

func toRPCError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	code := rpcCodes[series.AsError(err).Code]
	if code == connect.CodeUnavailable && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		code = connect.CodeDeadlineExceeded // The caller's deadline, which gRPC clients do not retry.
	}
	rpcError := connect.NewError(code, err)
	if detail, detailError := connect.NewErrorDetail(pb.NewError(err)); detailError == nil {
		rpcError.AddDetail(detail)
	}
	return rpcError
}

// refusalCodes translates the errors that precede a handler, and so have no detail.
var refusalCodes = map[connect.Code]series.Code{
	connect.CodeUnauthenticated:   series.CodeUnauthorized,
	connect.CodePermissionDenied:  series.CodeForbidden,
	connect.CodeResourceExhausted: series.CodeTooLarge,
}

// FromRPCError converts the error of an RPC to the *series.Error that its
// handler returned. A transport failure becomes CodeUnavailable.
func FromRPCError(err error) error {
	if err == nil {
		return nil
	}
	if rpcError, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range rpcError.Details() {
			value, _ := detail.Value()
			if message, ok := value.(*pb.Error); ok {
				return message.ToSeries()
			}
		}
		if code, ok := refusalCodes[rpcError.Code()]; ok {
			return series.Errorf(code, "%s", rpcError.Message())
		}
	}
	return series.AsError(err)
}
