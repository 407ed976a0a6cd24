package transport

import (
	"bytes"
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

// blockService answers with one block, which repeats the byte PageBytes%256 that many times.
type blockService struct {
	pbconnect.UnimplementedQueryServiceHandler
}

func (blockService) Query(_ context.Context, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	block := bytes.Repeat([]byte{byte(request.PageBytes)}, int(request.PageBytes))
	return &pb.QueryResponse{Pages: []*pb.Page{{Chunks: []*pb.Chunk{{Block: block}}}}}, nil
}

func TestLargeResponsesDeclareTheirLengthAndShareNoMemory(t *testing.T) {
	_, handler := NewCallLimiter()(pbconnect.NewQueryServiceHandler(blockService{}, PublicHandlerOptions()))
	declaresLength := make(chan bool, 1)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(response, request)
		declaresLength <- response.Header().Get("Content-Length") != ""
	}))
	defer server.Close()
	service := NewClient(NewDialer(nil, ""), server.Listener.Addr().String(), pbconnect.NewQueryServiceClient)
	blocks := map[int][]byte{}
	for _, sizeBytes := range []int{1, 4*minCapturedBytes + 2, minCapturedBytes + 3} {
		response, err := service.Query(t.Context(), &pb.QueryRequest{PageBytes: uint32(sizeBytes)})
		if err != nil {
			t.Fatal(err)
		}
		if actual, expected := <-declaresLength, sizeBytes >= minCapturedBytes; actual != expected {
			t.Errorf("sizeBytes=%d: declaresLength=%t, expected %t", sizeBytes, actual, expected)
		}
		blocks[sizeBytes] = response.Pages[0].Chunks[0].Block
	}
	for sizeBytes, block := range blocks {
		if !bytes.Equal(block, bytes.Repeat([]byte{byte(sizeBytes)}, sizeBytes)) {
			t.Errorf("the block with sizeBytes=%d differs", sizeBytes)
		}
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
