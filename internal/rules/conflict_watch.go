package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// The pause after a listing of conflicts is conflictPauseFactor times its duration, within these limits.
	minConflictPause    = 2 * time.Second
	maxConflictPause    = time.Minute
	conflictPauseFactor = 10
	// A conflict is evaluated once more after conflictSettleDelay without a change, because the equal values of its frames can arrive later, and show no conflict.
	conflictSettleDelay = time.Minute
)

// conflictKey identifies a conflict while it grows.
type conflictKey struct {
	id    series.StreamID
	start int64
}

type knownConflict struct {
	series.Conflict
	// settlesAt is zero once the conflict has settled.
	settlesAt time.Time
}

// conflictWatch finds the changes of the versions that are not preferred, which a subscription does not deliver.
type conflictWatch map[conflictKey]knownConflict

// applyListing takes all present conflicts of id, and returns the intervals that need an evaluation.
func (w conflictWatch) applyListing(id series.StreamID, conflicts []series.Conflict, now time.Time) (changed []series.Interval) {
	for _, conflict := range conflicts {
		key := conflictKey{id, conflict.Start}
		known, exists := w[key]
		hasSameRuns := exists && slices.Equal(known.Runs, conflict.Runs)
		switch {
		case hasSameRuns && conflict.End > known.End:
			changed, w[key] = append(changed, series.Interval{Start: known.End, End: conflict.End}), knownConflict{conflict, now.Add(conflictSettleDelay)}
		case !hasSameRuns || conflict.End != known.End || conflict.Count != known.Count:
			changed, w[key] = append(changed, conflict.Interval), knownConflict{conflict, now.Add(conflictSettleDelay)}
		case !known.settlesAt.IsZero() && !now.Before(known.settlesAt):
			changed, w[key] = append(changed, conflict.Interval), knownConflict{Conflict: conflict}
		}
	}
	return changed
}

// listConflicts returns none while a node of release 0.4.0 can run, which has no runs.
func listConflicts(ctx context.Context, connection *client.Client, ids []series.StreamID, interval series.Interval) ([][]series.Conflict, error) {
	if len(ids) == 0 || connection.NewExecutor().Reader.GetFormerNames().GetPhase() == formernames.Unfinalized {
		return make([][]series.Conflict, len(ids)), nil
	}
	return connection.Conflicts(ctx, ids, interval)
}

// watchConflicts runs until ctx ends. It starts without known conflicts, so a restart evaluates those of the last maxRescanAge again.
func (r *alarmRunner) watchConflicts(ctx context.Context) {
	watch, ids := conflictWatch{}, slices.DeleteFunc(slices.Clone(r.feed.ids), func(id series.StreamID) bool { return len(r.feed.tails[id].readers) == 0 })
	connection := r.connection.WithExpiryObserver(func(series.StreamID, int64) {})
	for {
		now := time.Now()
		// Every conflict ends at a whole hour, so this start divides none.
		interval := series.Interval{Start: now.Add(-maxRescanAge).Truncate(time.Hour).UnixNano(), End: now.Add(maxClockOffset).UnixNano()}
		maps.DeleteFunc(watch, func(key conflictKey, _ knownConflict) bool { return key.start < interval.Start })
		if err := r.markConflicts(ctx, connection, watch, ids, interval); err != nil {
			r.reportFailure(ctx, "cannot list the conflicts of the inputs of alarms", err)
		}
		if !task.System.Sleep(ctx, max(min(conflictPauseFactor*time.Since(now), maxConflictPause), minConflictPause, time.Since(now))) {
			return
		}
	}
}

// markConflicts continues after a stream with a permanent error.
func (r *alarmRunner) markConflicts(ctx context.Context, connection *client.Client, watch conflictWatch, ids []series.StreamID, interval series.Interval) error {
	conflicts, err := listConflicts(ctx, connection, ids, interval)
	if half := len(ids) / 2; half > 0 && series.HasCode(err, series.CodeDataLoss) {
		return cmp.Or(r.markConflicts(ctx, connection, watch, ids[:half], interval), r.markConflicts(ctx, connection, watch, ids[half:], interval))
	} else if err != nil {
		return err
	}
	for index, id := range ids {
		for _, changed := range watch.applyListing(id, conflicts[index], time.Now()) {
			r.markConflict(id, changed)
		}
	}
	return nil
}

func (r *alarmRunner) markConflict(id series.StreamID, changed series.Interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, index := range r.feed.tails[id].readers {
		progress := &r.progress[index]
		affected := progress.alarm.addMargins(changed)
		progress.changed.add(affected)
		progress.conflicts.add(affected)
	}
}
