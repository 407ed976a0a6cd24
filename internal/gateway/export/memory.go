package export

import (
	"context"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/platform/budget"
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
	parquetGroupBytes = 32 << 20
	// A scan needs minScanBytes with the batches of budget.WithShortage. With full batches, it
	// needs fullScanBytes, and readAheadBytes for each stream up to maxReadAheadStreams.
	minScanBytes        = 4 << 20
	fullScanBytes       = 40 << 20
	readAheadBytes      = 64 << 10
	maxReadAheadStreams = 1024
	// fullBatchRows is the number of CSV lines in memory, each of which can start with a name.
	fullBatchRows = 256 << 10
	// smallSelectionCount is the number of streams that a query lists before it knows how many match.
	smallSelectionCount = 1024
)

// Memory is the share of a query in the memory of a server.
type Memory struct {
	// Required covers what the query cannot do without. The query waits for it.
	Required *budget.Lease
	// Optional covers full batches. The query uses small ones if it is not available.
	Optional *budget.Lease
}

func (r *Request) reserveMemory(ctx context.Context, sizeBytes int) error {
	if r.Memory == nil {
		return nil
	}
	return r.Memory.Required.Grow(ctx, int64(sizeBytes))
}

// reserveScan returns the context in which to read and encode the points of streams.
func (r *Request) reserveScan(ctx context.Context, streams []series.Stream) (context.Context, error) {
	if r.Memory == nil {
		return ctx, nil
	}
	nameBytes := 0
	for _, stream := range streams {
		nameBytes = max(nameBytes, len(stream.Name))
	}
	shortageContext := budget.WithShortage(ctx)
	requiredBytes := minScanBytes + nameBytes*budget.ScaleBatch(shortageContext, fullBatchRows)
	if r.Format.Name == "parquet" {
		requiredBytes += parquetGroupBytes
	}
	if err := r.reserveMemory(ctx, requiredBytes); err != nil {
		return ctx, err
	}
	optionalBytes := fullScanBytes + min(len(streams), maxReadAheadStreams)*readAheadBytes + nameBytes*fullBatchRows
	hasFullBatches := r.Memory.Optional.TryGrow(int64(optionalBytes))
	if !hasFullBatches {
		return shortageContext, nil
	}
	return ctx, nil
}

// findMatches is Client.FindStreams with reserved memory. During a shortage, it counts the matches first.
func (r *Request) findMatches(ctx context.Context, filter series.StreamFilter, limit int,
) (streams []series.Stream, matchCount int, err error) {
	search := r.Parameters.Get("search")
	if r.Memory == nil {
		return r.Client.SearchStreams(ctx, search, filter, limit)
	}
	lease := r.Memory.Required
	usedBytes := lease.SizeBytes()
	reservedCount := limit
	if isAvailable := lease.TryGrow(int64(limit) * typicalStreamBytes); !isAvailable {
		reservedCount = min(limit, smallSelectionCount)
	}
	for {
		if err := lease.Grow(ctx, usedBytes+int64(reservedCount)*typicalStreamBytes-lease.SizeBytes()); err != nil {
			return nil, 0, err
		}
		streams, matchCount, err = r.Client.SearchStreams(ctx, search, filter, reservedCount)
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
