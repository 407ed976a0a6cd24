package tree

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// A batch of streams first reads what its update will need, then updates its trees, and then writes their blobs together.
// The batches of all ranges overlap as far as these limits allow. See journal/decisions/concurrent-batches.md.
const (
	// maxBatchBytes bounds the blobs that the batches in progress have read ahead.
	maxBatchBytes = 64 << 20
	// streamFlushBytes covers the streamFlush and the streamPrefetch of a stream.
	streamFlushBytes = 1 << 10
	// maxUpdatedStreams bounds the streams of the batches that have finished those reads, so that their drafts usually fit in maxHeldDraftBytes.
	maxUpdatedStreams = 16 * treeload.StreamsPerBatch
	// maxConcurrentStreams bounds those that hold decoded points. They wait only for reads that their batch has not predicted.
	maxConcurrentStreams = 64
	// maxHeldDraftBytes bounds the encoded leaves and the drafts that wait for the other streams of their batch.
	maxHeldDraftBytes = 64 << 20
)

// batchLimits is what the batches of one flush share.
type batchLimits struct {
	batchBytes     *semaphore.Weighted
	updatedStreams *semaphore.Weighted
	streamTokens   chan struct{}
	heldDraftBytes atomic.Int64
	// writeMutex keeps the blobs of a batch adjacent, in a layout without slices.
	writeMutex sync.Mutex
}

func newBatchLimits() batchLimits {
	return batchLimits{
		batchBytes: semaphore.NewWeighted(maxBatchBytes), updatedStreams: semaphore.NewWeighted(maxUpdatedStreams),
		streamTokens: make(chan struct{}, maxConcurrentStreams),
	}
}

// streamFlush is the change of one stream.
type streamFlush struct {
	stored  *treeformat.CatalogStream // Nil for a new stream.
	deltas  []memtable.Delta
	result  treeformat.CatalogStream
	exists  bool
	drafts  []draft // The new tops.
	damage  error   // The reason for which the tree cannot be updated, with series.CodeDataLoss.
	hasData bool    // The stream has deltas, so its next flush is likely to have some too.
	// heldBytes is the stream's part of batchLimits.heldDraftBytes.
	heldBytes int64
}

// getEdgeHeight returns the height up to which the top subtrees are short-lived.
func (s *streamFlush) getEdgeHeight() uint8 {
	if s.hasData {
		return treeformat.MaxEdgeHeight
	}
	return 0
}

// streamBatch is the change of up to treeload.StreamsPerBatch streams of one range.
type streamBatch struct {
	update   *RangeUpdate
	streams  []streamFlush
	prefetch batchPrefetch
	// relocated has the blobs that a relocation moves. They are adjacent for a batch, and not for one stream of a sliced flush.
	relocated []*treeformat.Pointer
}

// estimateBytes returns the batch's part of maxBatchBytes.
func (b *streamBatch) estimateBytes() int64 {
	return int64(len(b.streams))*streamFlushBytes + b.prefetch.remainingBytes + blobio.MeasureSharedReads(b.relocated)
}

// batchResult has the streams of a batch that exist after the update, apart from those that need damaged data.
type batchResult struct {
	updated treeformat.Catalog
	damaged damagedStreamsError
}

// flushStreams returns the streams among ids that exist after update, or a damagedStreamsError.
func (f *flush) flushStreams(ctx context.Context, update *RangeUpdate, stored treeformat.Catalog, ids []series.StreamID,
) (treeformat.Catalog, error) {
	// Each batch fills its own part of updated.
	updated := make(treeformat.Catalog, len(ids))
	results := make([]batchResult, (len(ids)+treeload.StreamsPerBatch-1)/treeload.StreamsPerBatch)
	batches := f.store.Executor.NewGroup()
	var hasFailed atomic.Bool
	for index := 0; index < len(results) && !hasFailed.Load(); index++ {
		start, result := index*treeload.StreamsPerBatch, &results[index]
		batch := f.planBatch(update, stored, ids[start:min(start+treeload.StreamsPerBatch, len(ids))])
		result.updated = updated[start:start]
		sizeBytes := min(batch.estimateBytes(), maxBatchBytes)
		if acquireInTask(ctx, f.batchBytes, sizeBytes) != nil {
			break // Yield returns the error.
		}
		if f.store.Executor.IsSerial {
			admission.Release(ctx) // The batch runs at once, and needs a slot of its own.
		}
		batches.Go(func() error {
			defer f.batchBytes.Release(sizeBytes)
			err := admission.RunInClass(ctx, admission.Flush, func(ctx context.Context) error { return f.flushBatch(ctx, batch, result) })
			if err != nil || result.damaged.error != nil && !update.DefersOnDamage {
				hasFailed.Store(true)
			}
			return err
		})
	}
	admission.Release(ctx)
	if err := cmp.Or(batches.Wait(), admission.Yield(ctx)); err != nil {
		return nil, err
	}
	updated = updated[:0]
	damaged := new(damagedStreamsError)
	for _, result := range results {
		updated = append(updated, result.updated...)
		damaged.error, damaged.ids = cmp.Or(result.damaged.error, damaged.error), append(damaged.ids, result.damaged.ids...)
	}
	if damaged.error != nil {
		return nil, damaged
	}
	return updated, nil
}

// acquireInTask takes count from limit. The task of ctx holds no slot while it waits.
func acquireInTask(ctx context.Context, limit *semaphore.Weighted, count int64) error {
	if !limit.TryAcquire(count) {
		admission.Release(ctx)
		if err := limit.Acquire(ctx, count); err != nil {
			return err
		}
	}
	err := admission.Yield(ctx)
	if err != nil {
		limit.Release(count)
	}
	return err
}

func (f *flush) planBatch(update *RangeUpdate, stored treeformat.Catalog, ids []series.StreamID) *streamBatch {
	batch := &streamBatch{update: update, streams: make([]streamFlush, len(ids)), relocated: update.Relocation.LocateStreams(ids)}
	for index, id := range ids {
		deltas, stream := update.Deltas[id], &batch.streams[index]
		*stream = streamFlush{stored: stored.FindStream(id), deltas: deltas, result: treeformat.CatalogStream{ID: id}, hasData: len(deltas) > 0}
		if expiries := update.makeExpiryDeltas(id); len(expiries) > 0 {
			stream.deltas = slices.Concat(deltas, expiries)
		}
		batch.prefetch.addStream(stream, update.Relocation.SelectStream(update.Range, id))
		if change := update.expiries[id]; change != nil && stream.stored != nil {
			batch.prefetch.addRollupPaths(stream.stored.Expiry, change)
		}
	}
	return batch
}

func (f *flush) flushBatch(ctx context.Context, batch *streamBatch, result *batchResult) error {
	streams, storage := batch.streams, f.store.Storage
	prefetched, err := batch.prefetch.readBlobs(ctx, &f.store.Storage)
	if err != nil {
		return err
	}
	if err := acquireInTask(ctx, f.updatedStreams, int64(len(streams))); err != nil {
		return err
	}
	defer f.updatedStreams.Release(int64(len(streams)))
	defer func() {
		for index := range streams {
			f.heldDraftBytes.Add(-streams[index].heldBytes)
		}
	}()
	if len(batch.relocated) > 0 {
		storage.Blobs.Objects = blobio.ShareReads(f.ctx, storage.Blobs.Objects, batch.relocated)
	}
	err = f.store.Executor.RunShortTasks(ctx, len(streams), func(ctx context.Context, index int) error {
		f.acquireStreamToken(ctx)
		defer func() { <-f.streamTokens }()
		err := f.flushStream(batch.update, &streams[index], &treeload.Loader{Store: &storage, Ctx: ctx, SkipsCache: true, PrefetchedBlobs: prefetched})
		if series.HasCode(err, series.CodeDataLoss) {
			streams[index], err = streamFlush{result: treeformat.CatalogStream{ID: streams[index].result.ID}, damage: err}, nil
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := f.writeBatch(ctx, batch.update, streams); err != nil {
		return err
	}
	for index := range streams {
		if stream := &streams[index]; stream.exists {
			stream.result.Tops = unwrapDrafts(stream.drafts)
			result.updated = append(result.updated, stream.result)
		} else if stream.damage != nil {
			result.damaged.error, result.damaged.ids = stream.damage, append(result.damaged.ids, stream.result.ID)
		}
	}
	return nil
}

func (f *flush) acquireStreamToken(ctx context.Context) {
	select {
	case f.streamTokens <- struct{}{}:
	default:
		admission.Release(ctx)
		f.streamTokens <- struct{}{}
		_ = admission.Yield(ctx) // The next read returns its error.
	}
}

// reserveDrafts reports whether the drafts of a stream wait for writeBatch.
func (f *flush) reserveDrafts(stream *streamFlush) bool {
	heldBytes := int64(sumHeldBytes(stream.drafts))
	if f.heldDraftBytes.Add(heldBytes) > maxHeldDraftBytes {
		f.heldDraftBytes.Add(-heldBytes)
		return false
	}
	stream.heldBytes = heldBytes
	return true
}

// writeBatch writes the remaining drafts of streams next to each other, so that the next flush and queries of all streams share requests.
func (f *flush) writeBatch(ctx context.Context, update *RangeUpdate, streams []streamFlush) error {
	if err := admission.Yield(ctx); err != nil {
		return err
	}
	if !f.uploader.layout.isSliced {
		f.writeEachStream(update, streams)
	} else if err := f.writeSlices(ctx, update, streams); err != nil {
		return err
	}
	var edges []newBlob
	for index := range streams {
		writer, tops := f.newDraftWriter(update, streams[index].result.ID), streams[index].drafts
		for topIndex := range tops {
			edges = writer.appendBlobs(edges, &tops[topIndex], tops[topIndex].Height)
		}
	}
	f.uploader.writeBlobs(shortLived, edges)
	return nil
}

// writeEachStream is writeSlices for a layout without slices.
func (f *flush) writeEachStream(update *RangeUpdate, streams []streamFlush) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for index := range streams {
		if stream := &streams[index]; len(stream.drafts) > 0 {
			f.newDraftWriter(update, stream.result.ID).writeSubtrees(stream.drafts, stream.getEdgeHeight())
		}
	}
}
