package node

import (
	"sync"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

const (
	// A step reads about replayStepBytes, and then flushes. This memory is apart
	// from the buffer limit: new writes cannot flush before the replay ends, so
	// they must not be able to starve it.
	replayStepBytes = 48 << 20
	// A step cannot end inside a block, so it receives only one block above largeBlockBytes at a time.
	largeBlockBytes = 4 << 20

	// The estimated memory of each item of a block, once it is parsed and a flush has indexed it.
	replayedStreamBytes   = 1024
	replayedDeltaBytes    = 192
	replayedChunkBytes    = 384
	replayedDeletionBytes = 96
)

// replayStepSize ends a step whose blocks compress very well. See journal/decoded-size.md.
var replayStepSize = record.DecodedSize{PointCount: 64 << 20, MemoryBytes: 96 << 20}

// replayStep is the size of the whole blocks that the concurrent reads of one step have received.
type replayStep struct {
	largeBlockMutex sync.Mutex // Precedes mutex.

	mutex      sync.Mutex
	blockBytes int
	decoded    record.DecodedSize
}

func (s *replayStep) addBlock(blockBytes int, decoded record.DecodedSize) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blockBytes += blockBytes
	s.decoded.Add(decoded)
}

func (s *replayStep) isFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blockBytes >= replayStepBytes || s.decoded.Reaches(replayStepSize)
}

// rangeRead collects the deltas of one range in a step.
type rangeRead struct {
	step   *replayStep
	deltas writebuffer.Deltas
	err    error
	// partBytes is what has arrived of an incomplete block.
	partBytes     int
	hasLargeBlock bool // The read holds largeBlockMutex.
}

// addResponse reports whether the read should continue.
func (r *rangeRead) addResponse(response *pb.ReadSliceResponse) bool {
	if len(response.BlockPart) > 0 {
		return r.addPart(len(response.BlockPart))
	}
	defer r.endBlock()
	for _, block := range response.Blocks {
		r.err = r.addBlock(block)
		if r.err != nil {
			return false
		}
	}
	return !r.step.isFull()
}

// addPart returns false if the block turns out to be large, and the step has no room for it.
func (r *rangeRead) addPart(size int) bool {
	r.partBytes += size
	if r.partBytes < largeBlockBytes || r.hasLargeBlock {
		return true
	}
	r.step.largeBlockMutex.Lock()
	r.hasLargeBlock = true
	return !r.step.isFull()
}

func (r *rangeRead) endBlock() {
	if r.hasLargeBlock {
		r.step.largeBlockMutex.Unlock()
	}
	r.partBytes, r.hasLargeBlock = 0, false
}

func (r *rangeRead) addBlock(block []byte) error {
	var decoded record.DecodedSize
	err := segment.VisitDeltas(block, func(id series.StreamID, delta memtable.Delta) {
		previous := r.deltas[id]
		if previous == nil {
			decoded.MemoryBytes += replayedStreamBytes
		}
		decoded.Add(measureDelta(delta))
		r.deltas[id] = append(previous, delta)
	})
	r.step.addBlock(len(block), decoded)
	return err
}

func measureDelta(delta memtable.Delta) record.DecodedSize {
	chunks := delta.Chunks()
	memoryBytes := replayedDeltaBytes + len(chunks)*replayedChunkBytes + len(delta.Deletions())*replayedDeletionBytes
	size := record.DecodedSize{MemoryBytes: int64(memoryBytes)}
	for index := range chunks {
		size.PointCount += int64(chunks[index].Count)
	}
	if stream := delta.Stream(); stream != nil {
		size.MemoryBytes += record.MeasureMetadata(stream.Name, stream.Tags)
	}
	return size
}
