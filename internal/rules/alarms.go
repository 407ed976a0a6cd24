package rules

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	alarmInterval = 100 * time.Millisecond
	// An alarm is stale if its last sample is older than staleAge.
	staleAge = time.Minute
	// A job with more runs than maxOrdinaryRunCount, as of a device whose FRACSEC is stuck, delays only other such jobs.
	maxOrdinaryRunCount = 8
)

// alarmRunner evaluates the alarms of a plan.
//
// Invariant: a state is saved only together with, or after, the events that have led to it.
type alarmRunner struct {
	*Engine
	instances            []*instance
	outboxes             map[*Rule][]*outbox
	staleLog, ignoredLog rate.Sometimes

	// saveMutex keeps a checkpoint from replacing a newer state. It precedes mutex.
	saveMutex sync.Mutex
	saved     []savedAlarm
	saveError error

	mutex    sync.Mutex
	progress []alarmProgress
	feed     *feed
	cursor   string
	downtime downtime
	// unsavedEvents is by the index of the alarm.
	unsavedEvents map[int][]event
}

func newAlarmRunner(e *Engine, instances []*instance) *alarmRunner {
	return &alarmRunner{
		Engine: e, instances: instances, feed: newFeed(instances, e.needsPlan), outboxes: map[*Rule][]*outbox{}, unsavedEvents: map[int][]event{},
		staleLog: rate.Sometimes{Interval: staleAge}, ignoredLog: rate.Sometimes{Interval: staleAge},
	}
}

func (e *Engine) runAlarms(ctx context.Context, instances []*instance) error {
	r := newAlarmRunner(e, instances)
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

func (r *alarmRunner) followInputs(ctx context.Context) error {
	checkpoint, err := r.loadCheckpoint(time.Now())
	if err != nil {
		return err
	}
	subscription, err := r.feed.subscribe(ctx, r.connection, checkpoint.getLiveCursor())
	if err == nil {
		defer subscription.Close()
		err = r.evaluateChanges(ctx, subscription, checkpoint)
	}
	if checkpoint.getLiveCursor() != "" && isRefusedCursor(err) {
		return cmp.Or(r.state.save(map[string]any{alarmsKey: nil}, nil), err)
	}
	return err
}

func (r *alarmRunner) evaluateChanges(ctx context.Context, subscription *client.Subscription, checkpoint alarmCheckpoint) error {
	r.cursor = subscription.StartCursor()
	newIndexes, err := r.loadAlarms(checkpoint, time.Now())
	if err != nil {
		return err
	}
	if err := r.restoreRaisedStates(ctx, newIndexes); err != nil {
		return err
	}
	if err := r.limitHistories(ctx, checkpoint, r.connection.NewExecutor().Reader.FindNearestTimes); err != nil {
		return err
	}
	if err := r.saveProgress(true); err != nil {
		return err
	}
	r.logger.Info("evaluating alarms", "count", len(r.instances))
	ctx, fail := context.WithCancelCause(ctx)
	liveLanes, revisionLanes := r.newAlarmLanes(ctx, fail), r.newAlarmLanes(ctx, fail)
	var group sync.WaitGroup
	group.Go(func() {
		task.System.Repeat(ctx, alarmInterval, func() {
			liveJobs, revisionJobs := r.takeJobs()
			liveLanes.ordinary.addJobs(liveJobs)
			revisionLanes.ordinary.addJobs(revisionJobs)
		})
		liveLanes.waitUntilIdle()
		revisionLanes.waitUntilIdle()
	})
	group.Go(func() {
		task.System.Repeat(ctx, checkpointInterval, func() {
			if err := r.saveProgress(true); err != nil {
				fail(err)
			}
			r.reportStates(ctx)
		})
	})
	group.Go(func() { r.watchConflicts(ctx) })
	group.Go(func() { r.catchUpWithDowntime(ctx, subscription.StartCursor()) })
	fail(consumeChanges(ctx, subscription, r.applyChanges))
	group.Wait()
	return cmp.Or(r.saveProgress(true), context.Cause(ctx))
}

// alarmLanes moves each job with over maxOrdinaryRunCount runs from ordinary to slow, because it needs a query for each.
type alarmLanes struct{ ordinary, slow *lanes }

func (r *alarmRunner) newAlarmLanes(ctx context.Context, fail func(error)) alarmLanes {
	slow := newLanes(r.connection, func(jobs []job) { r.runBatch(ctx, jobs, math.MaxInt, fail) })
	return alarmLanes{newLanes(r.connection, func(jobs []job) { slow.addJobs(r.runBatch(ctx, jobs, maxOrdinaryRunCount, fail)) }), slow}
}

func (l alarmLanes) waitUntilIdle() {
	l.ordinary.group.Wait()
	l.slow.group.Wait()
}

// runBatch finishes jobs, apart from those with over maxRunCount runs, which it returns without their points.
func (r *alarmRunner) runBatch(ctx context.Context, jobs []job, maxRunCount int, fail func(error)) (remaining []job) {
	for _, group := range groupJobs(jobs) {
		readError := readPoints(ctx, r.connection, group)
		if readError == nil {
			readError = readVersions(ctx, r.connection, group, maxRunCount)
		}
		if readError != nil {
			r.reportFailure(ctx, "cannot read the inputs of alarms", readError)
			task.System.Sleep(ctx, minRetryDelay)
		}
		group = slices.DeleteFunc(group, func(current job) bool {
			isRemaining := current.exceedsRunLimit
			if isRemaining {
				current.points, current.exceedsRunLimit = nil, false
				remaining = append(remaining, current)
			}
			return isRemaining
		})
		if err := r.finishJobs(ctx, group, readError); err != nil {
			fail(err)
		}
	}
	return remaining
}

func (r *alarmRunner) applyChanges(batch series.ChangeBatch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for changes := range slices.Chunk(batch.Changes, 1) {
		relevant := series.AllTime
		if changes[0].Kind != series.PointsWritten { // An operator who frees the space of old samples does not deny their events.
			relevant.Start = time.Now().Add(-maxRescanAge).UnixNano()
		}
		r.feed.applyChanges(changes, func(index int, interval series.Interval) {
			r.progress[index].changed.add(intersectIntervals(interval, relevant))
		})
	}
	r.cursor = batch.Cursor
}

// reportStates reveals the alarms that cannot fire, which have no error of their own.
func (r *alarmRunner) reportStates(ctx context.Context) {
	counts, staleStart, example := map[string]float64{raisedState: 0, clearedState: 0, staleState: 0}, time.Now().Add(-staleAge).UnixNano(), ""
	ignoredExample := ""
	r.mutex.Lock()
	for index := range r.progress {
		progress := &r.progress[index]
		if progress.hasIgnoredChange {
			progress.hasIgnoredChange, ignoredExample = false, progress.alarm.output.Name
		}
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
	if ignoredExample != "" {
		r.ignoredLog.Do(func() {
			r.logger.Warn("alarms have ignored samples that are too old; the query excursions finds their events", "example", ignoredExample)
		})
	}
	if example != "" && ctx.Err() == nil {
		r.staleLog.Do(func() {
			r.logger.Warn("alarms have had no valid sample for a minute; check the devices, their status words and the clocks", "count", counts[staleState], "example", example)
		})
	}
}

func (r *alarmRunner) takeJobs() (liveJobs, revisionJobs []job) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for index := range r.progress {
		if r.feed.isOutdated[index] { // The next plan continues after its last sample.
			r.hasOutdatedAlarm.Store(true)
			continue
		}
		progress := &r.progress[index]
		if interval, isLive, exists := progress.takeRevisionJob(now); exists {
			if taken := (job{index: index, instance: progress.alarm, interval: interval, revision: progress.revision, isLive: isLive, needsVersions: true}); isLive {
				liveJobs = append(liveJobs, taken)
			} else {
				revisionJobs = append(revisionJobs, taken)
			}
		}
		if interval, exists := progress.takeInterval(now); exists {
			if progress.needsEarlierFlags {
				interval.Start = progress.state.SampleTime + 1
			}
			taken := r.feed.newJob(index, interval)
			if progress.conflicts.remove(series.Interval{Start: series.MinTime, End: interval.Start}); len(progress.conflicts) > 0 && progress.conflicts[0].Start < interval.End {
				taken.points, taken.needsVersions = nil, true
			}
			if taken.isLive = true; taken.points == nil { // A query can complete earlier samples with points that the subscription has yet to report.
				taken.interval.Start = max(progress.state.SampleTime+1, interval.Start-int64(maxJobSpan))
			}
			liveJobs = append(liveJobs, taken)
		}
	}
	return liveJobs, revisionJobs
}

// finishJobs applies the points of jobs, unless readError is set. It returns only a failure of the state.
func (r *alarmRunner) finishJobs(ctx context.Context, jobs []job, readError error) error {
	hasEvents := false
	for offset := range jobs {
		if readError != nil {
			r.retryJob(&jobs[offset])
		} else {
			hasEvents = r.evaluateJob(ctx, &jobs[offset]) || hasEvents
		}
		jobs[offset].points, jobs[offset].versions = nil, nil
	}
	if !hasEvents {
		return nil
	}
	return r.saveProgress(false)
}

func (r *alarmRunner) retryJob(failed *job) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	progress := &r.progress[failed.index]
	switch failed.revision {
	case nil:
		progress.changed.add(progress.liveJob)
	case progress.revision:
		progress.cancelRevision(time.Now())
	}
	if failed.isLive {
		progress.liveJob = series.Interval{}
	}
}

func (r *alarmRunner) evaluateJob(ctx context.Context, current *job) (hasEvents bool) {
	samples, err := current.evaluate(current.interval)
	if err != nil {
		r.reportFailure(ctx, "an alarm has no samples", err)
	}
	samples = selectPoints(samples, current.checkStatusWords(samples.Times, nil))
	flaggedTimes, otherSamples := current.listFlaggedTimes(), current.evaluateVersions()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	progress, now := &r.progress[current.index], time.Now()
	var events []event
	samples = current.instance.rule.mergeWorstSamples(progress.selectUnflaggedSamples(current, samples, now), otherSamples)
	switch current.revision {
	case nil:
		events = progress.applyLiveSamples(current, samples, flaggedTimes, now)
	case progress.revision:
		events = progress.applyRevisedSamples(current, samples, flaggedTimes, now)
	}
	if current.isLive {
		progress.liveJob = series.Interval{}
	}
	if len(events) > 0 {
		r.unsavedEvents[current.index] = append(r.unsavedEvents[current.index], events...)
	}
	return len(events) > 0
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
