package rules

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// A derived stream gets its live points before those of its backlog, but an alarm moves only forward in time.
//
// Invariant: if inputs arrive in time order, each point that a derived stream lacks before its end is in a pending interval of it or of one of its upstreamIDs.

// reordering describes the writes that precede the end of a derived stream. number rises with each, and all are before end.
type reordering struct {
	number uint64
	end    int64
}

// publishProgress lets the alarms read the pending intervals, until its result is called.
func (r *derivedRunner) publishProgress() (withdraw func()) {
	r.outputIndexes = map[series.StreamID]int{}
	for index, planned := range r.instances {
		r.outputIndexes[planned.output.ID] = index
		r.progress[index].reordering = reordering{r.reorderCount.Add(1), r.progress[index].outputEnd} // It covers those of an earlier runner.
	}
	r.derived.Store(r)
	return func() { r.derived.Store(nil) }
}

// describeOutputs returns the first time from start on at which one of ids is pending or ends, and the union of their reorderings. r may be nil.
func (r *derivedRunner) describeOutputs(ids []series.StreamID, start int64) (pendingStart int64, last reordering) {
	if r == nil {
		return start, last
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pendingStart, last.end = series.EndOfTime, series.MinTime
	for _, id := range ids {
		progress := &r.progress[r.outputIndexes[id]]
		// The rest of deferred waits for status words, without which an alarm ignores a sample.
		for _, pending := range slices.Concat(progress.changed, progress.backlog, progress.failed, intervalSet{progress.liveJob, progress.backlogJob}) {
			if pending.End > start {
				pendingStart = min(pendingStart, max(pending.Start, start))
			}
		}
		// A query could otherwise find a later live point, whose backlog is not yet pending.
		pendingStart = min(pendingStart, widenInterval(series.Interval{End: progress.outputEnd}, maxTolerance).End)
		last = reordering{max(last.number, progress.reordering.number), max(last.end, progress.reordering.end)}
	}
	return pendingStart, last
}

// recordWrite precedes a write of the output of an instance. It returns its extent if it is a reordering. It requires the mutex.
func (r *derivedRunner) recordWrite(index int, times []int64) (reordered series.Interval) {
	progress, extent := &r.progress[index], series.Interval{Start: times[0], End: times[len(times)-1] + 1}
	if extent.Start < progress.outputEnd || progress.backlogJob != (series.Interval{}) { // A job of the backlog races with the live one.
		progress.reordering, reordered = reordering{r.reorderCount.Add(1), max(progress.reordering.end, extent.End)}, extent
	}
	progress.outputEnd = max(progress.outputEnd, extent.End)
	r.feed.tails[r.instances[index].output.ID].expectWrite(extent)
	return reordered
}

// recordOutcome precedes the end of a job. Its readers would otherwise have no pending interval until the subscription has reported a reordering.
func (r *derivedRunner) recordOutcome(ended job, reordered series.Interval, hasFailed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	output := r.feed.tails[ended.instance.output.ID]
	if hasFailed {
		r.progress[ended.index].failed.add(ended.interval)
		output.ownWrites = nil
	}
	for _, index := range output.readers {
		if reader := r.instances[index]; reordered.Start < reordered.End {
			r.progress[index].backlog.add(intersectIntervals(reader.addMargins(reordered), reader.rule.getStoredInterval()))
		}
	}
}

// selectUrgentPart returns the end of an interval of the backlog that a new alarm, or else any alarm, can wait for. Otherwise it returns all of it.
func selectUrgentPart(interval series.Interval, now time.Time) series.Interval {
	for _, age := range []time.Duration{maxJobSpan, maxClockOffset} {
		if start := now.Add(-age).UnixNano(); measureInterval(interval) > uint64(max(age, maxBatchedSpan)) && interval.Start < start && start < interval.End {
			return series.Interval{Start: start, End: interval.End}
		}
	}
	return interval
}
