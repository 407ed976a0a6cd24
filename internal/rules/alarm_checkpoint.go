package rules

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// alarmCheckpoint covers the changes of inputs that the saved states can lack: the pending intervals of each alarm, and the changes that follow Cursor.
type alarmCheckpoint struct {
	Cursor  string                          `json:"cursor"`
	Time    int64                           `json:"time"`
	Pending map[series.StreamID]intervalSet `json:"pending"`
	// isStale is set if the catch-up from Cursor would delay the live samples for longer than their own evaluation does.
	isStale bool
}

// continuesAlarm reports whether the live subscription delivers all changes of the inputs of alarm that Pending lacks.
func (c alarmCheckpoint) continuesAlarm(alarm *instance) bool {
	_, exists := c.Pending[alarm.output.ID]
	return exists && !c.isStale
}

// getLiveCursor returns the cursor for the subscription that delivers the live samples.
func (c alarmCheckpoint) getLiveCursor() string {
	if c.isStale {
		return ""
	}
	return c.Cursor
}

// savedAlarm is what the records of an alarm contain.
type savedAlarm struct {
	state   alarmState
	history history
	flagged flaggedTimes
}

func formatFlaggedKey(id series.StreamID) string { return id.String() + "/flagged" }

func (r *alarmRunner) loadCheckpoint(now time.Time) (checkpoint alarmCheckpoint, _ error) {
	err := r.state.loadRecord(alarmsKey, &checkpoint)
	checkpoint.isStale = checkpoint.Time < now.Add(-maxClockOffset).UnixNano()
	return checkpoint, err
}

// loadAlarms returns the indexes of the alarms without a record, which start at now. An alarm that checkpoint does not continue revises its downtime, and the maxRescanAge before now.
func (r *alarmRunner) loadAlarms(checkpoint alarmCheckpoint, now time.Time) (newIndexes []int, err error) {
	r.progress, r.saved = make([]alarmProgress, len(r.instances)), make([]savedAlarm, len(r.instances))
	if checkpoint.isStale && checkpoint.Cursor != "" {
		r.downtime = downtime{cursor: checkpoint.Cursor, checkpointTime: checkpoint.Time, rescanStarts: make([]int64, len(r.instances))}
	}
	for index, alarm := range r.instances {
		id, saved := alarm.output.ID, &r.saved[index]
		if err := r.state.loadRecord(id.String(), &saved.state); err != nil {
			return nil, err
		}
		if err := r.state.loadRecord(formatFlaggedKey(id), &saved.flagged); err != nil {
			return nil, err
		}
		if saved.history, err = loadHistory(r.state, id); err != nil {
			return nil, err
		}
		progress := alarmProgress{alarm: alarm, state: saved.state.applyCondition(alarm), flagged: slices.Clone(saved.flagged)}
		if saved.state.SampleTime == 0 {
			progress.state, newIndexes = progress.state.restartAfter(now.UnixNano()), append(newIndexes, index)
		} else if progress.state.Definition == saved.state.Definition {
			progress.history = saved.history
		}
		rescanStart := max(progress.state.HistoryStart, now.Add(-maxRescanAge).UnixNano())
		if progress.changed.add(checkpoint.Pending[id]...); !checkpoint.continuesAlarm(alarm) {
			progress.changed.add(series.Interval{Start: rescanStart, End: progress.state.SampleTime + 1})
		}
		if r.downtime.cursor != "" {
			r.downtime.rescanStarts[index] = min(rescanStart, progress.state.SampleTime+1)
		}
		progress.changed.add(series.Interval{Start: min(progress.state.SampleTime+1, now.UnixNano()), End: r.feed.findInputsEnd(index)})
		r.progress[index] = progress
	}
	return newIndexes, nil
}

// restoreRaisedStates raises each new alarm whose stream shows that it is raised, because only the local state was lost.
func (r *alarmRunner) restoreRaisedStates(ctx context.Context, newIndexes []int) error {
	var ids []series.StreamID
	for _, index := range newIndexes {
		ids = append(ids, r.instances[index].output.ID)
	}
	points, err := r.connection.Latest(ctx, ids)
	for offset, point := range points {
		r.progress[newIndexes[offset]].state.IsRaised = point != nil && point.Value == 1
	}
	return err
}

type nearestTimeFinder func(context.Context, []series.StreamID, int64, series.Direction) ([]*series.Point, error)

// limitHistories makes those transitions final that can depend on a time before the first point of an input or a status stream, unless the subscription
// reports all changes of the alarm since checkpoint. A repair that gives up the catalog of such a stream ends all cursors.
func (r *alarmRunner) limitHistories(ctx context.Context, checkpoint alarmCheckpoint, findTimes nearestTimeFinder) error {
	var ids []series.StreamID
	var owners []*alarmProgress
	for index, alarm := range r.instances {
		if progress := &r.progress[index]; !checkpoint.continuesAlarm(alarm) && len(progress.history) > 0 {
			ids, owners = append(ids, alarm.readIDs...), append(owners, slices.Repeat([]*alarmProgress{progress}, len(alarm.readIDs))...)
		}
	}
	points, err := findTimes(ctx, ids, series.MinTime, series.Forward)
	for offset, point := range points {
		progress, end := owners[offset], series.EndOfTime
		if point != nil {
			end = widenInterval(series.Interval{End: point.Time}, progress.alarm.rule.getViolationSpan()).End
		}
		if count := progress.history.findIndex(end); count > 0 {
			progress.state.HistoryStart = max(progress.state.HistoryStart, progress.history[count-1].Time+1)
		}
	}
	return err
}

// saveProgress saves the unsaved events with the states of their alarms, or if isCheckpoint everything. After a failure, it saves nothing.
func (r *alarmRunner) saveProgress(isCheckpoint bool) error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	records, events := map[string]any{}, map[string][]event{}
	var filled []*outbox
	r.mutex.Lock()
	for index, unsaved := range r.unsavedEvents {
		r.addRecords(records, index)
		for _, target := range r.outboxes[r.instances[index].rule] {
			events[target.queue], filled = append(events[target.queue], unsaved...), append(filled, target)
		}
	}
	clear(r.unsavedEvents)
	if isCheckpoint {
		checkpoint := alarmCheckpoint{Cursor: r.cursor, Time: time.Now().UnixNano(), Pending: map[series.StreamID]intervalSet{}}
		if r.downtime.cursor != "" {
			checkpoint.Cursor, checkpoint.Time = r.downtime.cursor, r.downtime.checkpointTime
		}
		for index, alarm := range r.instances {
			r.addRecords(records, index)
			checkpoint.Pending[alarm.output.ID] = r.progress[index].listPending()
		}
		records[alarmsKey] = checkpoint
	}
	r.mutex.Unlock()
	if r.saveError == nil && len(records)+len(events) > 0 {
		r.saveError = r.state.save(records, events)
	}
	for _, target := range filled {
		target.hasEvents.Notify()
	}
	return r.saveError
}

// addRecords adds the changed records of the alarm with an index. It requires both mutexes.
func (r *alarmRunner) addRecords(records map[string]any, index int) {
	id, progress, saved := r.instances[index].output.ID, &r.progress[index], &r.saved[index]
	if progress.state != saved.state {
		records[id.String()], saved.state = progress.state, progress.state
	}
	if !slices.Equal(progress.flagged, saved.flagged) {
		saved.flagged = slices.Clone(progress.flagged)
		records[formatFlaggedKey(id)] = saved.flagged
	}
	addHistoryRecords(records, id, saved.history, progress.history)
	saved.history = progress.history
}
