package subscriber

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/stamp"
)

const (
	maxCursorLength = 4096
	// maxDetailBytes keeps a cursor within maxCursorLength. Beyond fullDetailBytes, it records only the oldest ranges.
	maxDetailBytes  = 3000
	fullDetailBytes = 2400
	// A cursor has at most maxRecordedCatchUps. A node continues those first, so each soon makes room for another.
	maxRecordedCatchUps = 16
	// While a range is not live, the detail is updated after each detailIntervalBytes of the other ranges.
	detailIntervalBytes = 256 << 10
	// An update visits every range, so it waits for detailBytesPerRange of responses, or for progressInterval.
	detailBytesPerRange = 128
)

// advanceCursor takes the link that has advanced. It requires the mutex.
func (s *Subscriber) advanceCursor(advanced *link) {
	lowest, hasWaitingRange := advanced.getLowestStamp(), false
	for _, other := range s.links {
		lowest = stamp.Min(lowest, other.getLowestStamp())
		hasWaitingRange = hasWaitingRange || other.lowestWaiting != stamp.End
	}
	s.cursor = s.cursor.advance(lowest)
	if s.isDetailDue(hasWaitingRange) && !s.cursor.Stamp.IsZero() {
		s.updateDetail()
	}
}

// isDetailDue requires the mutex.
func (s *Subscriber) isDetailDue(hasWaitingRange bool) bool {
	// The first intervals double, so that even a short connection records half of its progress.
	intervalBytes := min(detailBytesPerRange*len(s.ranges), s.recordedBytes)
	if !s.hasUnrecordedCatchUp {
		intervalBytes = max(intervalBytes, detailIntervalBytes)
	}
	return (s.hasUnrecordedCatchUp || hasWaitingRange) && (s.isDetailOld || s.unrecordedBytes >= intervalBytes)
}

// updateDetail records the progress that the stamp of the cursor does not show. It requires the mutex.
//
// No key gets an earlier stamp than it had. Otherwise a subscriber could receive an old value
// again, return to an earlier cursor, and never receive the write that replaced that value.
func (s *Subscriber) updateDetail() {
	s.recordedBytes += s.unrecordedBytes
	s.hasUnrecordedCatchUp, s.isDetailOld, s.unrecordedBytes = false, false, 0
	// All live ranges get the same stamp, so that they form few runs.
	lowestLive := stamp.End
	for _, current := range s.links {
		current.storePositions()
		if current.hasLiveRange {
			lowestLive = stamp.Min(lowestLive, current.progress)
		}
	}
	if s.recordPositions(s.planPositions(len(s.ranges), lowestLive), fullDetailBytes) {
		return
	}
	// The nodes catch up the oldest ranges in the order of their indexes, so this prefix grows.
	oldest := slices.MinFunc(s.ranges, func(a, b *rangeState) int { return stamp.Compare(a.received.after, b.received.after) })
	oldestOffset := slices.Index(s.ranges, oldest)
	if s.recordPositions(s.planPositions(oldestOffset+1, lowestLive), fullDetailBytes) {
		return
	}
	// A stamp that the whole prefix has reached only merges its runs.
	commonStamp := lowestLive
	for _, r := range s.ranges[:oldestOffset] {
		commonStamp = stamp.Min(commonStamp, r.received.after)
	}
	s.recordPositions(s.planPositions(oldestOffset+1, commonStamp), maxDetailBytes)
}

// planPositions returns the position to record for each range, with target for those that have reached it.
// After the first rangeCount, only the catch-ups that are already recorded advance.
func (s *Subscriber) planPositions(rangeCount int, target stamp.Stamp) []position {
	positions, catchUpCount := make([]position, len(s.ranges)), 0
	for offset, r := range s.ranges {
		next := r.recorded
		if next.catchUp != nil && r.received.after.Before(next.catchUp.stamp) {
			next.catchUp = r.received.catchUp
			catchUpCount++
		} else if next.catchUp != nil {
			next = next.advance(next.catchUp.stamp)
		}
		if offset < rangeCount && !r.received.after.Before(target) {
			next = next.advance(target)
		}
		positions[offset] = next
	}
	for offset, r := range s.ranges[:rangeCount] {
		if r.received.catchUp != nil && positions[offset].catchUp == nil && catchUpCount < maxRecordedCatchUps {
			positions[offset].catchUp = r.received.catchUp
			catchUpCount++
		}
	}
	return positions
}

// recordPositions puts positions into the cursor, unless they need more than maxBytes.
func (s *Subscriber) recordPositions(positions []position, maxBytes int) (fits bool) {
	detail := buildDetail(s.ranges, positions, s.cursor.Stamp)
	if len(detail.encoded) > maxBytes {
		return false
	}
	for offset, r := range s.ranges {
		r.recorded = positions[offset]
	}
	s.cursor = Cursor{detail: detail}.advance(s.cursor.Stamp)
	return true
}
