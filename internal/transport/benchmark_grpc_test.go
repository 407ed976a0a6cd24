//go:build unix

package transport

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/phasordb/phasordb/internal/pb"
)

// A static window disables gRPC's pings for bandwidth estimation.
const grpcWindowBytes = 16 << 20

// aliasingCodec marshals exactly as Conn does.
type aliasingCodec struct{ generatedCodec }

func (aliasingCodec) Unmarshal(encoded []byte, value any) error {
	return value.(Message).UnmarshalVTUnsafe(encoded)
}

var grpcStream = grpc.StreamDesc{StreamName: "Append", ClientStreams: true, ServerStreams: true,
	Handler: func(_ any, stream grpc.ServerStream) error {
		acknowledgeRecords(wrapGRPC(stream))
		return nil
	}}

func wrapGRPC(stream interface {
	SendMsg(any) error
	RecvMsg(any) error
}) recordStream {
	return recordStream{
		send:    func(record *pb.Record) { _ = stream.SendMsg(record) }, // RecvMsg reports the failure.
		receive: func(record *pb.Record) error { return stream.RecvMsg(record) },
	}
}

func serveGRPC(listener net.Listener) error {
	server := grpc.NewServer(grpc.ForceServerCodec(aliasingCodec{}),
		grpc.StaticStreamWindowSize(grpcWindowBytes), grpc.StaticConnWindowSize(grpcWindowBytes))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Journal", Streams: []grpc.StreamDesc{grpcStream}}, nil)
	return server.Serve(listener)
}

func dialGRPC(ctx context.Context, address string) (recordStream, error) {
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(grpcWindowBytes), grpc.WithStaticConnWindowSize(grpcWindowBytes))
	if err != nil {
		return recordStream{}, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	stream, err := conn.NewStream(ctx, &grpcStream, "/Journal/Append", grpc.ForceCodec(aliasingCodec{}))
	return wrapGRPC(stream), err
}
