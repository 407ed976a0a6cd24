package transport

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

// blockingService fails each call when its context ends.
type blockingService struct {
	pbconnect.UnimplementedQueryServiceHandler
}

func (blockingService) ListStreams(ctx context.Context, _ *pb.ListStreamsRequest) (*pb.ListStreamsResponse, error) {
	<-ctx.Done()
	return nil, series.Errorf(series.CodeUnavailable, "wait for a replay: %v", ctx.Err())
}

func startBlockingService(t *testing.T) (address string) {
	_, handler := pbconnect.NewQueryServiceHandler(blockingService{}, PublicHandlerOptions())
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request.Header.Set("Connect-Timeout-Ms", "10") // The server notices the deadline before the client.
		handler.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestExpiredDeadlineHasItsStatusCodeAndStaysRetryable(t *testing.T) {
	service := NewClient(NewDialer(nil, ""), startBlockingService(t), pbconnect.NewQueryServiceClient)
	_, err := service.ListStreams(t.Context(), &pb.ListStreamsRequest{})
	if connect.CodeOf(err) != connect.CodeDeadlineExceeded || !series.HasCode(FromRPCError(err), series.CodeUnavailable) {
		t.Fatalf("ListStreams returned %v, expected deadline_exceeded with the detail unavailable", err)
	}
}

func TestOversizedRequestIsNotRetryable(t *testing.T) {
	service := NewClient(NewDialer(nil, ""), startBlockingService(t), pbconnect.NewQueryServiceClient)
	_, err := service.ListStreams(t.Context(), &pb.ListStreamsRequest{Prefix: strings.Repeat("x", maxPublicRequestBytes)})
	if actual := FromRPCError(err); !series.HasCode(actual, series.CodeTooLarge) {
		t.Fatalf("ListStreams returned %v, expected %s", actual, series.CodeTooLarge)
	}
}

func TestCompressedRequestIsRefusedBeforeItsDecompression(t *testing.T) {
	service := pbconnect.NewQueryServiceClient(http.DefaultClient, "http://"+startBlockingService(t), connect.WithSendGzip())
	_, err := service.ListStreams(t.Context(), &pb.ListStreamsRequest{Prefix: strings.Repeat("x", maxPublicRequestBytes/2)})
	if connect.CodeOf(err) != connect.CodeUnimplemented || !strings.Contains(err.Error(), "gzip") {
		t.Fatalf("ListStreams returned %v, expected unimplemented with the name of the compression", err)
	}
}
