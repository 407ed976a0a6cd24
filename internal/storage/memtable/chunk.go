package memtable

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// ChunkPoints is the number of points in a full chunk, and so in a typical leaf
// of the tree. It is not part of a stored format. See journal/decisions/write-buffer.md.
const ChunkPoints = 1024

// Chunk is an immutable multirun block, and the summary of its preferred versions.
type Chunk struct {
	summary.Summary
	Block []byte
}

// workspace is the temporary memory for the compression of the tails of one buffer.
type workspace struct {
	times  [ChunkPoints]int64
	values [ChunkPoints]float64
	runs   [ChunkPoints]series.RunID
	merger multirun.Merger
}

// encoder is the temporary memory of NewChunk.
type encoder struct {
	block     []byte
	preferred series.Points
}

var (
	workspaces = sync.Pool{New: func() any { return new(workspace) }}
	encoders   = sync.Pool{New: func() any { return new(encoder) }}
)

// NewChunk compresses 1 to codec.MaxPoints times that fit in a block.
func NewChunk(points multirun.Points) Chunk {
	buffers := encoders.Get().(*encoder)
	defer encoders.Put(buffers)
	preferred := points.SelectPreferred(&buffers.preferred)
	buffers.block = points.AppendBlock(buffers.block[:0], preferred)
	chunk := Chunk{Summary: summary.Compute(preferred.Times, preferred.Values), Block: bytes.Clone(buffers.block)}
	chunk.Conflicts = points.CountConflicts()
	return chunk
}

// Decode returns the preferred points of the chunk, in the memory of reuse if that is
// large enough. It fails if the block does not match the summary.
func (c *Chunk) Decode(reuse series.Points) (series.Points, error) {
	times, values, err := codec.Decode(multirun.GetPreferredBlock(c.Block), reuse.Times[:0], reuse.Values[:0])
	if err == nil && (uint64(len(times)) != c.Count || times[0] != c.First || times[len(times)-1] != c.Last || countAscending(times) != len(times)) {
		err = fmt.Errorf("block has %d points, of which %d ascend, from time %d to %d", len(times), countAscending(times), times[0], times[len(times)-1])
	}
	if err != nil {
		return series.Points{}, c.newDecodeError(err)
	}
	return series.Points{Times: times, Values: values}, nil
}

// DecodeVersions is Decode for all versions, or only for the preferred ones unless includesRuns.
func (c *Chunk) DecodeVersions(reuse multirun.Points, includesRuns bool) (multirun.Points, error) {
	if !includesRuns || !multirun.BlockHasRuns(c.Block) {
		points, err := c.Decode(series.Points{Times: reuse.Times, Values: reuse.Values})
		return multirun.Points{Times: points.Times, Values: points.Values, Runs: reuse.Runs[:0]}, err
	}
	points, err := multirun.DecodeBlock(c.Block, reuse)
	if err != nil {
		return multirun.Points{}, c.newDecodeError(err)
	}
	versionCount, timeCount := points.MeasurePrefix(codec.MaxPoints)
	if first, last := points.Times[0], points.Times[versionCount-1]; uint64(timeCount) != c.Count || first != c.First || last != c.Last || !slices.IsSorted(points.Times) {
		return multirun.Points{}, c.newDecodeError(fmt.Errorf("block has %d times from %d to %d, or they do not ascend", timeCount, first, last))
	}
	return points, nil
}

func (c *Chunk) newDecodeError(cause error) error {
	return series.Errorf(series.CodeDataLoss, "decode %d points from time %d to %d: %v", c.Count, c.First, c.Last, cause)
}

// appendChunks compresses points. It separates the points that are not
// later than the previous chunk, so that a few late points do not make the
// remaining ones overlap it.
func appendChunks(chunks []Chunk, points multirun.Points) []Chunk {
	lateCount := 0
	if len(chunks) > 0 {
		lateCount = points.CountBefore(chunks[len(chunks)-1].Last + 1)
	}
	late, later := points.Split(lateCount)
	for _, rest := range [...]multirun.Points{late, later} {
		for len(rest.Times) > 0 {
			count, _ := rest.MeasurePrefix(ChunkPoints)
			chunks = append(chunks, NewChunk(rest.Slice(0, count)))
			_, rest = rest.Split(count)
		}
	}
	return chunks
}

// decodeTail returns the sorted points of a tail of pointCount points, in the memory of the workspace.
func (w *workspace) decodeTail(tail []byte, pointCount int) series.Points {
	times, values := w.times[:pointCount], w.values[:pointCount]
	decodeTail(tail, times, values)
	return sortPoints(times, values)
}

// appendTailChunks compresses a tail of pointCount points.
func appendTailChunks(chunks []Chunk, tail []byte, pointCount int) []Chunk {
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	return appendChunks(chunks, multirun.NewOrdinary(space.decodeTail(tail, pointCount)))
}
