package blobio

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// A request costs an S3 server about as much as maxSharedGapBytes more in a response.
	maxSharedGapBytes = 128 << 10
	// maxSharedBytes bounds the memory of one result of ShareReads.
	maxSharedBytes = 8 << 20
)

// sharedSpan is a byte range that is read at most once.
type sharedSpan struct {
	Pointer
	isStarted  atomic.Bool
	isFinished chan struct{}
	data       []byte // Nil after a failure.
}

type sharingStore struct {
	objectstore.Store
	ctx   context.Context
	spans []*sharedSpan
}

// ShareReads returns a view of objects for independent tasks that will read within the byte ranges
// expected. Nearby ranges share one request, which has ctx. If that fails, each task sends its own.
func ShareReads(ctx context.Context, objects objectstore.Store, expected []*Pointer) objectstore.Store {
	spans, _ := planSharedSpans(expected)
	return sharingStore{Store: objects, ctx: ctx, spans: spans}
}

// MeasureSharedReads returns the most memory that the result of ShareReads holds.
func MeasureSharedReads(expected []*Pointer) int64 {
	_, sizeBytes := planSharedSpans(expected)
	return sizeBytes
}

func planSharedSpans(expected []*Pointer) (spans []*sharedSpan, sizeBytes int64) {
	for _, request := range planRequests(expected, maxSharedGapBytes, maxReadBytes) {
		if sizeBytes+int64(request.Length) > maxSharedBytes {
			break
		}
		sizeBytes += int64(request.Length)
		spans = append(spans, &sharedSpan{Pointer: request.Pointer, isFinished: make(chan struct{})})
	}
	return spans, sizeBytes
}

func (s sharingStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	requested := &Pointer{Object: name, Offset: uint32(offset), Length: uint32(length)}
	index := slices.IndexFunc(s.spans, func(span *sharedSpan) bool {
		return span.Offset <= requested.Offset && requested.GetEnd() <= span.GetEnd() && span.Object == name
	})
	if index >= 0 && objectstore.GetCheck(ctx) == nil { // The shared bytes have already failed that check.
		if data := s.loadSpan(s.spans[index]); data != nil {
			return bytes.Clone(s.spans[index].SliceBlob(data, requested)), nil // A cache may retain the result.
		}
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

func (s sharingStore) loadSpan(span *sharedSpan) []byte {
	if wasStarted := span.isStarted.Swap(true); wasStarted {
		<-span.isFinished
		return span.data
	}
	defer close(span.isFinished)
	data, err := s.Store.ReadAt(s.ctx, span.Object, int64(span.Offset), int(span.Length))
	if err == nil {
		span.data = data
	}
	return span.data
}
