package replay

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

const (
	// A step reads up to about defaultStepBytes, and then flushes. The memory of two
	// steps is apart from the buffer limit: new writes cannot flush before the replay
	// ends, so they must not be able to starve it.
	defaultStepBytes = 32 << 20
	// sliceCostBytes is the memory for flushing a range, however few mutations it has. Each slice counts, which also bounds the reads of a step.
	sliceCostBytes = 16 << 10

	// The estimated memory of each item of a block, once it is parsed and a flush has indexed it.
	replayedStreamBytes   = 1024
	replayedDeltaBytes    = 192
	replayedChunkBytes    = 384
	replayedDeletionBytes = 96
)

// GetStepBytes returns the Config.StepBytes of a node. Each step rewrites the edge of each of its streams, so a node with more memory takes fewer.
func GetStepBytes(bufferLimitBytes int64) int64 {
	return min(max(bufferLimitBytes/(16*defaultStepBytes), 1), 4) * defaultStepBytes
}

// replayStepSize, for each defaultStepBytes of its limit, ends a step whose blocks compress very well. See journal/decisions/decoded-size.md.
var replayStepSize = record.DecodedSize{PointCount: 64 << 20, MemoryBytes: 48 << 20}

// replayStep is the size of the blocks that the concurrent reads of one step have received or begun.
type replayStep struct {
	limitBytes int64

	mutex      sync.Mutex
	blockBytes int64
	decoded    record.DecodedSize
	// fixedBytes is the memory for the streams of the first block of each range, which a step needs however short it is.
	// It keeps further ranges out of the step, but ends no read: each step of a range rewrites the edges of all its streams.
	fixedBytes int64
}

// add reports whether the step had room before the call.
func (s *replayStep) add(blockBytes int64, decoded record.DecodedSize) (hadRoom bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hadRoom = !s.exceedsLimit(0)
	s.blockBytes += blockBytes
	s.decoded.Add(decoded)
	return hadRoom
}

func (s *replayStep) addFixedBytes(sizeBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fixedBytes += sizeBytes
}

// isFull reports whether the step has no room for a further block.
func (s *replayStep) isFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.exceedsLimit(0)
}

func (s *replayStep) hasRoomForRange() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.exceedsLimit(s.fixedBytes)
}

// exceedsLimit requires the mutex.
func (s *replayStep) exceedsLimit(addedMemoryBytes int64) bool {
	factor := max(s.limitBytes/defaultStepBytes, 1)
	limit := record.DecodedSize{PointCount: factor * replayStepSize.PointCount, MemoryBytes: factor*replayStepSize.MemoryBytes - addedMemoryBytes}
	return s.blockBytes >= s.limitBytes || s.decoded.Reaches(limit)
}

// Block is the mutations of a range in some records of a slice.
type Block struct {
	// End is at least the position of each of those records.
	End  cluster.Position
	Data []byte
}

// rangeRead collects the deltas of one range in a step.
type rangeRead struct {
	step   *replayStep
	deltas writebuffer.Deltas
	blocks []Block
	err    error
	// sizeBytes is the size of the blocks in deltas, plus sliceCostBytes for each slice.
	sizeBytes int64
	// reservedBytes is the size of a block that the step counts, although only parts of it have arrived.
	reservedBytes int64
}

func (r *rangeRead) addSliceCost() {
	r.step.add(sliceCostBytes, record.DecodedSize{})
	r.sizeBytes += sliceCostBytes
}

// addResponse takes a response for the slice of epoch, and reports whether the read should continue.
func (r *rangeRead) addResponse(epoch uint64, response *pb.ReadSliceResponse) bool {
	if len(response.BlockPart) > 0 {
		return r.reserveBlock(response.BlockBytes)
	}
	for index, block := range response.Blocks {
		lastSequence := response.Span.GetLast()
		if index < len(response.BlockEnds) {
			lastSequence = response.BlockEnds[index]
		}
		r.blocks = append(r.blocks, Block{cluster.Position{Epoch: epoch, Sequence: lastSequence}, block})
		r.err = r.addBlock(block)
		if r.err != nil {
			return false
		}
	}
	return !r.step.isFull()
}

// reserveBlock decides at the first part of a block whether the step takes it: a step cannot end inside a block.
func (r *rangeRead) reserveBlock(blockBytes int64) bool {
	if r.reservedBytes > 0 {
		return true
	}
	r.reservedBytes = blockBytes
	return r.step.add(blockBytes, record.DecodedSize{})
}

func (r *rangeRead) addBlock(block []byte) error {
	var decoded record.DecodedSize
	knownCount := len(r.deltas)
	err := segment.VisitDeltas(block, func(id series.StreamID, delta memtable.Delta) {
		decoded.Add(measureDelta(delta))
		r.deltas[id] = append(r.deltas[id], delta)
	})
	if streamBytes := int64(len(r.deltas)-knownCount) * replayedStreamBytes; knownCount == 0 {
		r.step.addFixedBytes(streamBytes)
	} else {
		decoded.MemoryBytes += streamBytes
	}
	r.step.add(int64(len(block))-r.reservedBytes, decoded)
	r.sizeBytes += int64(len(block))
	r.reservedBytes = 0
	return err
}

func measureDelta(delta memtable.Delta) record.DecodedSize {
	chunks := delta.Chunks()
	memoryBytes := replayedDeltaBytes + len(chunks)*replayedChunkBytes + len(delta.Deletions())*replayedDeletionBytes
	size := record.DecodedSize{MemoryBytes: int64(memoryBytes)}
	for index := range chunks {
		size.PointCount += int64(chunks[index].Count)
	}
	for _, superseded := range delta.Superseded() {
		size.Add(measureDelta(superseded))
	}
	if stream := delta.Stream(); stream != nil {
		size.MemoryBytes += record.MeasureMetadata(stream.Name, stream.Tags)
	}
	if changes := delta.TagChanges(); changes != nil {
		size.MemoryBytes += record.MeasureMetadata("", changes)
	}
	for _, tag := range slices.Concat(delta.DiscardedMetadata(), delta.ReplacedTags()) {
		size.MemoryBytes += int64(unsafe.Sizeof(tag)) + int64(len(tag.Key)+len(tag.Value))
	}
	return size
}
