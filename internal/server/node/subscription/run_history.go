package subscription

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// A list of runWrite that reaches either limit loses its older half. It covers 1 to 2 s of single frames at 60 Hz.
const (
	maxRecentWrites = 128
	maxRecentTimes  = 1024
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

// prepend returns the list with a newer write. It retains times.
func (w *runWrite) prepend(run series.RunID, times []int64) *runWrite {
	added := w.link(run, times)
	if added.writeCount < maxRecentWrites && added.timeCount < maxRecentTimes {
		return added
	}
	var kept []*runWrite
	forgotten := added
	for ; len(kept) < maxRecentWrites/2 && added.timeCount-forgotten.timeCount+len(forgotten.times) <= maxRecentTimes/2; forgotten = forgotten.previous {
		kept = append(kept, forgotten)
	}
	shortened := &runWrite{lastTime: math.MinInt64, lastForgottenTime: max(forgotten.lastTime, forgotten.lastForgottenTime)}
	for _, write := range slices.Backward(kept) {
		shortened = shortened.link(write.run, write.times)
	}
	return shortened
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
}

// isCompleteFrom reports whether h.writes decide which run is preferred at time and later.
func (h *runHistory) isCompleteFrom(time int64) bool {
	return time > max(h.lastStoredTime, h.writes.getLastForgottenTime())
}
