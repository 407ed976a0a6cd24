package rules

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	alarmInterval = 100 * time.Millisecond
	// An alarm ignores samples whose times differ from this machine's clock by over maxClockOffset.
	maxClockOffset = 10 * time.Minute
	// A sample waits until it is at most maxSampleLead ahead of the clock, because the alarm then ignores the correct ones before it.
	maxSampleLead = time.Second
	// An alarm is stale if its last sample is older than staleAge.
	staleAge = time.Minute
	// An evaluation starts up to lookback before a change, because a query can see a status word before the subscription has reported it.
	lookback = time.Second
)

// alarmRunner evaluates the alarms of a plan.
//
// Invariant: a state is published or saved only together with, or after, the events that have led to it.
type alarmRunner struct {
	*Engine
	instances []*instance
	outboxes  map[*Rule][]*outbox
	// saveMutex keeps a checkpoint from replacing a newer state. It precedes mutex.
	saveMutex sync.Mutex
	staleLog  rate.Sometimes

	mutex    sync.Mutex
	progress []alarmProgress
	feed     *feed
}

type alarmProgress struct {
	state, savedState alarmState
	changed           intervalSet
	flagged           *flaggedTimes
	isRunning         bool
	// reordering is the last one of the derived inputs.
	reordering reordering
}

func (e *Engine) runAlarms(ctx context.Context, instances []*instance) error {
	r := &alarmRunner{Engine: e, instances: instances, feed: newFeed(instances, e.needsPlan), outboxes: map[*Rule][]*outbox{}}
	r.staleLog.Interval = staleAge
	group, ctx := errgroup.WithContext(ctx)
	outboxes, err := e.openOutboxes(ctx, r.outboxes)
	if err != nil {
		return cmp.Or(group.Wait(), err)
	}
	for _, started := range outboxes {
		group.Go(func() error { return started.deliverEvents(ctx, e.state, e.logger) })
	}
	alarmGauge.Reset()
	if len(instances) > 0 {
		group.Go(func() error { return r.followInputs(ctx) })
	}
	return group.Wait()
}

// followInputs needs no cursor, because each alarm continues after its last sample.
func (r *alarmRunner) followInputs(ctx context.Context) error {
	subscription, err := r.feed.subscribe(ctx, r.connection, "")
	if err != nil {
		return err
	}
	defer subscription.Close()
	if err := r.loadStates(ctx); err != nil {
		return err
	}
	r.logger.Info("evaluating alarms", "count", len(r.instances))
	ctx, fail := context.WithCancelCause(ctx)
	nodeLanes := newLanes(r.connection, func(jobs []job) { r.runBatch(ctx, jobs, fail) })
	var group sync.WaitGroup
	group.Go(func() {
		task.System.Repeat(ctx, alarmInterval, func() { nodeLanes.addJobs(r.takeJobs()) })
		nodeLanes.group.Wait()
	})
	group.Go(func() {
		task.System.Repeat(ctx, checkpointInterval, func() {
			if err := r.saveStates(); err != nil {
				fail(err)
			}
			r.reportStates(ctx)
		})
	})
	fail(consumeChanges(ctx, subscription, func(batch series.ChangeBatch) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.feed.applyChanges(batch.Changes, func(index int, interval series.Interval) { r.progress[index].changed.add(interval) })
	}))
	group.Wait()
	if err := r.saveStates(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// loadStates starts a new alarm now. If its stream shows that it is raised, only the local state was lost.
func (r *alarmRunner) loadStates(ctx context.Context) error {
	r.progress = make([]alarmProgress, len(r.instances))
	var newIndexes []int
	var newIDs []series.StreamID
	now := time.Now().UnixNano()
	for index, alarm := range r.instances {
		progress := &r.progress[index]
		progress.flagged = cmp.Or(r.state.flagged[alarm.output.ID], new(flaggedTimes))
		r.state.flagged[alarm.output.ID] = progress.flagged
		if err := r.state.loadRecord(alarm.output.ID.String(), &progress.savedState); err != nil {
			return err
		}
		if progress.state = progress.savedState.applyCondition(alarm); progress.state.SampleTime == 0 {
			progress.state.SampleTime = now
			newIndexes, newIDs = append(newIndexes, index), append(newIDs, alarm.output.ID)
		}
		progress.changed.add(series.Interval{Start: min(progress.state.SampleTime, now), End: r.findInputsEnd(index)})
	}
	points, err := r.connection.Latest(ctx, newIDs)
	if err != nil {
		return err
	}
	for offset, point := range points {
		r.progress[newIndexes[offset]].state.IsRaised = point != nil && point.Value == 1
	}
	return r.saveStates()
}

// findInputsEnd returns the end of the points that precede the subscription.
func (r *alarmRunner) findInputsEnd(index int) int64 {
	end := series.MinTime
	for _, read := range r.feed.instanceTails[index] {
		end = max(end, read.start)
	}
	return end
}

// reportStates reveals the alarms that cannot fire, which have no error of their own.
func (r *alarmRunner) reportStates(ctx context.Context) {
	counts, staleStart, example := map[string]float64{raisedState: 0, clearedState: 0, staleState: 0}, time.Now().Add(-staleAge).UnixNano(), ""
	r.mutex.Lock()
	for index, progress := range r.progress {
		counts[formatState(progress.state.IsRaised)]++
		if progress.state.SampleTime < staleStart {
			counts[staleState]++
			example = r.instances[index].output.Name
		}
	}
	r.mutex.Unlock()
	for state, count := range counts {
		alarmGauge.WithLabelValues(state).Set(count)
	}
	if example != "" && ctx.Err() == nil {
		r.staleLog.Do(func() {
			r.logger.Warn("alarms have had no valid sample for a minute; check the devices, their status words and the clocks", "count", counts[staleState], "example", example)
		})
	}
}

func (r *alarmRunner) saveStates() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	records := map[string]any{}
	r.mutex.Lock()
	for index := range r.progress {
		if progress := &r.progress[index]; progress.state != progress.savedState {
			records[r.instances[index].output.ID.String()], progress.savedState = progress.state, progress.state
		}
	}
	r.mutex.Unlock()
	return r.state.save(records, nil)
}

func (r *alarmRunner) takeJobs() (jobs []job) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for index := range r.progress {
		if r.feed.isOutdated[index] { // The next plan continues after its last sample.
			r.hasOutdatedAlarm.Store(true)
			continue
		}
		progress, completeEnd := &r.progress[index], series.EndOfTime
		if upstreamIDs := r.instances[index].upstreamIDs; len(upstreamIDs) > 0 && !progress.isRunning {
			completeEnd = progress.followUpstream(r.derived.Load().describeOutputs(upstreamIDs, progress.getRelevantStart(now)))
		}
		if interval, exists := progress.takeInterval(now, completeEnd); exists {
			taken := r.feed.newJob(index, interval)
			if max(interval.Start, progress.state.SampleTime+1) < progress.reordering.end {
				taken.points = nil
			}
			jobs = append(jobs, taken)
		}
	}
	return jobs
}

// followUpstream returns the time from which a derived input can lack points. The subscription can have delivered
// later points and not yet those of a reordering, so those need a query.
func (progress *alarmProgress) followUpstream(pendingStart int64, last reordering) (completeEnd int64) {
	if last.number > progress.reordering.number {
		progress.reordering = last
		progress.changed.add(series.Interval{Start: progress.state.SampleTime + 1, End: last.end})
	}
	return pendingStart
}

func (progress *alarmProgress) getRelevantStart(now time.Time) int64 {
	return max(progress.state.SampleTime+1, now.Add(-maxClockOffset).UnixNano())
}

// takeInterval returns the earliest changed interval that follows the last sample, and precedes completeEnd.
func (progress *alarmProgress) takeInterval(now time.Time, completeEnd int64) (_ series.Interval, exists bool) {
	if len(progress.changed) == 0 || progress.isRunning {
		return series.Interval{}, false
	}
	dueEnd := now.Add(maxSampleLead).UnixNano()
	if progress.state.SampleTime > dueEnd+int64(maxSampleLead) { // The clock has stepped back.
		progress.state = alarmState{SampleTime: now.Add(-lookback).UnixNano(), IsRaised: progress.state.IsRaised, Condition: progress.state.Condition}
	}
	dueEnd = min(dueEnd, completeEnd)
	relevant := series.Interval{Start: progress.getRelevantStart(now), End: now.Add(maxClockOffset).UnixNano()}
	for len(progress.changed) > 0 {
		first := intersectIntervals(progress.changed[0], relevant)
		if first.Start >= first.End {
			progress.changed = slices.Delete(progress.changed, 0, 1)
			continue
		}
		if first.Start >= dueEnd {
			break
		}
		taken := series.Interval{Start: max(relevant.Start, first.Start-int64(lookback))}
		if taken.End = min(first.End, dueEnd, taken.Start+int64(maxJobSpan)); taken.End == first.End {
			progress.changed = slices.Delete(progress.changed, 0, 1)
		} else {
			progress.changed[0] = series.Interval{Start: taken.End, End: first.End}
		}
		progress.isRunning = true
		return taken, true
	}
	return series.Interval{}, false
}

func (r *alarmRunner) runBatch(ctx context.Context, jobs []job, fail func(error)) {
	for _, group := range groupJobs(jobs) {
		readError := readPoints(ctx, r.connection, group)
		if readError != nil {
			r.reportFailure(ctx, "cannot read the inputs of alarms", readError)
			task.System.Sleep(ctx, minRetryDelay)
		} else if err := r.evaluateGroup(ctx, group); err != nil {
			fail(err)
		}
		r.mutex.Lock()
		for _, ended := range group {
			if r.progress[ended.index].isRunning = false; readError != nil {
				r.progress[ended.index].changed.add(ended.interval)
			}
		}
		r.mutex.Unlock()
	}
}

// evaluateGroup returns only a failure of the state. Only the job of an alarm changes its state, so that is read without the mutex.
func (r *alarmRunner) evaluateGroup(ctx context.Context, jobs []job) error {
	states, records, events := make([]alarmState, len(jobs)), map[string]any{}, map[string][]event{}
	var filled []*outbox
	for offset := range jobs {
		current, alarm := &jobs[offset], jobs[offset].instance
		samples, err := current.evaluate(current.interval)
		if err != nil {
			r.reportFailure(ctx, "an alarm has no samples", err)
		}
		var transitions []transition
		progress := &r.progress[current.index]
		samples = selectPoints(samples, current.checkStatusWords(samples.Times, *progress.flagged))
		for _, id := range alarm.statusIDs {
			relevantStart := max(progress.state.SampleTime-int64(lookback), current.interval.Start-2*int64(maxClockOffset))
			progress.flagged.addWords(current.getPoints(id, current.interval), relevantStart)
		}
		states[offset], transitions = progress.state.applySamples(alarm.rule, samples, current.listFlaggedTimes())
		for _, change := range transitions {
			records[alarm.output.ID.String()] = states[offset]
			for _, target := range r.outboxes[alarm.rule] {
				events[target.queue], filled = append(events[target.queue], newEvent(alarm, change)), append(filled, target)
			}
		}
	}
	if len(records) > 0 {
		r.saveMutex.Lock()
		defer r.saveMutex.Unlock()
		if err := r.state.save(records, events); err != nil {
			return err
		}
	}
	for _, target := range filled {
		target.hasEvents.Notify()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for offset, current := range jobs {
		r.progress[current.index].state = states[offset]
	}
	return nil
}

// selectPoints keeps the points for which isKept is set. It modifies points.
func selectPoints(points series.Points, isKept []bool) series.Points {
	kept := series.Points{Times: points.Times[:0], Values: points.Values[:0]}
	for index, pointTime := range points.Times {
		if isKept[index] {
			kept.Times, kept.Values = append(kept.Times, pointTime), append(kept.Values, points.Values[index])
		}
	}
	return kept
}

func (j *job) listFlaggedTimes() (times []int64) {
	for _, id := range j.instance.statusIDs {
		words := j.getPoints(id, j.interval)
		for index, word := range words.Values {
			if isFlaggedWord(word) {
				times = append(times, words.Times[index])
			}
		}
	}
	slices.Sort(times)
	return times
}

func formatState(isRaised bool) string {
	if isRaised {
		return raisedState
	}
	return clearedState
}

func newEvent(alarm *instance, change transition) event {
	state := formatState(change.isRaised)
	return event{
		ID: fmt.Sprintf("%s-%d-%s", alarm.output.ID, change.Time, state), Rule: alarm.rule.Name, Stream: alarm.output.Name, State: state,
		Time: time.Unix(0, change.Time).UTC(), Value: textformat.AppendJSONFloat(nil, change.Value), Tags: alarm.output.Tags,
	}
}
