package query

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// The estimated memory of the parts of a query. See journal/decisions/request-memory.md.
const (
	// selectedStreamBytes covers a cursor, a page, and the copies of the metadata in responses.
	selectedStreamBytes = 512
	typicalStreamBytes  = 1 << 10
	gapBytes            = 160
	windowBytes         = 56
	// A join keeps a decoded leaf and two pages of each stream.
	joinedStreamBytes = 48 << 10
	// A scan needs minScanBytes with the batches of budget.WithShortage. With full batches, it
	// needs FullScanBytes, and readAheadBytes for each stream up to source.MaxReadAheadBytes.
	minScanBytes   = 4 << 20
	FullScanBytes  = 40 << 20
	readAheadBytes = 64 << 10
	// fullBatchRows is the number of CSV lines in memory, each of which can start with a name.
	fullBatchRows = 256 << 10
	// smallSelectionCount is the number of streams that a query lists before it knows how many match.
	smallSelectionCount = 1024
)

// A scan of at least minPartitionStreams of a snapshot waits for the memory of full batches, up to fullScanTimeout.
const (
	minPartitionStreams  = 16
	fullScanTimeout      = 5 * time.Second
	fullScanPollInterval = 10 * time.Millisecond
)

// Memory is the share of a query in the memory of a server.
type Memory struct {
	// Required covers what the query cannot do without. The query waits for it.
	Required *budget.Lease
	// Optional covers full batches. The query uses small ones if it is not available.
	Optional *budget.Lease
}

// ReserveMemory waits until the query may use sizeBytes more.
func (e *Executor) ReserveMemory(ctx context.Context, sizeBytes int) error {
	if e.Memory == nil {
		return nil
	}
	return e.Memory.Required.Grow(ctx, int64(sizeBytes))
}

// ReserveScan returns the context in which to read and encode the points of streams.
func (e *Executor) ReserveScan(ctx context.Context, streams []series.Stream) (context.Context, error) {
	if e.Memory == nil {
		return ctx, nil
	}
	nameBytes := 0
	for _, stream := range streams {
		nameBytes = max(nameBytes, len(stream.Name))
	}
	shortageContext := budget.WithShortage(ctx)
	requiredBytes := minScanBytes + nameBytes*budget.ScaleBatch(shortageContext, fullBatchRows)
	if err := e.ReserveMemory(ctx, requiredBytes); err != nil {
		return ctx, err
	}
	optionalBytes := FullScanBytes + min(len(streams)*readAheadBytes, source.MaxReadAheadBytes) + nameBytes*fullBatchRows
	scheduler := e.Reader.GetScheduler()
	for startedAt := scheduler.Now(); !e.Memory.Optional.TryGrow(int64(optionalBytes)); {
		// The partitions of a scan take turns, because small batches of many streams need 50 times the requests to the object store.
		isPartition := e.Reader.Snapshot.ID != 0 && len(streams) >= minPartitionStreams
		if !isPartition || scheduler.Since(startedAt) >= fullScanTimeout || !scheduler.Sleep(ctx, fullScanPollInterval) {
			return shortageContext, nil
		}
	}
	return ctx, nil
}

// markMemory returns the function that releases what the query has reserved since.
func (e *Executor) markMemory() (restore func()) {
	if e.Memory == nil {
		return func() {}
	}
	requiredBytes, optionalBytes := e.Memory.Required.SizeBytes(), e.Memory.Optional.SizeBytes()
	return func() {
		e.Memory.Required.ShrinkTo(requiredBytes)
		e.Memory.Optional.ShrinkTo(optionalBytes)
	}
}

// FindMatches returns the first limit matches of selection.Filter, and the number of all. During a shortage of memory, it counts them first.
func (e *Executor) FindMatches(ctx context.Context, selection Selection, limit int) (streams []series.Stream, matchCount int, err error) {
	filter, options := *selection.Filter, source.ListOptions{Search: selection.Search, Ranges: selection.Ranges}
	if e.Memory == nil {
		return e.Reader.ListStreams(ctx, filter, limit, options)
	}
	lease := e.Memory.Required
	usedBytes := lease.SizeBytes()
	reservedCount := limit
	if isAvailable := lease.TryGrow(int64(limit) * typicalStreamBytes); !isAvailable {
		reservedCount = min(limit, smallSelectionCount)
	}
	for {
		if err := lease.Grow(ctx, usedBytes+int64(reservedCount)*typicalStreamBytes-lease.SizeBytes()); err != nil {
			return nil, 0, err
		}
		streams, matchCount, err = e.Reader.ListStreams(ctx, filter, reservedCount, options)
		if err != nil {
			return nil, 0, err
		}
		if min(matchCount, limit) <= reservedCount {
			break
		}
		reservedCount = min(2*matchCount, limit)
	}
	for _, stream := range streams {
		usedBytes += selectedStreamBytes + record.MeasureMetadata(stream.Name, stream.Tags)
	}
	lease.ShrinkTo(usedBytes)
	return streams, matchCount, lease.Grow(ctx, usedBytes-lease.SizeBytes())
}
