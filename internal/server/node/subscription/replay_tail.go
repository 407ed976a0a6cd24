package subscription

import (
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/server/node/replay"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// A subscriber that was more than maxTailBlocks segments behind the former owner receives the whole slice.
const maxTailBlocks = 8

// replayTail has the written timestamps of the last blocks that a range has replayed. A replay gives all blocks of a step
// one version, so its root does not show which part is new to a subscriber. It is immutable.
type replayTail struct {
	// epoch is that of the new owner.
	epoch uint64
	// baseVersion is that of the root before the replay.
	baseVersion tree.Version
	// blocks covers every replayed write after start.
	start  cluster.Position
	blocks []tailBlock
}

type tailBlock struct {
	end     cluster.Position
	written timeCover
}

// RecordReplay takes all blocks that a replay step has read from the pending slices of base, before it commits them.
func (l *Log) RecordReplay(base *cluster.Range, blocks []replay.Block) {
	var tail *replayTail
	if l.isRecording.Load() {
		// Without a tail, a catch-up only repeats more. The replay itself reports the damage.
		tail, _ = extendTail(l.getTail(base.Index), base, blocks)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := &l.ranges[base.Index]
	if status.tail = nil; status.epoch == base.Epoch && !status.wasSuspended {
		status.tail = tail
	}
}

// extendTail returns previous, which may be nil, with blocks appended.
func extendTail(previous *replayTail, base *cluster.Range, blocks []replay.Block) (*replayTail, error) {
	baseVersion, err := tree.GetVersion(base.Root)
	if err != nil {
		return nil, err
	}
	tail := &replayTail{epoch: base.Epoch, baseVersion: baseVersion}
	if previous != nil && previous.epoch == base.Epoch {
		tail = &replayTail{previous.epoch, previous.baseVersion, previous.start, slices.Clone(previous.blocks)}
	}
	for index, block := range blocks {
		added := tailBlock{end: block.End}
		if index >= len(blocks)-maxTailBlocks {
			err := segment.VisitDeltas(block.Data, func(_ series.StreamID, delta memtable.Delta) {
				for _, chunk := range delta.Chunks() {
					added.written.addInterval(series.Interval{Start: chunk.First, End: chunk.Last + 1})
				}
			})
			if err != nil {
				return nil, err
			}
		}
		tail.appendBlock(added)
	}
	return tail, nil
}

// appendBlock takes blocks in any order, because a step that failed is read again.
func (t *replayTail) appendBlock(added tailBlock) {
	if len(t.blocks) == maxTailBlocks {
		if t.start.Before(t.blocks[0].end) {
			t.start = t.blocks[0].end
		}
		t.blocks = slices.Delete(t.blocks, 0, 1)
	}
	t.blocks = append(t.blocks, added)
}

// coverFlushedWrites returns disjoint intervals in time order, with all points that root has and the subscriber of listing lacks. t may be nil.
func (t *replayTail) coverFlushedWrites(root []byte, listing *rangeListing) (written timeCover) {
	if t == nil || t.epoch != listing.Epoch || listing.position == (cluster.Position{}) || listing.position.Before(t.start) || t.baseVersion > listing.versions.Since {
		return timeCover{series.AllTime}
	}
	if !tree.PrecedesEpoch(root, listing.Epoch) {
		written = slices.Clone(listing.ownWrites.written)
	}
	for _, block := range t.blocks {
		if listing.position.Before(block.end) {
			written = append(written, block.written...)
		}
	}
	return written.closeGaps()
}

func (l *Log) getTail(rangeIndex uint32) *replayTail {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ranges[rangeIndex].tail
}
