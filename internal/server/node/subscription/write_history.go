package subscription

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/series"
)

const (
	// A writeHistory has up to maxPeriods of periodDuration, which take at most 2 MiB.
	periodDuration = time.Second
	maxPeriods     = 3600
	// A timeCover has fewer than twice maxCoverIntervals, and closes the gaps of up to maxCoverGap.
	maxCoverIntervals = 16
	maxCoverGap       = uint64(time.Second)
)

// timeCover is a few intervals that contain all added ones, and possibly other times. They can overlap.
type timeCover []series.Interval

func (c *timeCover) addInterval(added series.Interval) {
	if count := len(*c); count > 0 {
		if merged := intervalset.MergeNearby([]series.Interval{(*c)[count-1], added}, maxCoverGap); len(merged) == 1 {
			(*c)[count-1] = merged[0]
			return
		}
	}
	if *c = append(*c, added); len(*c) >= 2*maxCoverIntervals {
		*c = c.closeGaps()
	}
}

// closeGaps returns at most maxCoverIntervals, which are disjoint and in time order, in the memory of c.
func (c timeCover) closeGaps() timeCover {
	merged := intervalset.MergeNearby(c, maxCoverGap)
	if len(merged) <= maxCoverIntervals {
		return merged
	}
	gaps := make([]uint64, len(merged)-1)
	for index := range gaps {
		gaps[index] = uint64(merged[index+1].Start - merged[index].End)
	}
	slices.SortFunc(gaps, func(a, b uint64) int { return cmp.Compare(b, a) })
	return intervalset.MergeNearby(merged, gaps[maxCoverIntervals-1])
}

// writeHistory records the timestamps that the writes of a journal had, for much longer than a Log has the writes themselves.
// The storage knows only the flush of a point. Without this, each catch-up would repeat all points since the last flush before its
// start. For a large range, that takes longer than the Log lasts, so the subscriber would never become live.
type writeHistory struct {
	// periods covers every write after start.
	start   stamp.Stamp
	periods []writePeriod
	block   batch.Block
}

// writePeriod has the writes after the previous one, up to end.
type writePeriod struct {
	startTime int64
	end       stamp.Stamp
	written   timeCover
}

func (h *writeHistory) addMutation(mutation writebuffer.Mutation, committed stamp.Stamp) {
	if !mutation.Kind.HasPoints() {
		return
	}
	written := series.AllTime
	if h.block.ParseTimes(mutation.Points, len(mutation.Columns.ListIDs())) == nil {
		written = series.Interval{Start: slices.Min(h.block.Times), End: slices.Max(h.block.Times) + 1}
	}
	h.block = batch.Block{Times: h.block.Times} // It must not retain the mutation.
	if count := len(h.periods); count == 0 || committed.Time-h.periods[count-1].startTime >= int64(periodDuration) {
		if count == maxPeriods {
			h.start, h.periods = h.periods[0].end, h.periods[1:]
		}
		h.periods = append(h.periods, writePeriod{startTime: committed.Time})
	}
	last := &h.periods[len(h.periods)-1]
	last.end = committed
	last.written.addInterval(written)
}

// coverWritesAfter returns disjoint intervals in time order. They are series.AllTime if after precedes the history.
func (h *writeHistory) coverWritesAfter(after stamp.Stamp) (written timeCover) {
	if after.Before(h.start) {
		return timeCover{series.AllTime}
	}
	first := sort.Search(len(h.periods), func(index int) bool { return after.Before(h.periods[index].end) })
	for _, period := range h.periods[first:] {
		for _, interval := range period.written {
			written.addInterval(interval)
		}
	}
	return written.closeGaps()
}

// ownWrites covers the timestamps of the writes that a subscriber lacks from the present owner of a range, up to the stamp of a catch-up.
type ownWrites struct {
	written timeCover
	// isOnlyChange means that the subscriber lacks neither an inherited write, nor a change that is not journaled.
	isOnlyChange bool
}

// findOwnWrites must follow the stamp of the catch-up, and needs a session.
func (l *Log) findOwnWrites(start rangeStart) ownWrites {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := &l.ranges[start.Range]
	return ownWrites{
		written:      l.history.coverWritesAfter(stamp.Max(start.after, status.start)),
		isOnlyChange: status.epoch == start.Epoch && status.suspensionCount == 0 && !start.after.Before(status.start),
	}
}
