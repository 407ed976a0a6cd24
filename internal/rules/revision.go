package rules

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// maxRescanAge bounds what an alarm reads without a reported write: after a deletion, after the loss of its cursor, and to find conflicts.
	maxRescanAge = 24 * time.Hour
	// A job of a revision covers at most maxRevisionStep. A long interval is divided into revisions of revisionSpan, which deliver their events separately.
	maxRevisionStep = time.Minute
	revisionSpan    = 5 * time.Minute
	// A job that follows one without a sample covers up to maxGapStep.
	maxGapStep = 15 * time.Minute
)

// revision evaluates an alarm again from the start of a changed interval, until its state equals the former one, or it reaches the last sample.
// Live jobs continue meanwhile. Its transitions then replace those of the history at once.
type revision struct {
	changed series.Interval
	// state and transitions are the result of the samples before next. Those before changed only set state.ViolationStart.
	next        int64
	state       alarmState
	transitions history
	isRunning   bool
	// isInGap is set if the last job had no sample.
	isInGap bool
	// hasReachedEnd is set once a job has extended to the last sample. The next one then suspends the live jobs, which would otherwise stay ahead.
	hasReachedEnd bool
}

// startRevision takes the start of the newest due interval, if there is one.
func (p *alarmProgress) startRevision() {
	rule := p.alarm.rule
	for p.revision == nil && len(p.due) > 0 {
		newest := p.due[len(p.due)-1]
		p.due = p.due[:len(p.due)-1]
		revisable := series.Interval{Start: p.state.HistoryStart, End: p.state.SampleTime + 1}
		p.hasIgnoredChange = p.hasIgnoredChange || max(newest.Start, p.state.ConditionStart) < min(newest.End, revisable.Start)
		p.changed.add(intersectIntervals(newest, series.Interval{Start: revisable.End, End: series.EndOfTime}))
		changed := intersectIntervals(newest, revisable)
		if changed.Start >= changed.End {
			continue
		}
		end := min(changed.End, changed.Start+int64(max(revisionSpan, 4*rule.getViolationSpan())))
		p.due.add(series.Interval{Start: end, End: changed.End})
		next := min(changed.Start, max(changed.Start-int64(rule.getViolationSpan()), p.state.ConditionStart))
		p.revision = &revision{changed: series.Interval{Start: changed.Start, End: end}, next: next, state: alarmState{SampleTime: next - 1}}
	}
}

// takeRevisionJob returns a job that needs a query. If isLive, it has set liveJob.
func (p *alarmProgress) takeRevisionJob(now time.Time) (interval series.Interval, isLive, exists bool) {
	p.releaseIntervals(now)
	p.startRevision()
	current := p.revision
	if current == nil || current.isRunning {
		return interval, false, false
	}
	step := maxRevisionStep
	if current.isInGap {
		step = maxGapStep
	}
	interval = series.Interval{Start: current.next, End: min(current.next+int64(step), p.state.SampleTime+1)}
	if current.next < current.changed.End { // The state is usually the former one at the first unchanged sample.
		interval.End = min(interval.End, current.changed.End+int64(lookback))
	}
	if interval.End > p.state.SampleTime {
		if isLive = current.hasReachedEnd; isLive && p.liveJob != (series.Interval{}) {
			return interval, false, false
		} else if isLive {
			p.liveJob = interval
		}
		current.hasReachedEnd = true
	}
	current.isRunning = true
	return interval, isLive, true
}

// cancelRevision makes its interval wait for another one.
func (p *alarmProgress) cancelRevision(now time.Time) {
	p.addLateInterval(p.revision.changed, now)
	p.revision = nil
}

// applyRevisedSamples continues the revision with the samples of its job, and returns its events if that has ended it.
func (p *alarmProgress) applyRevisedSamples(ended *job, samples series.Points, flaggedTimes []int64, now time.Time) []event {
	current, rule := p.revision, p.alarm.rule
	if start := ended.findComputableStart(); start > ended.interval.Start { // Expired samples have not changed.
		p.state.HistoryStart = max(p.state.HistoryStart, start+int64(rule.getViolationSpan()))
		p.cancelRevision(now)
		return nil
	}
	current.isInGap = len(samples.Times) == 0
	if start := current.changed.Start; current.next <= start {
		current.state, _ = current.state.applySamples(rule, slicePoints(samples, series.Interval{Start: series.MinTime, End: start}), flaggedTimes)
		current.state.IsRaised, samples = p.wasRaisedBefore(start), slicePoints(samples, series.Interval{Start: start, End: series.EndOfTime})
	}
	state, transitions := current.state.applySamples(rule, samples, flaggedTimes)
	current.state, current.transitions, current.next, current.isRunning = state, append(current.transitions, transitions...), ended.interval.End, false
	hasFormerViolation := current.next >= current.changed.End+int64(rule.getViolationSpan()) || state.SampleTime >= current.changed.End && state.ViolationStart == 0
	if current.next <= p.state.SampleTime && (!hasFormerViolation || state.IsRaised != p.wasRaisedBefore(current.next)) {
		return nil
	}
	return p.finishRevision(now)
}

// finishRevision replaces the revised part of the history, and returns the differences.
func (p *alarmProgress) finishRevision(now time.Time) (events []event) {
	current, isReportedRaised := p.revision, p.state.IsRaised
	first, end := p.history.findIndex(current.changed.Start), p.history.findIndex(current.next)
	current.transitions = current.transitions.keepGenerations(p.history[first:end], p.state.assignGeneration)
	withdrawn, added := p.history[first:end].subtract(current.transitions), current.transitions.subtract(p.history[first:end])
	if len(withdrawn) > 0 {
		p.state.recordWithdrawal(withdrawn[len(withdrawn)-1].Time)
	}
	if len(withdrawn)+len(added) > 0 {
		p.history = slices.Concat(p.history[:first], current.transitions, p.history[end:])
	}
	if current.next > p.state.SampleTime {
		p.state.SampleTime, p.state.ViolationStart, p.state.IsRaised = current.state.SampleTime, current.state.ViolationStart, current.state.IsRaised
		if len(p.history) > 0 { // An earlier sample can have been deleted too.
			p.state.SampleTime = max(p.state.SampleTime, p.history[len(p.history)-1].Time)
		}
	}
	for _, element := range withdrawn {
		events = append(events, newWithdrawal(p.alarm, element, p.wasRaisedBefore(element.Time+1)))
	}
	for _, element := range added {
		events, isReportedRaised = append(events, newEvent(p.alarm, element)), element.isRaised
		events[len(events)-1].IsLate = true
	}
	if isReportedRaised != p.state.IsRaised {
		known := slices.Concat(withdrawn, p.history)
		events = append(events, newRestatement(p.alarm, transition{Point: known[len(known)-1].Point, isRaised: p.state.IsRaised}, now))
	}
	p.revision = nil
	p.pruneHistory(now)
	return events
}
