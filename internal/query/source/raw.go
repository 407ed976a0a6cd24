package source

import (
	"cmp"
	"context"
	"iter"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/series"
)

const (
	// scanBatchPoints is the size at which ScanRaw yields.
	scanBatchPoints = 256 << 10
	// decodeTaskPoints is the work for which a task is started.
	decodeTaskPoints = 32 << 10
)

var rawQuery = &pb.QueryRequest{Kind: &pb.QueryRequest_Raw_{Raw: &pb.QueryRequest_Raw{AcceptsBlocks: true, AcceptsPartialBlocks: true}}}

// RawMany returns the points of each of ids in interval. The results share one allocation.
func (r Reader) RawMany(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]series.Points, error) {
	var chunks []*pb.Chunk
	counts := make([]int, len(ids))
	for part, err := range r.ScanPages(ctx, rawQuery, ids, interval) {
		if err != nil {
			return nil, err
		}
		chunks = append(chunks, part.Data.Chunks...)
		counts[part.StreamIndex] += countPoints(part.Data.Chunks)
	}
	all, err := decodeChunks(ctx, chunks, series.Points{})
	if err != nil {
		return nil, err
	}
	results := make([]series.Points, len(ids))
	for index, count := range counts {
		results[index], all = splitPoints(all, count)
	}
	return results, nil
}

// ScanRaw yields the points of the first stream in time order, then those of
// the second, and so on, in bounded memory. The points of a part are valid until
// the next iteration. If the result is incomplete, the last element is an error.
func (r Reader) ScanRaw(ctx context.Context, ids []series.StreamID, interval series.Interval) iter.Seq2[series.Part[series.Points], error] {
	return func(yield func(series.Part[series.Points], error) bool) {
		var points series.Points
		for page, err := range r.ScanPages(ctx, rawQuery, ids, interval) {
			for chunks := page.Data.GetChunks(); len(chunks) > 0 && err == nil; {
				var batch []*pb.Chunk
				batch, chunks = splitChunks(chunks, budget.ScaleBatch(ctx, scanBatchPoints))
				if points, err = decodeChunks(ctx, batch, points); err == nil && !yield(series.Part[series.Points]{StreamIndex: page.StreamIndex, Data: points}, nil) {
					return
				}
			}
			if err != nil {
				yield(series.Part[series.Points]{}, err)
				return
			}
		}
	}
}

// ScanBatches is ScanRaw, but a batch can have many short streams, which are decoded in parallel while
// the caller uses the previous batch. A batch has one column, and is valid until the next iteration.
func (r Reader) ScanBatches(ctx context.Context, ids []series.StreamID, interval series.Interval) iter.Seq2[series.Batch, error] {
	return task.Prefetch(ctx, r.scheduler, func(yield func(series.Batch, error) bool) {
		var segments []series.Segment
		var chunks []*pb.Chunk
		var buffers [2]series.Points
		pointCount, maxPointCount := 0, budget.ScaleBatch(ctx, scanBatchPoints)
		yieldBatch := func() bool {
			points, err := decodeChunks(ctx, chunks, buffers[0])
			batch := series.Batch{Rows: series.Rows{Times: points.Times, Columns: []series.Cells{{Values: points.Values}}}, Segments: segments}
			segments, chunks, pointCount, buffers = nil, chunks[:0], 0, [2]series.Points{buffers[1], points}
			return yield(batch, err) && err == nil
		}
		for page, err := range r.ScanPages(ctx, rawQuery, ids, interval) {
			if err != nil {
				yield(series.Batch{}, err)
				return
			}
			// A batch ends between streams where it can, so that short streams keep equal times.
			if count := countPoints(page.Data.Chunks); pointCount > 0 && pointCount+count > maxPointCount && count < maxPointCount && !yieldBatch() {
				return
			}
			for _, chunk := range page.Data.Chunks {
				if pointCount >= maxPointCount && !yieldBatch() {
					return
				}
				chunks, pointCount = append(chunks, chunk), pointCount+int(chunk.Count)
				segments = series.ExtendSegments(segments, page.StreamIndex, pointCount)
			}
		}
		if pointCount > 0 {
			yieldBatch()
		}
	})
}

func countPoints(chunks []*pb.Chunk) (count int) {
	for _, chunk := range chunks {
		count += int(chunk.Count)
	}
	return count
}

// splitChunks returns the shortest prefix that has pointCount points, or all chunks.
func splitChunks(chunks []*pb.Chunk, pointCount int) (prefix, rest []*pb.Chunk) {
	length := 0
	for ; length < len(chunks) && pointCount > 0; length++ {
		pointCount -= int(chunks[length].Count)
	}
	return chunks[:length], chunks[length:]
}

// splitPoints returns the first count points, without spare capacity, and the rest.
func splitPoints(points series.Points, count int) (prefix, rest series.Points) {
	return series.Points{Times: points.Times[:count:count], Values: points.Values[:count:count]}, points.Slice(count, len(points.Times))
}

// decodeChunks decodes in parallel, into the memory of reuse if that is large enough.
func decodeChunks(ctx context.Context, chunks []*pb.Chunk, reuse series.Points) (series.Points, error) {
	count := countPoints(chunks)
	if count > cap(reuse.Times) {
		capacity := max(count, min(2*cap(reuse.Times), 2*scanBatchPoints))
		reuse = series.Points{Times: make([]int64, capacity), Values: make([]float64, capacity)}
	}
	points := reuse.Slice(0, count)
	if count <= decodeTaskPoints {
		return points, decodeChunksInto(chunks, points)
	}
	var batches [][]*pb.Chunk
	var destinations []series.Points
	for rest := points; len(chunks) > 0; {
		var batch []*pb.Chunk
		var destination series.Points
		batch, chunks = splitChunks(chunks, decodeTaskPoints)
		destination, rest = splitPoints(rest, countPoints(batch))
		batches, destinations = append(batches, batch), append(destinations, destination)
	}
	err := admission.RunBulk(ctx, len(batches), func(_ context.Context, index int) error {
		return decodeChunksInto(batches[index], destinations[index])
	})
	if err != nil {
		return points, series.AsError(err)
	}
	return points, nil
}

func decodeChunksInto(chunks []*pb.Chunk, rest series.Points) error {
	for _, chunk := range chunks {
		var destination series.Points
		destination, rest = splitPoints(rest, int(chunk.Count))
		if len(chunk.Block) == 0 {
			if !chunk.CopyColumns(destination) {
				return series.Errorf(series.CodeDataLoss, "chunk of %d points has %d bytes of times", chunk.Count, len(chunk.Times))
			}
			continue
		}
		if err := decodeBlock(chunk, destination); err != nil {
			return err
		}
	}
	return nil
}

// decodeBlock fills destination, which has chunk.Count points.
func decodeBlock(chunk *pb.Chunk, destination series.Points) (err error) {
	var count int
	if chunk.BlockCount > 0 {
		count, err = codec.DecodePart(chunk.Block, int(chunk.SkipCount), destination.Times, destination.Values)
	} else {
		destination.Times, _, err = codec.Decode(chunk.Block, destination.Times[:0], destination.Values[:0])
		count = len(destination.Times)
	}
	if expected := int(cmp.Or(chunk.BlockCount, chunk.Count)); err != nil || count != expected {
		return series.Errorf(series.CodeDataLoss, "block of %d points decoded to %d: %v", expected, count, err)
	}
	return nil
}
