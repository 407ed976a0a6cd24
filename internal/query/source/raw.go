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
	all, err := decodeChunks(ctx, chunks, nil, series.Points{})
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
				if points, err = decodeChunks(ctx, batch, nil, points); err == nil && !yield(series.Part[series.Points]{StreamIndex: page.StreamIndex, Data: points}, nil) {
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
// With allowsRepeatedTimes, its segments can have RepeatsTimes.
func (r Reader) ScanBatches(ctx context.Context, ids []series.StreamID, interval series.Interval, allowsRepeatedTimes bool) iter.Seq2[series.Batch, error] {
	return task.Prefetch(ctx, r.scheduler, func(yield func(series.Batch, error) bool) {
		var segments []series.Segment
		var chunks []*pb.Chunk
		var buffers [2]series.Points
		pointCount, maxPointCount := 0, budget.ScaleBatch(ctx, scanBatchPoints)
		yieldBatch := func() bool {
			var timePrefixes [][]byte
			if allowsRepeatedTimes {
				timePrefixes = markRepeatedTimes(segments, chunks)
			}
			points, err := decodeChunks(ctx, chunks, timePrefixes, buffers[0])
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

// markRepeatedTimes sets RepeatsTimes in each of segments whose blocks encode their times as those of the previous one do.
// For each of chunks, which has the rows of segments, it returns the time prefix if that was compared equal, and otherwise nil.
func markRepeatedTimes(segments []series.Segment, chunks []*pb.Chunk) (timePrefixes [][]byte) {
	timePrefixes = make([][]byte, len(chunks))
	previousStart, start, row := 0, 0, 0
	for index := range segments {
		end := start
		for ; end < len(chunks) && row < segments[index].End; end++ {
			row += int(chunks[end].Count)
		}
		isRepeated := index > 0 && end-start == start-previousStart
		for position := start; position < end && isRepeated; position++ {
			previousPosition := position - start + previousStart
			chunk, previous, prefix := chunks[position], chunks[previousPosition], timePrefixes[previousPosition]
			if prefix == nil {
				prefix = codec.FindSharedTimePrefix(previous.Block, chunk.Block)
			}
			isRepeated = chunk.Count == previous.Count && chunk.SkipCount == previous.SkipCount && codec.HasTimePrefix(chunk.Block, prefix)
			timePrefixes[position] = prefix
		}
		if segments[index].RepeatsTimes = isRepeated; !isRepeated {
			clear(timePrefixes[start:end])
		}
		previousStart, start = start, end
	}
	return timePrefixes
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
// timePrefixes can be nil. It skips the times of each chunk that has an element in it.
func decodeChunks(ctx context.Context, chunks []*pb.Chunk, timePrefixes [][]byte, reuse series.Points) (series.Points, error) {
	count := countPoints(chunks)
	if count > cap(reuse.Times) {
		capacity := max(count, min(2*cap(reuse.Times), 2*scanBatchPoints))
		reuse = series.Points{Times: make([]int64, capacity), Values: make([]float64, capacity)}
	}
	points := reuse.Slice(0, count)
	if count <= decodeTaskPoints {
		return points, decodeChunksInto(chunks, timePrefixes, points)
	}
	starts := []int{0}
	var destinations []series.Points
	for rest, start := points, 0; start < len(chunks); {
		var destination series.Points
		batch, _ := splitChunks(chunks[start:], decodeTaskPoints)
		destination, rest = splitPoints(rest, countPoints(batch))
		start += len(batch)
		starts, destinations = append(starts, start), append(destinations, destination)
	}
	err := admission.RunBulk(ctx, len(destinations), func(_ context.Context, index int) error {
		return decodeChunksInto(chunks[starts[index]:starts[index+1]], timePrefixes[min(starts[index], len(timePrefixes)):], destinations[index])
	})
	if err != nil {
		return points, series.AsError(err)
	}
	return points, nil
}

func decodeChunksInto(chunks []*pb.Chunk, timePrefixes [][]byte, rest series.Points) error {
	for index, chunk := range chunks {
		var destination series.Points
		destination, rest = splitPoints(rest, int(chunk.Count))
		if len(chunk.Block) == 0 {
			if !chunk.CopyColumns(destination) {
				return series.Errorf(series.CodeDataLoss, "chunk of %d points has %d bytes of times", chunk.Count, len(chunk.Times))
			}
			continue
		}
		skippedBytes := 0
		if index < len(timePrefixes) {
			skippedBytes = len(timePrefixes[index])
		}
		if err := decodeBlock(chunk, skippedBytes, destination); err != nil {
			return err
		}
	}
	return nil
}

// decodeBlock fills destination, which has chunk.Count points. If timePrefixBytes is not 0, it omits the times.
func decodeBlock(chunk *pb.Chunk, timePrefixBytes int, destination series.Points) (err error) {
	var count int
	if timePrefixBytes > 0 {
		count, err = codec.DecodeValues(chunk.Block, timePrefixBytes, int(chunk.SkipCount), destination.Values)
	} else if chunk.BlockCount > 0 {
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
