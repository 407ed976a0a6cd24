package blobio

import (
	"bytes"
	"cmp"
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// The limits of ReadMany. A request costs a node as much CPU time as several maxSharedGapBytes.
const (
	maxManyReadBytes = 2 << 20
	maxManyRequests  = 512
	// A call with at most maxUnqueuedRequests does not wait behind the others.
	maxUnqueuedRequests = 4
	// Each response is parsed as a task of its own. Those of more than maxInteractiveBlobs would fill the queue of short queries.
	maxInteractiveBlobs = 512
	// A request in progress counts as at least minRequestBytes of responseBytes.
	minRequestBytes = 384 << 10
)

// responseBytes bounds the memory of the responses that the calls of ReadMany in this process await or hold.
var responseBytes = semaphore.NewWeighted(192 << 20)

// ReadMany calls consume with the index and the checked bytes of each of blobs that is intact. The calls are
// concurrent tasks of package admission. The bytes are a part of a large response, which consume must not retain.
func (s *Source) ReadMany(ctx context.Context, blobs []*Pointer, consume func(index int, data []byte)) error {
	if len(blobs) == 0 {
		return nil
	}
	admission.Release(ctx)
	requests, class := planRequests(blobs, maxSharedGapBytes, maxManyReadBytes), admission.Query
	if len(blobs) > maxInteractiveBlobs {
		class = admission.GetBulkClass(ctx)
	}
	if len(requests) > DefaultConcurrentReads {
		class, ctx = admission.GetBulkClass(ctx), objectstore.WithNormalPriority(ctx)
	}
	group, groupContext := s.Executor.NewGroupWithContext(admission.WithoutTask(ctx))
	group.SetLimit(maxManyRequests)
	for _, request := range requests {
		group.Go(func() error {
			if len(requests) > maxUnqueuedRequests {
				sizeBytes := min(max(int64(request.Length), minRequestBytes), maxManyReadBytes)
				if err := responseBytes.Acquire(groupContext, sizeBytes); err != nil {
					return err
				}
				defer responseBytes.Release(sizeBytes)
			}
			data, err := s.readUnlessMissing(groupContext, &request.Pointer)
			if data == nil {
				return err
			}
			return admission.RunInClass(groupContext, class, func(context.Context) error {
				request.visitIntactBlobs(data, blobs, consume)
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return admission.Yield(ctx)
}

// ReadCopies is ReadMany for a task that keeps the blobs, and has its own limit on requests. It returns nil for a damaged blob.
func (s *Source) ReadCopies(ctx context.Context, blobs []*Pointer) ([][]byte, error) {
	if len(blobs) == 0 {
		return nil, nil
	}
	admission.Release(ctx)
	copies, requests := make([][]byte, len(blobs)), planRequests(blobs, maxSharedGapBytes, maxReadBytes)
	err := s.Executor.ForEach(len(requests), s.MaxConcurrentReads, func(requestIndex int) error {
		request := &requests[requestIndex]
		data, err := s.readUnlessMissing(ctx, &request.Pointer)
		if data != nil {
			request.visitIntactBlobs(data, blobs, func(index int, blob []byte) { copies[index] = bytes.Clone(blob) })
		}
		return err
	})
	return copies, cmp.Or(err, admission.Yield(ctx))
}

// readUnlessMissing is ReadRange, but returns neither data nor an error if the object is missing or too short.
func (s *Source) readUnlessMissing(ctx context.Context, span *Pointer) ([]byte, error) {
	data, err := s.ReadRange(ctx, span)
	if series.HasCode(err, series.CodeDataLoss) {
		return nil, nil
	}
	return data, err
}

// visitIntactBlobs calls visit with each of blobs that data, the response to r, holds with its checksum.
func (r *readRequest) visitIntactBlobs(data []byte, blobs []*Pointer, visit func(index int, blob []byte)) {
	for _, index := range r.blobIndexes {
		if blob := r.SliceBlob(data, blobs[index]); CheckBlob(blobs[index], blob) == nil {
			visit(index, blob)
		}
	}
}
