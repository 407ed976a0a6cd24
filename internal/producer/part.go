package producer

import (
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// partOverheadBytes is the memory of a part besides its point block.
const partOverheadBytes = 192

// payload is the content of a mutation. The parts into which a route change
// divides the mutation share it. Only referenceCount changes.
type payload struct {
	kind           pb.Mutation_Kind
	referenceCount int32
	interval       *pb.Interval
	deletionID     uint64
	requestIndex   uint32 // Among the point blocks of a Write with an attempt.
	run            series.RunID
	block          []byte
	shard          *shard // The columns of block.
}

// part is one mutation of the write protocol: the columns of a payload that are in a shard.
type part struct {
	// payload and shard are nil once the part is released.
	payload *payload
	shard   *shard
	// write is also nil if the part is detached: it expired or moved after it was
	// sent. It then stays in its link only until the session counts it or ends.
	write *Write
	// sequence orders the parts of a stream. A route change preserves it.
	sequence uint64
	// firstShard is the shard of the first transmission with an unknown outcome, or nil.
	firstShard *shard
	// minCommittedSequence precedes the records of all such transmissions at the epochs of firstShard.
	minCommittedSequence uint64
	committedSequence    uint64 // That of the session at its last transmission.
	isNumbered           bool   // Its last transmission had sequence as its number.
	isSent               bool   // The node may acknowledge it.
	isJoined             bool   // It was sent in the same mutation as the previous part.
	isExpired            bool
	isIndexed            bool // In the rangeIndex of its link, if that has one.
	// sentPoints is its charge against maxChannelPoints while it is sent.
	sentPoints int32

	previous, next *part
}

// estimateBlockBytes returns the approximate size of the point block that is sent for p.
func (p *part) estimateBlockBytes() int64 {
	size := int64(len(p.payload.block))
	if p.shard == p.payload.shard {
		return size
	}
	// The timestamps, which are not divided, count as one more column.
	return size * int64(len(p.shard.columns)+1) / int64(len(p.payload.shard.columns)+1)
}

// isDivided reports whether the block of p must be encoded again, because p has only some of its columns.
func (p *part) isDivided() bool { return len(p.shard.columns) < len(p.payload.shard.columns) }

func (p *part) countPoints() int64 {
	pointCount, _ := batch.Measure(p.payload.block, len(p.shard.columns))
	return pointCount
}

func (p *part) markMayBeStored() {
	if p.write != nil {
		p.write.mayBeStored = true
	}
}

// derivePart returns a new part for subset, which has columns of parent.
func (q *Queue) derivePart(parent *part, subset *shard) *part {
	parent.write.pendingCount++
	parent.payload.referenceCount++
	q.bufferedBytes += partOverheadBytes
	return &part{
		payload: parent.payload, shard: subset, write: parent.write, sequence: parent.sequence,
		firstShard: parent.firstShard, minCommittedSequence: parent.minCommittedSequence,
	}
}

// releasePart removes the accounting of a part that is in no list.
func (q *Queue) releasePart(p *part) {
	q.bufferedBytes -= partOverheadBytes
	p.payload.referenceCount--
	if p.payload.referenceCount == 0 {
		q.bufferedBytes -= int64(len(p.payload.block))
	}
	if p.write != nil {
		q.releaseWrite(p.write)
	}
	*p = part{} // A rangeIndex can still refer to p.
}

// partList is an intrusive doubly linked list, which needs no allocation of its own.
type partList struct {
	first, last *part
	length      int
}

func (l *partList) pushBack(p *part) { l.insertAfter(p, l.last) }

// insertAfter inserts p at the front if predecessor is nil.
func (l *partList) insertAfter(p, predecessor *part) {
	p.previous = predecessor
	if predecessor == nil {
		p.next, l.first = l.first, p
	} else {
		p.next, predecessor.next = predecessor.next, p
	}
	if p.next == nil {
		l.last = p
	} else {
		p.next.previous = p
	}
	l.length++
}

func (l *partList) remove(p *part) {
	if p.previous == nil {
		l.first = p.next
	} else {
		p.previous.next = p.next
	}
	if p.next == nil {
		l.last = p.previous
	} else {
		p.next.previous = p.previous
	}
	p.previous, p.next = nil, nil
	l.length--
}
