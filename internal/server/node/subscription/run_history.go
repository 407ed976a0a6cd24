package subscription

import (
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// A list of runWrite that reaches either limit loses its older half. It covers 1 to 2 s of single frames at 60 Hz.
const (
	maxRecentWrites = 128
	maxRecentTimes  = 1024
)

const (
	// A point counts as one in the future if it is maxClockLead ahead of the node's clock. That affects only the number of reads.
	maxClockLead = time.Second
	// A write that is at most liveSpan before a gap is no backlog.
	liveSpan = time.Minute
)

// runWrite is an immutable list of the latest writes of runs to a stream, newest first.
// The streams that have received the same writes share one. Nil is the empty list.
type runWrite struct {
	run      series.RunID
	times    []int64 // They strictly increase.
	previous *runWrite
	// These fields describe the whole list. lastForgottenTime is the latest time of the writes that it has lost.
	writeCount, timeCount       int
	lastTime, lastForgottenTime int64
}

func (w *runWrite) getLastForgottenTime() int64 {
	if w == nil {
		return math.MinInt64
	}
	return w.lastForgottenTime
}

// findPreferred returns those of times at which no write of the list has a lower run than run. It may return times itself.
func (w *runWrite) findPreferred(run series.RunID, times []int64) []int64 {
	for ; w != nil && len(times) > 0 && w.lastTime >= times[0]; w = w.previous {
		isTaken := func(time int64) bool {
			_, isFound := slices.BinarySearch(w.times, time)
			return isFound
		}
		if w.run.Compare(run) < 0 && slices.ContainsFunc(times, isTaken) {
			times = slices.DeleteFunc(slices.Clone(times), isTaken)
		}
	}
	return times
}

// prepend returns the list with a newer write, and the list of the writes that it has lost. It retains times.
func (w *runWrite) prepend(run series.RunID, times []int64) (_, forgotten *runWrite) {
	added := w.link(run, times)
	if added.writeCount < maxRecentWrites && added.timeCount < maxRecentTimes {
		return added, nil
	}
	var kept []*runWrite
	forgotten = added
	for ; len(kept) < maxRecentWrites/2 && added.timeCount-forgotten.timeCount+len(forgotten.times) <= maxRecentTimes/2; forgotten = forgotten.previous {
		kept = append(kept, forgotten)
	}
	shortened := &runWrite{lastTime: math.MinInt64, lastForgottenTime: max(forgotten.lastTime, forgotten.lastForgottenTime)}
	for _, write := range slices.Backward(kept) {
		shortened = shortened.link(write.run, write.times)
	}
	return shortened, forgotten
}

func (w *runWrite) link(run series.RunID, times []int64) *runWrite {
	added := &runWrite{run: run, times: times, previous: w, writeCount: 1, timeCount: len(times),
		lastTime: times[len(times)-1], lastForgottenTime: w.getLastForgottenTime()}
	if w != nil {
		added.writeCount, added.timeCount, added.lastTime = w.writeCount+1, w.timeCount+len(times), max(w.lastTime, added.lastTime)
	}
	return added
}

// runHistory is what a session knows about the runs of a stream since the last mutation of another kind.
type runHistory struct {
	writes *runWrite
	// The stream has no point after lastStoredTime apart from writes. It is series.EndOfTime until the session has read it.
	lastStoredTime int64
	// The stream has no point in gap apart from writes. It is empty unless a read has found a point in the future, at which it ends.
	gap series.Interval
}

// isCompleteAt reports whether h.writes decide which run is preferred at times, which increase.
func (h *runHistory) isCompleteAt(times []int64) bool {
	return times[0] > max(h.lastStoredTime, h.writes.getLastForgottenTime()) || times[0] >= h.gap.Start && times[len(times)-1] < h.gap.End
}

// isInOrder reports whether a write that starts at timestamp follows the others, apart from those in the future.
func (h *runHistory) isInOrder(timestamp int64) bool {
	isBeforeFuture := h.gap != series.Interval{} && timestamp < h.gap.End && timestamp+int64(liveSpan) >= h.gap.Start
	return h.writes == nil || timestamp > h.writes.lastTime || isBeforeFuture
}

// shortenGap makes the gap start after the forgotten writes in it.
func (h *runHistory) shortenGap(forgotten *runWrite) {
	for ; forgotten != nil && h.gap.Start < h.gap.End; forgotten = forgotten.previous {
		if count, _ := slices.BinarySearch(forgotten.times, h.gap.End); count > 0 {
			h.gap.Start = max(h.gap.Start, forgotten.times[count-1]+1)
		}
	}
}

// addGap takes the gap of a read. A later snapshot has more of the live points, whose writes can still follow.
func (h *runHistory) addGap(gap series.Interval) {
	if gap.End == h.gap.End {
		gap.Start = min(gap.Start, h.gap.Start)
	}
	h.gap = gap
}
