package simulation

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/subscriber"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

const (
	checkDelivery        = "a subscriber has every write before its cursor, and reaches the stored state"
	countDetailedCursors = "cursors within a catch-up"
)

// streamMirror is what a subscriber has received of a stream. Its arrays have an element for each timestamp.
type streamMirror struct {
	*stream
	content model.Content
	// positions has the latest write that any received mutation can be, and contentPositions that of the last one.
	positions, contentPositions [model.TimeCount]cluster.Position
	// A catch-up can repeat a deletion. The point must be back once its cursor passes the stamp in deletionBounds.
	deletionBounds [model.TimeCount]stamp.Stamp
}

// obligation has, for each mirror, writes that have stamps below bound. A position would not
// identify them, because a restore can add writes before it that a seal had discarded.
type obligation struct {
	bound  stamp.Stamp
	writes []*lastWrites
}

// lastWrites has the last write of each timestamp of a stream, or nil.
type lastWrites [model.TimeCount]*journaledWrite

func (s *subscriberClient) applyMutation(mirror *streamMirror, received model.Mutation) {
	s.cluster.count("delivered mutations")
	mirror.content.Apply(received)
	var sources lastWrites
	for _, write := range mirror.writes {
		if write.mutation.Value == received.Value && s.cluster.checker.isReplayed(mirror.stream, write) {
			sources.addWrite(write)
		}
	}
	for time, source := range sources {
		if received.Times>>time&1 == 0 {
			continue
		}
		mirror.contentPositions[time], mirror.deletionBounds[time] = cluster.Position{}, stamp.Stamp{}
		if received.Value == 0 {
			mirror.deletionBounds[time] = s.getStampBound()
		} else if source == nil {
			s.cluster.Fail(checkDelivery, "stream %d has no write of the received %+v", mirror.index, received)
		}
		if source != nil {
			mirror.contentPositions[time] = source.position
		}
		if mirror.positions[time].Before(mirror.contentPositions[time]) {
			mirror.positions[time] = mirror.contentPositions[time]
		}
	}
}

func (w *lastWrites) addWrite(write *journaledWrite) {
	for time := range w {
		if write.mutation.Times>>time&1 == 1 {
			w[time] = write
		}
	}
}

// getStampBound returns the highest stamp that any node can have issued.
func (s *subscriberClient) getStampBound() (bound stamp.Stamp) {
	c := s.cluster
	for _, r := range c.GetState().Ranges {
		bound.EpochSum += r.Epoch
	}
	for _, host := range c.Hosts {
		bound.Time = max(bound.Time, virtual.StartTime.Add(c.Now()+host.maxClockOffset+time.Millisecond).UnixNano())
	}
	return bound
}

func (s *subscriberClient) addObligation() {
	added := obligation{bound: s.getStampBound()}
	for _, mirror := range s.mirrors {
		added.writes = append(added.writes, s.findLastWrites(mirror.stream, mirror.visiblePosition))
	}
	s.obligations = append(s.obligations, added)
}

// findLastWrites omits the deletions in a stream that does not exist, which are not delivered.
func (s *subscriberClient) findLastWrites(target *stream, position cluster.Position) *lastWrites {
	writes, exists := new(lastWrites), false
	for _, write := range target.writes[:target.countWritesUpTo(position)] {
		if s.cluster.checker.isReplayed(target, write) && (exists || write.mutation.Value != 0) {
			writes.addWrite(write)
			exists = write.mutation != model.Mutation{Times: model.AllTimes}
		}
	}
	return writes
}

func (s *subscriberClient) parseCursor(text string) subscriber.Cursor {
	cursor, err := subscriber.ParseCursor(s.config.ClusterID, text)
	s.cluster.requireNoError(err)
	return cursor
}

// checkCursor compares each key with the writes before the stamp that cursor gives it.
func (s *subscriberClient) checkCursor(previous, cursor subscriber.Cursor) {
	s.cluster.count("checked cursors")
	isDetailed := false
	for index, mirror := range s.mirrors {
		for time := range model.TimeCount {
			reached := cursor.GetStamp(mirror.rangeIndex, mirror.ID, firstTime+int64(time))
			if earlier := previous.GetStamp(mirror.rangeIndex, mirror.ID, firstTime+int64(time)); reached.Before(earlier) {
				s.cluster.Fail(checkDelivery, "the stamp of stream %d at time=%d falls from %+v to %+v", mirror.index, time, earlier, reached)
			}
			isDetailed = isDetailed || reached != cursor.Stamp
			s.checkKey(index, time, reached)
		}
	}
	if isDetailed {
		s.cluster.count(countDetailedCursors)
	}
}

func (s *subscriberClient) checkKey(mirrorIndex, time int, reached stamp.Stamp) {
	count := sort.Search(len(s.obligations), func(index int) bool { return !s.obligations[index].bound.Before(reached) })
	if count == 0 {
		return
	}
	mirror, write := s.mirrors[mirrorIndex], s.obligations[count-1].writes[mirrorIndex][time]
	if write == nil || write.sentAt <= s.startedAt {
		return
	}
	isStale := mirror.content[time] != write.mutation.Value && mirror.contentPositions[time].Before(write.position)
	isMissing := mirror.positions[time].Before(write.position) || (isStale && mirror.deletionBounds[time].Before(reached))
	if isMissing && !s.isDeletedAfter(mirror, write.position) {
		s.cluster.Fail(checkDelivery, "at the stamp %+v, %s", reached, mirror.describeMissingWrite(time, write))
	}
}

// isDeletedAfter reports that a node may skip the writes up to position, and only deliver the deletion of the stream.
func (s *subscriberClient) isDeletedAfter(m *streamMirror, position cluster.Position) bool {
	return slices.ContainsFunc(m.writes[m.countWritesUpTo(position):], func(write *journaledWrite) bool {
		return write.mutation == model.Mutation{Times: model.AllTimes} && s.cluster.checker.isReplayed(m.stream, write)
	})
}

func (m *streamMirror) describeMissingWrite(time int, write *journaledWrite) string {
	return fmt.Sprintf("stream %d has value=%d at time=%d, and lacks %+v at %v", m.index, m.content[time], time, write.mutation, write.position)
}

// describeDifference compares the mirrors with the roots, which must hold every write.
func (s *subscriberClient) describeDifference() string {
	if len(s.cursors) == 0 {
		return "the subscription has not started"
	}
	for _, mirror := range s.mirrors {
		flushed := s.findLastWrites(mirror.stream, s.cluster.GetState().Ranges[mirror.rangeIndex].Flushed)
		for time, expected := range s.cluster.checker.readRoot(mirror.stream) {
			if write := flushed[time]; write != nil && write.sentAt > s.startedAt && mirror.positions[time].Before(write.position) {
				return mirror.describeMissingWrite(time, write)
			}
			if actual := mirror.content[time]; actual != expected && mirror.positions[time] != (cluster.Position{}) {
				return fmt.Sprintf("stream %d has value=%d at time=%d, expected %d", mirror.index, actual, time, expected)
			}
		}
	}
	return ""
}
