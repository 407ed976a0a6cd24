package rules

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// downtime is the progress of a second subscription, which finds the writes since a stale checkpoint whose times precede the rescan.
// Until it ends, the saved checkpoints have its cursor and stay stale, so that a restart continues it.
type downtime struct {
	// cursor is empty unless that subscription is needed.
	cursor         string
	checkpointTime int64
	// rescanStarts has for each alarm the time from which it evaluates all samples anyway.
	rescanStarts []int64
}

// catchUpWithDowntime ends at liveCursor, which is the start of the live subscription, or after a permanent error.
func (r *alarmRunner) catchUpWithDowntime(ctx context.Context, liveCursor string) {
	for r.downtime.cursor != "" { // Only this goroutine changes it.
		err := r.readDowntimeChanges(ctx, liveCursor)
		if ctx.Err() != nil {
			return
		} else if err != nil && series.AsError(err).Retryable() {
			r.reportFailure(ctx, "cannot read the writes of the downtime of the alarms", err)
			task.System.Sleep(ctx, restartDelay)
			continue
		} else if err != nil {
			r.reportFailure(ctx, "alarms ignore the samples of over 24 hours ago that were written during their downtime; the query excursions finds their events", err)
		}
		r.mutex.Lock()
		r.downtime = downtime{}
		r.mutex.Unlock()
	}
}

func (r *alarmRunner) readDowntimeChanges(ctx context.Context, liveCursor string) error {
	changes := r.newDowntimeFeed()
	subscription, err := r.connection.Subscribe(ctx, client.SubscribeOptions{IDs: changes.ids, Cursor: r.downtime.cursor})
	if err != nil {
		return err
	}
	defer subscription.Close()
	for !client.HasReachedCursor(r.downtime.cursor, liveCursor) {
		batch, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		r.applyDowntimeChanges(changes, batch)
	}
	return nil
}

// newDowntimeFeed returns a feed that keeps no points, and requests no plan.
func (r *alarmRunner) newDowntimeFeed() *feed {
	created := newFeed(r.instances, task.NewSignal())
	for _, read := range created.tails {
		read.start = series.EndOfTime
	}
	return created
}

// applyDowntimeChanges ignores deletions, because those of old samples withdraw nothing.
func (r *alarmRunner) applyDowntimeChanges(changes *feed, batch series.ChangeBatch) {
	writes := slices.DeleteFunc(slices.Clone(batch.Changes), func(change series.Change) bool { return change.Kind != series.PointsWritten })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	changes.applyChanges(writes, func(index int, interval series.Interval) {
		r.progress[index].changed.add(intersectIntervals(interval, series.Interval{Start: series.MinTime, End: r.downtime.rescanStarts[index]}))
	})
	r.downtime.cursor = batch.Cursor
}
