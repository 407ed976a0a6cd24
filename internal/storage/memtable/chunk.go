package memtable

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// ChunkPoints is the number of points in a full chunk, and so in a typical leaf
// of the tree. It is not part of a stored format. See journal/decisions/write-buffer.md.
const ChunkPoints = 1024

// Chunk is an immutable compressed run of points with strictly increasing times.
type Chunk struct {
	summary.Summary
	Block []byte
}

// workspace is the temporary memory for the compression of one chunk.
type workspace struct {
	times  [ChunkPoints]int64
	values [ChunkPoints]float64
}

var (
	workspaces   = sync.Pool{New: func() any { return new(workspace) }}
	blockBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// NewChunk compresses 1 to codec.MaxPoints points with strictly increasing times.
func NewChunk(times []int64, values []float64) Chunk {
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	*buffer = codec.Append((*buffer)[:0], times, values)
	return Chunk{Summary: summary.Compute(times, values), Block: bytes.Clone(*buffer)}
}

// Decode returns the points of the chunk, in the memory of reuse if that is
// large enough. It fails if the block does not match the summary.
func (c *Chunk) Decode(reuse series.Points) (series.Points, error) {
	times, values, err := codec.Decode(c.Block, reuse.Times[:0], reuse.Values[:0])
	if err == nil && (uint64(len(times)) != c.Count || times[0] != c.First || times[len(times)-1] != c.Last || countAscending(times) != len(times)) {
		err = fmt.Errorf("block has %d points, of which %d ascend, from time %d to %d", len(times), countAscending(times), times[0], times[len(times)-1])
	}
	if err != nil {
		return series.Points{}, series.Errorf(series.CodeDataLoss, "decode %d points from time %d to %d: %v", c.Count, c.First, c.Last, err)
	}
	return series.Points{Times: times, Values: values}, nil
}

// appendChunks compresses sorted points. It separates the points that are not
// later than the previous chunk, so that a few late points do not make the
// remaining ones overlap it.
func appendChunks(chunks []Chunk, points series.Points) []Chunk {
	lateCount := 0
	if len(chunks) > 0 {
		lateCount = points.CountThrough(chunks[len(chunks)-1].Last)
	}
	if lateCount > 0 {
		chunks = append(chunks, NewChunk(points.Times[:lateCount], points.Values[:lateCount]))
	}
	if lateCount < len(points.Times) {
		chunks = append(chunks, NewChunk(points.Times[lateCount:], points.Values[lateCount:]))
	}
	return chunks
}

// appendTailChunks compresses a tail of pointCount points.
func appendTailChunks(chunks []Chunk, tail []byte, pointCount int) []Chunk {
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	times, values := space.times[:pointCount], space.values[:pointCount]
	decodeTail(tail, times, values)
	return appendChunks(chunks, sortPoints(times, values))
}
