package subscriber

import (
	"bytes"
	"cmp"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

// rangeState is one range of a subscription. The Subscriber's mutex guards it.
type rangeState struct {
	index uint32
	ids   []series.StreamID
	// recorded is what the latest cursorDetail says. It never decreases, and never exceeds received.
	received, recorded position
	// The subscriber also has the mutations up to this epoch and sequence. A cursor has no room for them.
	epoch, sequence uint64
	// firstStamp is the progress at which the range first became live.
	firstStamp stamp.Stamp
	// While isLive is set, received and sequence can lag behind the progress of the range's link.
	isLive bool
}

// position is what a subscriber has of a range. The zero value starts now.
type position struct {
	after stamp.Stamp
	// catchUp, if not nil, has a later stamp than after.
	catchUp *catchUp
}

// catchUp says that the subscriber has the changes up to stamp of all keys before a time of the stream id. It is immutable.
type catchUp struct {
	stamp stamp.Stamp
	id    series.StreamID
	time  int64
}

// advance returns the position of a subscriber that also has all changes up to a stamp.
func (p position) advance(after stamp.Stamp) position {
	p.after = stamp.Max(p.after, after)
	if p.catchUp != nil && !p.after.Before(p.catchUp.stamp) {
		p.catchUp = nil
	}
	return p
}

func (r *rangeState) applyCatchUp(message *pb.CatchUp) {
	reached := stamp.FromMessage(message.Stamp)
	if len(message.Stream) == 0 {
		r.received = r.received.advance(reached)
	} else if id, err := uuid.FromBytes(message.Stream); err == nil {
		r.received.catchUp = &catchUp{stamp: reached, id: id, time: message.Time}
	}
}

func (c *catchUp) toMessage(rangeIndex uint32) *pb.CatchUp {
	return &pb.CatchUp{Range: rangeIndex, Stamp: c.stamp.ToMessage(), Stream: c.id[:], Time: c.time}
}

func (c *catchUp) includesKey(id series.StreamID, time int64) bool {
	return cmp.Or(bytes.Compare(id[:], c.id[:]), cmp.Compare(time, c.time)) < 0
}
