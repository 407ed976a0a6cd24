package blobio

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/workgroup"
	"github.com/phasordb/phasordb/series"
)

const (
	// Blobs of one object are read in one request if at most maxReadGapBytes lie between them.
	maxReadGapBytes = 32 << 10
	maxReadBytes    = 1 << 20
	// DefaultConcurrentReads is the Source.MaxConcurrentReads of a query.
	DefaultConcurrentReads = 64
	// maxBurstReads lets one zoom read from each flush that it covers at once.
	maxBurstReads = 2048
)

// burstReads bounds the requests by which the high-priority batches of this process exceed their own limits.
var burstReads = semaphore.NewWeighted(maxBurstReads)

// Source reads the blobs of one object store.
type Source struct {
	Objects  objectstore.Store
	Executor workgroup.Executor
	// MaxConcurrentReads limits the requests for one batch of blobs.
	MaxConcurrentReads int
}

// ReadRange reads the bytes that blob locates, without checking them.
func (s *Source) ReadRange(ctx context.Context, blob *Pointer) ([]byte, error) {
	data, err := s.Objects.ReadAt(ctx, blob.Object, int64(blob.Offset), int(blob.Length))
	switch {
	case err == nil:
		return data, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, objectstore.ErrNotFound), errors.Is(err, objectstore.ErrOutOfRange):
		return nil, NewCorruptionError(blob, err)
	default:
		return nil, series.Errorf(series.CodeUnavailable, "read blob at %s: %v", blob.Describe(), err)
	}
}

// SelectIntact returns data, the bytes that were read for blob, if they have its checksum. Otherwise it reads the copy in another object store.
func (s *Source) SelectIntact(ctx context.Context, blob *Pointer, data []byte) ([]byte, error) {
	if CheckBlob(blob, data) == nil {
		return data, nil
	}
	data, err := s.ReadRange(objectstore.WithCheck(ctx, func(data []byte) bool { return CheckBlob(blob, data) == nil }), blob)
	if err != nil {
		return nil, err
	}
	return data, CheckBlob(blob, data)
}

// readRequest is a byte range that holds several blobs.
type readRequest struct {
	Pointer
	blobIndexes []int
}

// planRequests joins the blobs that are at most maxGapBytes apart.
func planRequests(blobs []*Pointer, maxGapBytes, maxRequestBytes int64) (requests []readRequest) {
	order := make([]int, len(blobs))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return CompareLocations(blobs[a], blobs[b]) })
	for len(order) > 0 {
		span, count := *blobs[order[0]], 1
		for ; count < len(order); count++ {
			next := blobs[order[count]]
			isNear := next.Object == span.Object && int64(next.Offset) <= span.GetEnd()+maxGapBytes
			if !isNear || next.GetEnd() > int64(span.Offset)+maxRequestBytes {
				break
			}
			span.Length = max(span.Length, uint32(next.GetEnd())-span.Offset)
		}
		requests = append(requests, readRequest{span, order[:count]})
		order = order[count:]
	}
	return requests
}

// ReadBatch returns the bytes of each pointer, which can share memory. It coalesces nearby blobs
// and sends the requests concurrently. Only the first checkedCount pointers have a checksum.
func (s *Source) ReadBatch(ctx context.Context, pointers []*Pointer, checkedCount int) (blobs [][]byte, err error) {
	if len(pointers) == 0 {
		return nil, nil
	}
	admission.WaitForIO(ctx, func() { blobs, err = s.readCoalesced(ctx, pointers, checkedCount) })
	return blobs, err
}

func (s *Source) readCoalesced(ctx context.Context, pointers []*Pointer, checkedCount int) ([][]byte, error) {
	blobs := make([][]byte, len(pointers))
	sendRequest := func(ctx context.Context, request *readRequest) error {
		data, err := s.ReadRange(ctx, &request.Pointer)
		for _, index := range request.blobIndexes {
			if err != nil {
				break
			}
			blobs[index] = request.SliceBlob(data, pointers[index])
			if index < checkedCount {
				blobs[index], err = s.SelectIntact(ctx, pointers[index], blobs[index])
			}
		}
		return err
	}
	requests := planRequests(pointers, maxReadGapBytes, maxReadBytes)
	if len(requests) == 1 {
		return blobs, sendRequest(ctx, &requests[0])
	}
	limit := s.MaxConcurrentReads
	for limit < len(requests) && objectstore.IsHighPriority(ctx) && burstReads.TryAcquire(DefaultConcurrentReads) {
		limit += DefaultConcurrentReads
	}
	defer burstReads.Release(int64(limit - s.MaxConcurrentReads))
	group, groupContext := s.Executor.NewGroupWithContext(ctx)
	group.SetLimit(limit)
	for index := range requests {
		group.Go(func() error { return sendRequest(groupContext, &requests[index]) })
	}
	return blobs, group.Wait()
}
