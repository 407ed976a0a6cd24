package rules

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	derivedInterval = 250 * time.Millisecond
	// A sample whose time is within statusTimeout of the clock waits for its status word, so that filler is not stored and then deleted.
	statusTimeout = 5 * time.Second
	// Intervals of the backlog up to maxBatchedSpan share queries, because each query makes a node apply the queued writes of a whole range.
	// A longer one is read in parts with about backlogPointCount points of each stream.
	maxBatchedSpan     = 5 * time.Minute
	backlogPointCount  = 64 << 10
	backlogWorkerCount = 4
)

// derivedRunner keeps each derived stream of a plan equal to its expression. A job evaluates an interval, and writes what differs from the output.
//
// Invariant: wherever a stream differs from its expression, it has a pending interval, or the subscription has a change after cursor.
type derivedRunner struct {
	*Engine
	instances []*instance
	writer    *client.Writer
	// hadBacklog describes the last checkpoint.
	hadBacklog bool

	mutex    sync.Mutex
	progress []derivedProgress
	feed     *feed
	cursor   string
	// nextBacklogIndex gives the instances turns.
	nextBacklogIndex int
}

// derivedProgress has the pending intervals of an instance.
type derivedProgress struct {
	// A lane takes the newest part of changed, and moves the rest to backlog. deferred moves there after statusTimeout.
	changed, backlog, deferred intervalSet
	// liveJob and backlogJob are empty unless that job is running.
	liveJob, backlogJob series.Interval
	// overlapped covers the live jobs that have run during the backlog job. The order of their writes is unknown.
	overlapped intervalSet
	// outputEnd follows every point of the output that is stored or sent. A job that starts there has nothing to compare.
	outputEnd int64
	// deletedInputIDs has an element for each loss of all points of an input that the subscription has reported, or may have missed.
	// They stay until a job has recorded the expiry of those inputs, or jobs of the backlog have searched all of unsearched for points that lack them.
	deletedInputIDs []series.StreamID
	unsearched      intervalSet
}

func (e *Engine) runDerivedStreams(ctx context.Context, instances []*instance) error {
	r := &derivedRunner{Engine: e, instances: instances, progress: make([]derivedProgress, len(instances)), writer: e.connection.NewWriter(client.WriterOptions{})}
	defer r.writer.Close()
	var saved derivedCheckpoint
	if err := e.state.loadRecord(derivedKey, &saved); err != nil {
		return err
	}
	if err := r.emptyOrphans(ctx, saved); err != nil {
		return err
	}
	if err := r.recordInputs(ctx, saved); err != nil {
		return err
	}
	for _, planned := range instances {
		if planned.tagUpdate != nil {
			if err := e.connection.UpdateTags(ctx, []series.StreamID{planned.output.ID}, planned.tagUpdate); err != nil && !series.HasCode(err, series.CodeNotFound) {
				return err
			}
			planned.tagUpdate = nil
		}
	}
	if len(instances) == 0 {
		return r.saveCheckpoint()
	}
	r.feed = newFeed(instances, e.needsPlan)
	subscription, err := r.feed.subscribe(ctx, e.connection, saved.Cursor)
	if err == nil {
		defer subscription.Close()
		r.cursor = subscription.StartCursor()
		if err = r.restoreProgress(ctx, saved); err == nil {
			err = r.followInputs(ctx, subscription)
		}
	}
	if saved.Cursor != "" && isRefusedCursor(err) {
		saved.Cursor = "" // The next run compares everything.
		return cmp.Or(e.state.save(map[string]any{derivedKey: saved}, nil), err)
	}
	return err
}

// restoreProgress makes all points of an instance pending unless saved applies to it.
func (r *derivedRunner) restoreProgress(ctx context.Context, saved derivedCheckpoint) error {
	var ids, outputIDs []series.StreamID
	var owners []int
	for index, planned := range r.instances {
		record := saved.Streams[planned.output.ID]
		r.progress[index].outputEnd = r.feed.tails[planned.output.ID].start
		if r.addDeletedInputs(index, record.DeletedInputIDs...); saved.Cursor == "" { // A repair that gives up a catalog can end the cursor.
			r.addDeletedInputs(index, record.InputIDs...)
		}
		if record.Fingerprint == planned.fingerprint && saved.Cursor != "" {
			r.progress[index].backlog.add(record.Pending...)
		} else {
			ids, owners = append(append(ids, planned.output.ID), planned.inputIDs...), append(owners, slices.Repeat([]int{index}, 1+len(planned.inputIDs))...)
			outputIDs = append(outputIDs, planned.output.ID)
		}
	}
	extents, err := r.connection.NewExecutor().Reader.WithStatistics().DescribeStatistics(ctx, outputIDs)
	if err != nil {
		return err
	}
	for offset, kept := range extents {
		r.progress[r.feed.tails[outputIDs[offset]].writer].backlog.add(kept.Span)
	}
	points, err := r.connection.NewExecutor().Reader.FindNearestTimes(ctx, ids, series.MinTime, series.Forward)
	if err != nil {
		return err
	}
	for offset, point := range points {
		if planned := r.instances[owners[offset]]; point != nil {
			extent := series.Interval{Start: point.Time, End: r.feed.tails[ids[offset]].start} // The subscription reports later points.
			if ids[offset] != planned.output.ID {
				extent = intersectIntervals(planned.addMargins(extent), planned.rule.getStoredInterval())
			}
			r.progress[owners[offset]].backlog.add(extent)
		}
	}
	return r.saveCheckpoint()
}

func (r *derivedRunner) followInputs(ctx context.Context, subscription *client.Subscription) error {
	r.logger.Info("computing derived streams", "count", len(r.instances))
	ctx, fail := context.WithCancelCause(ctx)
	nodeLanes := newLanes(r.connection, func(jobs []job) { r.runLiveBatch(ctx, jobs) })
	var group sync.WaitGroup
	group.Go(func() {
		task.System.Repeat(ctx, derivedInterval, func() { nodeLanes.addJobs(r.takeLiveJobs()) })
		nodeLanes.group.Wait()
	})
	for range backlogWorkerCount {
		group.Go(func() {
			task.System.Repeat(ctx, derivedInterval, func() {
				for ctx.Err() == nil && r.runBacklogBatch(ctx) {
				}
			})
		})
	}
	group.Go(func() { task.System.Repeat(ctx, statusTimeout, r.resumeDeferred) })
	group.Go(func() {
		task.System.Repeat(ctx, checkpointInterval, func() {
			if err := r.saveCheckpoint(); err != nil {
				fail(err)
			}
		})
	})
	fail(consumeChanges(ctx, subscription, func(batch series.ChangeBatch) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.feed.applyChanges(batch.Changes, func(index int, interval series.Interval) {
			r.progress[index].changed.add(intersectIntervals(interval, r.instances[index].rule.getStoredInterval()))
		})
		r.recordDeletedInputs(batch.Changes)
		r.cursor = batch.Cursor
	}))
	group.Wait()
	return cmp.Or(r.saveCheckpoint(), context.Cause(ctx))
}

// recordDeletedInputs requires the mutex.
func (r *derivedRunner) recordDeletedInputs(changes []series.Change) {
	for _, change := range changes {
		for column := 0; deletesAllPoints(&change) && column < len(change.Streams); column++ {
			if id := change.Streams[column].ID; r.feed.tails[id] != nil {
				for _, index := range r.feed.tails[id].readers {
					r.addDeletedInputs(index, id)
				}
			}
		}
	}
}

// addDeletedInputs ignores those of ids that are no inputs of the instance with an index. It requires the mutex.
func (r *derivedRunner) addDeletedInputs(index int, ids ...series.StreamID) {
	progress, planned := &r.progress[index], r.instances[index]
	for _, id := range ids {
		if slices.Contains(planned.inputIDs, id) {
			progress.deletedInputIDs, progress.unsearched = append(progress.deletedInputIDs, id), intervalSet{planned.rule.getStoredInterval()}
			progress.backlog.add(progress.unsearched...)
		}
	}
}

func (r *derivedRunner) saveCheckpoint() error {
	r.mutex.Lock()
	checkpoint := derivedCheckpoint{Cursor: r.cursor, Streams: map[series.StreamID]derivedRecord{}}
	pendingCount := 0
	for index, planned := range r.instances {
		progress, record := &r.progress[index], derivedRecord{Fingerprint: planned.fingerprint, InputIDs: planned.inputIDs}
		record.DeletedInputIDs = progress.deletedInputIDs
		record.Pending.add(slices.Concat(progress.changed, progress.backlog, progress.deferred, intervalSet{progress.liveJob, progress.backlogJob})...)
		if checkpoint.Streams[planned.output.ID] = record; len(progress.backlog) > 0 || progress.backlogJob != (series.Interval{}) {
			pendingCount++
		}
	}
	r.mutex.Unlock()
	if pendingCount > 0 || r.hadBacklog {
		r.logger.Info("derived streams with a backlog", "count", pendingCount)
	}
	r.hadBacklog = pendingCount > 0
	backlogGauge.Set(float64(pendingCount))
	return r.state.save(map[string]any{derivedKey: checkpoint}, nil)
}

func (r *derivedRunner) resumeDeferred() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.progress {
		r.progress[index].backlog.add(r.progress[index].deferred...)
		r.progress[index].deferred = nil
	}
}

func (r *derivedRunner) takeLiveJobs() (jobs []job) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.progress {
		if progress := &r.progress[index]; progress.startLiveJob() {
			taken := r.feed.newJob(index, progress.liveJob)
			if taken.isLive = true; taken.interval.Start < progress.outputEnd {
				taken.points = nil
			}
			jobs = append(jobs, taken)
		}
	}
	return jobs
}

func (progress *derivedProgress) startLiveJob() (exists bool) {
	if len(progress.changed) == 0 || progress.liveJob != (series.Interval{}) {
		return false
	}
	// The newest short interval is the live data, even during the deletion of a long one.
	for _, interval := range slices.Backward(progress.changed) {
		if progress.liveJob == (series.Interval{}) && measureInterval(interval) <= uint64(maxJobSpan) {
			progress.liveJob, exists = interval, true
		} else {
			progress.backlog.add(interval)
		}
	}
	if progress.changed = progress.changed[:0]; progress.backlogJob != (series.Interval{}) {
		progress.overlapped.add(progress.liveJob)
	} else if exists { // What is deferred from now on can be missing from the read of this job.
		progress.deferred.remove(progress.liveJob)
	}
	return exists
}

func (r *derivedRunner) runLiveBatch(ctx context.Context, jobs []job) {
	var pending sync.WaitGroup
	defer pending.Wait()
	for _, group := range groupJobs(jobs) {
		readError := readPoints(ctx, r.connection, group)
		group = r.postponeExpiredOutputs(group)
		finish := r.writeDifferences(ctx, group, readError)
		pending.Go(func() {
			unfinished := finish()
			r.mutex.Lock()
			defer r.mutex.Unlock()
			for offset, ended := range group {
				progress := &r.progress[ended.index]
				progress.liveJob = series.Interval{}
				progress.deferred.add(unfinished[offset])
			}
		})
	}
}

// runBacklogBatch returns false if there is no job.
func (r *derivedRunner) runBacklogBatch(ctx context.Context) bool {
	jobs := r.takeBacklogJobs()
	if len(jobs) == 0 {
		return false
	}
	if measureInterval(jobs[0].interval) > uint64(maxBatchedSpan) {
		part, err := readLimitedPoints(ctx, r.connection, jobs[0], backlogPointCount)
		r.finishBacklogJobs(ctx, []job{part}, err)
		return true
	}
	for _, group := range groupJobs(jobs) {
		r.finishBacklogJobs(ctx, group, readPoints(ctx, r.connection, group))
	}
	return true
}

// takeBacklogJobs returns one long job, or several short ones.
func (r *derivedRunner) takeBacklogJobs() (jobs []job) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for cost, step := 0.0, 0; step < len(r.progress) && cost < maxQueryCost; step++ {
		index := r.nextBacklogIndex
		progress := &r.progress[index]
		if last := len(progress.backlog) - 1; last >= 0 && progress.backlogJob == (series.Interval{}) {
			taken := progress.backlog[last]
			if cost += estimateCost(len(r.instances[index].readIDs), taken); measureInterval(taken) > uint64(maxBatchedSpan) {
				if len(jobs) > 0 {
					break
				}
				cost = maxQueryCost
			}
			progress.backlogJob = taken
			progress.backlog.remove(taken)
			progress.overlapped.add(progress.liveJob)
			jobs = append(jobs, job{index: index, instance: r.instances[index], interval: progress.backlogJob})
		}
		r.nextBacklogIndex = (index + 1) % len(r.progress)
	}
	return jobs
}

// finishBacklogJobs takes jobs that cover the start of their instances' backlogJob.
func (r *derivedRunner) finishBacklogJobs(ctx context.Context, jobs []job, readError error) {
	for offset := 0; offset < len(jobs) && readError == nil; offset++ {
		readError = r.coverKeptWindows(ctx, &jobs[offset])
	}
	unfinished := r.writeDifferences(ctx, jobs, readError)()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for offset, ended := range jobs {
		progress := &r.progress[ended.index]
		progress.backlog.add(series.Interval{Start: ended.interval.End, End: progress.backlogJob.End})
		progress.deferred.add(unfinished[offset])
		for _, interval := range progress.overlapped {
			progress.deferred.add(intersectIntervals(interval, ended.interval))
		}
		progress.backlogJob, progress.overlapped = series.Interval{}, nil
	}
}

// writeDifferences starts the mutations that jobs need, unless readError is set.
// finish waits for them, and returns the interval that each job must repeat later, which can be empty.
func (r *derivedRunner) writeDifferences(ctx context.Context, jobs []job, readError error) (finish func() []series.Interval) {
	unfinished, deletions, failures := make([]series.Interval, len(jobs)), make([]*client.Ack, len(jobs)), make([]error, len(jobs))
	var runs []client.Run
	differences := make([]difference, len(jobs))
	for offset := 0; offset < len(jobs) && readError == nil; offset++ {
		current, found := &jobs[offset], &differences[offset]
		found.actual = current.getPoints(current.instance.output.ID, current.interval)
		unfinished[offset] = r.computeExpected(ctx, current, found)
		found.deleted = found.findDeletion(current.findComputableStart())
	}
	if readError == nil {
		r.limitDeletions(ctx, jobs, differences, failures)
	}
	for offset := 0; offset < len(jobs) && readError == nil; offset++ {
		current, deleted, written := &jobs[offset], differences[offset].deleted, differences[offset].takeWrittenPoints()
		if deleted.Start < deleted.End {
			deletions[offset], failures[offset] = r.writer.DeleteInterval(ctx, current.instance.output, deleted)
		}
		if len(written.Times) > 0 {
			runs = append(runs, client.Run{Stream: current.instance.output, Points: written})
			r.recordWrite(current.index, written.Times)
		}
		current.points = nil
	}
	write, groupError := (*client.Ack)(nil), cmp.Or(readError, ctx.Err())
	if len(runs) > 0 && groupError == nil {
		write, groupError = r.writer.Write(ctx, runs...)
	}
	return func() []series.Interval {
		if write != nil {
			groupError = write.Wait(ctx)
		}
		for offset, deletion := range deletions {
			if deletion != nil {
				failures[offset] = deletion.Wait(ctx)
			}
			if err := cmp.Or(groupError, failures[offset]); err != nil {
				r.reportFailure(ctx, "a derived stream waits for a retry", err)
				unfinished[offset] = jobs[offset].interval
				r.mutex.Lock()
				r.feed.tails[jobs[offset].instance.output.ID].ownWrites = nil
				r.mutex.Unlock()
			}
		}
		return unfinished
	}
}

// recordWrite precedes a write of the output of the instance with an index.
func (r *derivedRunner) recordWrite(index int, times []int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	extent := series.Interval{Start: times[0], End: times[len(times)-1] + 1}
	r.progress[index].outputEnd = max(r.progress[index].outputEnd, extent.End)
	r.feed.tails[r.instances[index].output.ID].expectWrite(extent)
}

// difference has the stored and the computed points of a job. One deletion and a later write turn the former into the latter.
type difference struct {
	actual, expected series.Points
	deleted          series.Interval
	// unconfirmedTimes has the times of expected that actual lacks, and that lack a status word.
	unconfirmedTimes []int64
	// isSummarized, unless nil, marks the points of expected that a kept window describes.
	isSummarized []bool
}

// limitDeletions removes from the deletions of jobs the points that may not be computable again, and adds the kept windows that differ. A job that
// cannot find out deletes nothing, and gets an element of failures. Without a deletion, a kept window or an unconfirmed time, it needs no request.
// Where a job may delete nothing, it also adds no unconfirmed point, because a repair can have dropped the word that has flagged it.
func (r *derivedRunner) limitDeletions(ctx context.Context, jobs []job, differences []difference, failures []error) {
	var ids []series.StreamID
	deletedIDs := map[int][]series.StreamID{}
	r.mutex.Lock()
	for offset, current := range jobs {
		if reported, deleted := r.progress[current.index].deletedInputIDs, differences[offset].deleted; len(reported) > 0 || deleted.Start < deleted.End ||
			current.keptSpan != (series.Interval{}) || len(differences[offset].unconfirmedTimes) > 0 {
			ids, deletedIDs[offset] = append(append(ids, current.instance.output.ID), current.instance.inputIDs...), reported
		}
	}
	r.mutex.Unlock()
	histories, err := readHistories(ctx, r.connection, ids)
	for offset, reported := range deletedIDs {
		found, start, progress := &differences[offset], series.EndOfTime, &r.progress[jobs[offset].index]
		if failures[offset] = err; err == nil {
			start, failures[offset] = r.findDeletableStart(ctx, &jobs[offset], histories, reported)
		}
		r.mutex.Lock()
		if failures[offset] != nil {
			start = series.EndOfTime
		} else if slices.Equal(progress.deletedInputIDs, reported) {
			if !jobs[offset].isLive {
				progress.unsearched.remove(jobs[offset].interval)
			}
			if len(progress.unsearched) == 0 || len(histories.listUnrecorded(reported)) == 0 {
				progress.deletedInputIDs, progress.unsearched = nil, nil
			}
		}
		r.mutex.Unlock()
		start = max(start, jobs[offset].findComputableStart())
		if count, _ := slices.BinarySearch(found.unconfirmedTimes, start); count > 0 {
			found.expected = filterByTimes(found.expected, found.unconfirmedTimes[:count], false)
		}
		found.deleted = found.findDeletion(start)
		if err := r.compareKeptWindows(ctx, &jobs[offset], found, start); err != nil {
			found.deleted, failures[offset] = found.findDeletion(series.EndOfTime), err
		}
	}
}

// computeExpected sets the points that the output must have in the interval of current, and covers those that wait for a status word by withheld.
// It omits those whose status word may have expired, because they can be filler.
// A live job also withholds its unconfirmed points, because their check in limitDeletions can block its whole lane on the object store.
func (r *derivedRunner) computeExpected(ctx context.Context, current *job, found *difference) (withheld series.Interval) {
	expected, err := current.evaluate(intersectIntervals(current.interval, current.instance.rule.getStoredInterval()))
	if err != nil {
		r.reportFailure(ctx, "a derived stream cannot be computed, and keeps its points", err)
		expected, current.keptSpan = current.selectOutputNearInputs(), series.Interval{}
	}
	now := time.Now().UnixNano()
	recent, isKept := widenInterval(series.Interval{Start: now, End: now}, statusTimeout), current.checkStatusWords(expected.Times, nil)
	withheld = series.Interval{Start: series.EndOfTime, End: series.MinTime}
	wordsStart := current.findExpiredEnd(current.instance.statusIDs)
	for index, pointTime := range expected.Times {
		if pointTime < wordsStart || isKept[index] {
			continue
		}
		_, isStored := slices.BinarySearch(found.actual.Times, pointTime)
		isRecent := pointTime >= recent.Start && pointTime < recent.End
		if isKept[index] = !isRecent && (isStored || !current.isLive); !isKept[index] {
			withheld = uniteIntervals(withheld, series.Interval{Start: pointTime, End: pointTime + 1})
		} else if !isStored {
			found.unconfirmedTimes = append(found.unconfirmedTimes, pointTime)
		}
	}
	found.expected = selectPoints(expected, isKept)
	return withheld
}

// findDeletion covers the points of actual from start on that expected lacks. The result is inverted if there are none.
func (d *difference) findDeletion(start int64) series.Interval {
	deleted, next := series.Interval{Start: series.EndOfTime, End: series.MinTime}, 0
	for _, actualTime := range d.actual.Times {
		for next < len(d.expected.Times) && d.expected.Times[next] < actualTime {
			next++
		}
		if actualTime >= start && (next == len(d.expected.Times) || d.expected.Times[next] != actualTime) {
			deleted = uniteIntervals(deleted, series.Interval{Start: actualTime, End: actualTime + 1})
		}
	}
	return deleted
}

// takeWrittenPoints returns the points of expected that actual lacks after the deletion, in the memory of expected.
func (d *difference) takeWrittenPoints() series.Points {
	isWritten, next := make([]bool, len(d.expected.Times)), 0
	for index, expectedTime := range d.expected.Times {
		for next < len(d.actual.Times) && d.actual.Times[next] < expectedTime {
			next++
		}
		isStored := d.isSummarized != nil && d.isSummarized[index] || next < len(d.actual.Times) && d.actual.Times[next] == expectedTime &&
			math.Float64bits(d.actual.Values[next]) == math.Float64bits(d.expected.Values[index])
		isWritten[index] = !isStored || expectedTime >= d.deleted.Start && expectedTime < d.deleted.End
	}
	return selectPoints(d.expected, isWritten)
}
