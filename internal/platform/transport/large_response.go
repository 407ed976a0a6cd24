package transport

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
)

// The RPC library reads a response into a buffer that doubles from 512 bytes, which allocates up to four times its size.
// A response of a query between these sizes is instead read into a buffer of its declared length.
const (
	minCapturedBytes = 64 << 10
	maxCapturedBytes = 32 << 20
	unaryMediaType   = "application/proto"
)

var responseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// capturedBody is the value of its own key in the context of a query. Its buffer is nil until captureBody sets it.
type capturedBody struct{ buffer *[]byte }

// declareLength precedes a write of sizeBytes. The library writes the body of a unary response at once, but drops a Content-Length that a handler sets.
func declareLength(header http.Header, sizeBytes int) {
	if sizeBytes >= minCapturedBytes && header.Get("Content-Type") == unaryMediaType {
		header.Set("Content-Length", strconv.Itoa(sizeBytes))
	}
}

// decodeCapturedBody is the interceptor of a client that decodes the result of captureBody.
func decodeCapturedBody(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if request.Spec().Procedure != pbconnect.QueryServiceQueryProcedure {
			return next(ctx, request)
		}
		body := new(capturedBody)
		response, err := next(context.WithValue(ctx, capturedBody{}, body), request)
		if err != nil || body.buffer == nil {
			return response, err
		}
		defer responseBuffers.Put(body.buffer)
		return response, pb.Unmarshal(*body.buffer, response.Any().(pb.Message))
	}
}

// captureBody moves the body of a large response to decodeCapturedBody, if that expects it. The library then decodes an empty message.
func captureBody(ctx context.Context, response *http.Response) error {
	body, isExpected := ctx.Value(capturedBody{}).(*capturedBody)
	sizeBytes := response.ContentLength
	if !isExpected || response.StatusCode != http.StatusOK || sizeBytes < minCapturedBytes || sizeBytes > maxCapturedBytes {
		return nil
	}
	defer response.Body.Close()
	body.buffer = responseBuffers.Get().(*[]byte)
	*body.buffer = slices.Grow((*body.buffer)[:0], int(sizeBytes))[:sizeBytes]
	_, err := io.ReadFull(response.Body, *body.buffer)
	response.Body = http.NoBody
	return err
}
