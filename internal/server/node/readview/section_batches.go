package readview

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// A section costs two round trips, to a replica and for the barrier. A query of many streams usually needs
// only the first section of each, and the same interval of all, so the first stream of a batch reads it for the others.
const (
	streamsPerBatch = 256
	// maxBatchedSectionBytes has about 45 s of a stream at 120 Hz.
	maxBatchedSectionBytes = 16 << 10
	// maxBatchBytes bounds the sections that the views of a node have read in advance. Beyond it, each stream reads its own.
	maxBatchBytes = 64 << 20
)

// sectionBatches divides the streams of one range in one view.
type sectionBatches struct {
	source *Source
	ids    []series.StreamID

	mutex sync.Mutex
	// unread has the batch of each stream that has not asked for a section. It is nil until the first request.
	unread  map[series.StreamID]*sectionBatch
	batches []*sectionBatch
	// skipped has the batches for the results of SkipPending, by their positions.
	skipped map[cluster.Position]*sectionBatches
}

type sectionBatch struct {
	sharedRead
	ids []series.StreamID
	// reservedBytes is the part of Source.batchBytes that the batch holds until unreadCount is zero.
	reservedBytes, unreadCount atomic.Int64
	// deltas is the result of the read, which is valid in interval. That is empty if the read was omitted.
	deltas   writebuffer.Deltas
	interval series.Interval
}

func (s *Source) newSectionBatches(ids []series.StreamID) *sectionBatches {
	return &sectionBatches{source: s, ids: ids, skipped: map[cluster.Position]*sectionBatches{}}
}

// getSkipped returns the batches of the same streams for the mutations after position, or nil if b is nil.
func (b *sectionBatches) getSkipped(position cluster.Position) *sectionBatches {
	if b == nil {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.skipped[position] == nil {
		b.skipped[position] = b.source.newSectionBatches(b.ids)
	}
	return b.skipped[position]
}

// takeBatch returns the batch of id at the first call for that stream, and otherwise nil.
func (b *sectionBatches) takeBatch(id series.StreamID) *sectionBatch {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unread == nil {
		b.unread = make(map[series.StreamID]*sectionBatch, len(b.ids))
		for ids := range slices.Chunk(b.ids, streamsPerBatch) {
			batch := &sectionBatch{ids: ids, sharedRead: sharedRead{done: make(chan struct{})}}
			for _, id := range ids {
				if b.unread[id] == nil {
					b.unread[id] = batch
					batch.unreadCount.Add(1)
				}
			}
			b.batches = append(b.batches, batch)
		}
	}
	batch := b.unread[id]
	delete(b.unread, id)
	return batch
}

// releaseAll ends the reservations of a view that is no longer read.
func (b *sectionBatches) releaseAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unread = map[series.StreamID]*sectionBatch{}
	for _, batch := range b.batches {
		b.source.releaseBatch(batch)
	}
	for _, skipped := range b.skipped {
		skipped.releaseAll()
	}
}

func (s *Source) releaseBatch(batch *sectionBatch) { s.batchBytes.Add(-batch.reservedBytes.Swap(0)) }

// takeFirstSection is ReadSection from a batch. The interval is empty if the stream must read its own section.
func (p pendingSlices) takeFirstSection(ctx context.Context, request tree.SectionRequest) ([]memtable.Delta, series.Interval, error) {
	batch := p.batches.takeBatch(request.ID)
	if batch == nil {
		return nil, series.Interval{}, nil
	}
	if err := batch.runOnce(ctx, p.source.Scheduler, func() error { return p.readBatch(ctx, batch, request) }); err != nil {
		return nil, series.Interval{}, err
	}
	deltas := batch.deltas[request.ID]
	if batch.unreadCount.Add(-1) == 0 {
		batch.deltas = nil
		p.source.releaseBatch(batch)
	}
	common := series.Interval{Start: max(request.Interval.Start, batch.interval.Start), End: min(request.Interval.End, batch.interval.End)}
	if request.IsBackward && common.End != request.Interval.End || !request.IsBackward && common.Start != request.Interval.Start {
		return nil, series.Interval{}, nil
	}
	return deltas, common, nil
}

// readBatch reads the interval of request for all streams of batch, unless the memory or the replicas do not permit that.
func (p pendingSlices) readBatch(ctx context.Context, batch *sectionBatch, request tree.SectionRequest) error {
	s := p.source
	filter := group.PointFilter{Interval: request.Interval, IsBackward: request.IsBackward, MaxBytes: len(batch.ids) * min(request.MaxBytes, maxBatchedSectionBytes)}
	batch.reservedBytes.Store(int64(filter.MaxBytes))
	if s.batchBytes.Add(int64(filter.MaxBytes)) > maxBatchBytes {
		s.releaseBatch(batch)
		return nil
	}
	var deltas writebuffer.Deltas
	var interval series.Interval
	err := p.readSlices(ctx, func(ctx context.Context) (err error) {
		deltas, interval, err = s.Slices.Filter(ctx, p.state, p.record, batch.ids, filter)
		if errors.Is(err, group.ErrStreamsIgnored) || errors.Is(err, group.ErrTooLarge) {
			interval, err = series.Interval{}, nil
		}
		return err
	})
	if err == nil {
		batch.deltas, batch.interval = deltas, interval
	}
	return err
}
