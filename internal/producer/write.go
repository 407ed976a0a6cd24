package producer

import (
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// Limits that keep the definition of a shard within those of a node.
const (
	maxShardColumns = 1 << 14
	maxShardBytes   = 4 << 20
)

// Write is a list of mutations that have one outcome. Each call of an Add
// method is atomic for each stream, up to batch.MaxPoints points of it.
// A Write must not be copied after such a call.
type Write struct {
	// Token identifies the write to the driver.
	Token any
	// Run is zero for ordinary points. Set it before any call of AddFrames.
	Run series.RunID
	// attempt is nil without a call of SetRequest.
	attempt *attempt

	// Submit takes over routing and parts.
	routing *Routing
	parts   partList

	blockBytes   int64
	offset       int64   // In the leadWindow.
	links        linkSet // Those that have had a part of it.
	submittedAt  time.Time
	pendingCount int
	mayBeStored  bool
	isCanceled   bool
	failure      *series.Error
}

// MakeWrite returns an empty Write that is encoded for routing. An outdated routing only costs time.
func MakeWrite(routing *Routing, token any) Write { return Write{Token: token, routing: routing} }

// AddFrames encodes frames, which have the columns of layout. It does not retain them.
func (w *Write) AddFrames(layout *Layout, frames batch.Frames) {
	for _, s := range layout.getShards(w.routing) {
		w.addShardFrames(s, frames)
	}
}

// addShardFrames divides frames that exceed one block by column, which keeps them
// atomic for each stream. It divides them by time only if a single column exceeds a block.
func (w *Write) addShardFrames(s *shard, frames batch.Frames) {
	frameCount, framesPerBlock := len(frames.Times), batch.MaxPoints/len(s.columns)
	hasTooManyPoints := frameCount > framesPerBlock && frameCount <= batch.MaxPoints
	if hasTooManyPoints || len(s.columns) > maxShardColumns || s.sizeBytes > maxShardBytes {
		halves := s.getHalves()
		w.addShardFrames(&halves[0], frames)
		w.addShardFrames(&halves[1], frames)
		return
	}
	for start := 0; start < frameCount; start += framesPerBlock {
		end := min(start+framesPerBlock, frameCount)
		content := &payload{block: batch.Encode(frames.Slice(start, end), s.columns)}
		if !w.Run.IsZero() {
			content.kind, content.run = pb.Mutation_KIND_RUN_POINTS, w.Run
		}
		w.addPayload(s, content)
	}
}

// AddDeletion adds a deletion from the only stream of layout. interval is nil for KIND_DELETE_STREAM.
// id is random. It makes the retries of the deletion one deletion to undo.
func (w *Write) AddDeletion(layout *Layout, kind pb.Mutation_Kind, interval *pb.Interval, id uint64) {
	w.addPayload(layout.getShards(w.routing)[0], &payload{kind: kind, interval: interval, deletionID: id})
}

func (w *Write) addPayload(s *shard, content *payload) {
	if w.attempt != nil && content.block != nil {
		content.requestIndex = w.attempt.addBlock(s, content.block)
	}
	content.shard, content.referenceCount = s, 1
	w.blockBytes += int64(len(content.block))
	w.parts.pushBack(&part{payload: content, shard: s, write: w})
}

// Err returns nil if the write is durable, and otherwise a *series.Error. Call it after CompleteWrite.
func (w *Write) Err() error {
	if w.failure == nil {
		return nil
	}
	failure := *w.failure
	failure.MayBeStored = w.mayBeStored
	return &failure
}
