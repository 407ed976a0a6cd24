package blobio

import (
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
		class = admission.Bulk
	}
	if len(requests) > DefaultConcurrentReads {
		class, ctx = admission.Bulk, objectstore.WithNormalPriority(ctx)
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
			data, err := s.ReadRange(groupContext, &request.Pointer)
			if series.HasCode(err, series.CodeDataLoss) {
				return nil
			} else if err != nil {
				return err
			}
			return admission.RunInClass(groupContext, class, func(context.Context) error {
				for _, index := range request.blobIndexes {
					if blob := request.SliceBlob(data, blobs[index]); CheckBlob(blobs[index], blob) == nil {
						consume(index, blob)
					}
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return admission.Yield(ctx)
}
