package rules

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// Live jobs evaluate the samples whose times differ from this machine's clock by up to maxClockOffset. Later ones are ignored, and earlier ones need a revision.
	maxClockOffset = 10 * time.Minute
	// A sample waits until it is at most maxSampleLead ahead of the clock, because the correct ones before it would then need revisions.
	maxSampleLead = time.Second
	// A live job starts up to lookback before a change, so that it joins consecutive flags.
	lookback = time.Second
	// The streams of a backlog arrive in parts, so late changes wait until none has arrived for lateIdleTimeout, but at most for maxLateDelay.
	lateIdleTimeout = 2 * time.Second
	maxLateDelay    = 15 * time.Second
	// A correction replaces a flagged word and its filler at different moments, so what can be one waits for one to two times correctionDelay.
	correctionDelay = 30 * time.Second
)

// alarmProgress decides what an alarm evaluates next. A live job continues after the last sample, and a revision repeats earlier times.
//
// Invariant: from state.HistoryStart on, history is the result of the stored samples up to state.SampleTime,
// unless listPending or a change that the subscription has yet to deliver covers the cause of a difference.
type alarmProgress struct {
	alarm   *instance
	state   alarmState
	history history
	flagged flaggedTimes

	// changed has the reported changes. Those that are not for a live job move to late or to nextDelayed, and from there to due.
	changed, late, delayed, nextDelayed, due intervalSet
	firstLateAt, lastLateAt, delayedAt       time.Time
	// liveJob is empty unless a live job is running, or the last one of a revision.
	liveJob  series.Interval
	revision *revision
	// needsEarlierFlags makes the next live job start at the last sample.
	needsEarlierFlags bool
	// conflicts covers the known conflicts of the inputs after the last sample. The tails lack their other versions.
	conflicts intervalSet
	// hasIgnoredChange is set when a change is too old for a revision.
	hasIgnoredChange bool
}

func (p *alarmProgress) listPending() (pending intervalSet) {
	pending.add(slices.Concat(p.changed, p.late, p.delayed, p.nextDelayed, p.due, intervalSet{p.liveJob})...)
	if p.revision != nil {
		pending.add(p.revision.changed)
	}
	return pending
}

// takeInterval returns the earliest changed interval that follows the last sample.
func (p *alarmProgress) takeInterval(now time.Time) (_ series.Interval, exists bool) {
	if len(p.changed) == 0 || p.liveJob != (series.Interval{}) {
		return series.Interval{}, false
	}
	dueEnd := now.Add(maxSampleLead).UnixNano()
	if p.state.SampleTime > dueEnd+int64(maxSampleLead) { // The clock has stepped back.
		p.state.recordWithdrawal(p.state.SampleTime)
		p.state, p.history, p.revision = p.state.restartAfter(now.Add(-lookback).UnixNano()), nil, nil
	}
	p.separateLateChanges(now)
	relevant := series.Interval{Start: max(p.state.SampleTime+1, now.Add(-maxClockOffset).UnixNano()), End: now.Add(maxClockOffset).UnixNano()}
	for len(p.changed) > 0 {
		first := intersectIntervals(p.changed[0], relevant)
		if first.Start >= first.End {
			p.changed = slices.Delete(p.changed, 0, 1)
			continue
		}
		if first.Start >= dueEnd {
			break
		}
		taken := series.Interval{Start: max(relevant.Start, first.Start-int64(lookback))}
		if taken.End = min(first.End, dueEnd, taken.Start+int64(maxJobSpan)); taken.End == first.End {
			p.changed = slices.Delete(p.changed, 0, 1)
		} else {
			p.changed[0] = series.Interval{Start: taken.End, End: first.End}
		}
		p.liveJob = taken
		return taken, true
	}
	return series.Interval{}, false
}

// separateLateChanges makes the changes that no live job will evaluate wait for a revision.
func (p *alarmProgress) separateLateChanges(now time.Time) {
	liveStart := now.Add(-maxClockOffset).UnixNano()
	for _, interval := range p.changed {
		if end := min(interval.End, liveStart); interval.Start < end {
			p.nextDelayed.add(series.Interval{Start: interval.Start, End: end}) // flagged has forgotten these times.
			if p.state.SampleTime < end-1 {
				p.state.SampleTime, p.state.ViolationStart = end-1, 0
			}
		}
		// The margin of the next sample can cover the last one, which only a point within the tolerance affects.
		if interval.Start <= p.state.SampleTime-2*int64(p.alarm.getTotalTolerance()) {
			p.addLateInterval(intersectIntervals(interval, series.Interval{Start: liveStart, End: p.state.SampleTime + 1}), now)
		}
	}
}

func (p *alarmProgress) addLateInterval(interval series.Interval, now time.Time) {
	if interval.Start >= interval.End {
		return
	}
	if p.lastLateAt = now; len(p.late) == 0 {
		p.firstLateAt = now
	}
	p.late.add(interval)
}

// releaseIntervals moves the intervals that have waited long enough to due.
func (p *alarmProgress) releaseIntervals(now time.Time) {
	if len(p.late) > 0 && (now.Sub(p.lastLateAt) >= lateIdleTimeout || now.Sub(p.firstLateAt) >= maxLateDelay) {
		p.due.add(p.late...)
		p.late = nil
	}
	if len(p.delayed) > 0 && now.Sub(p.delayedAt) >= correctionDelay {
		for _, interval := range p.delayed {
			p.flagged.remove(interval)
		}
		p.due.add(p.delayed...)
		p.delayed = nil
	}
	if len(p.delayed) == 0 {
		p.delayed, p.nextDelayed, p.delayedAt = p.nextDelayed, nil, now
	}
}

// selectUnflaggedSamples omits the samples of current whose words were flagged earlier, and schedules their revision. It records the present flags.
func (p *alarmProgress) selectUnflaggedSamples(current *job, samples series.Points, now time.Time) series.Points {
	if len(p.flagged) > 0 {
		isKept := current.checkStatusWords(samples.Times, p.flagged)
		for index, sampleTime := range samples.Times {
			if !isKept[index] {
				p.nextDelayed.add(p.alarm.addMargins(series.Interval{Start: sampleTime, End: sampleTime + 1}))
			}
		}
		samples = selectPoints(samples, isKept)
	}
	for _, id := range p.alarm.statusIDs {
		p.flagged.addWords(current.getPoints(id, current.interval), now.Add(-maxClockOffset).UnixNano())
	}
	return samples
}

// applyLiveSamples returns the events of samples, unless the job must be repeated with an earlier start.
func (p *alarmProgress) applyLiveSamples(ended *job, samples series.Points, flaggedTimes []int64, now time.Time) (events []event) {
	if p.needsEarlierFlags = p.state.needsEarlierFlags(p.alarm.rule, samples, ended.interval.Start); p.needsEarlierFlags {
		p.changed.add(p.liveJob)
		return nil
	}
	var transitions []transition
	p.state, transitions = p.state.applySamples(p.alarm.rule, samples, flaggedTimes)
	p.state.flaggedTime = 0
	for _, added := range transitions {
		added = p.state.assignGeneration(added)
		p.history, events = append(p.history, added), append(events, newEvent(p.alarm, added))
	}
	p.pruneHistory(now)
	return events
}

// pruneHistory keeps what a running revision needs.
func (p *alarmProgress) pruneHistory(now time.Time) {
	for p.revision == nil && len(p.history) > minHistoryLength && (len(p.history) > maxHistoryLength || p.history[0].Time < now.Add(-maxRescanAge).UnixNano()) {
		p.state.HistoryStart, p.history = max(p.state.HistoryStart, p.history[0].Time+1), p.history[1:]
	}
}

// wasRaisedBefore requires that end is at least state.HistoryStart.
func (p *alarmProgress) wasRaisedBefore(end int64) bool {
	if index := p.history.findIndex(end); index < len(p.history) {
		return !p.history[index].isRaised
	}
	return p.state.IsRaised
}
