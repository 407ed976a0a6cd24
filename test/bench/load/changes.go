package load

import (
	"context"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/check"
)

// ChangeTimes holds the durations of a snapshot, and of the queries of the changes since it.
type ChangeTimes struct {
	SnapshotMs          float32 `json:"snapshot_ms"`
	ChangesOneStreamMs  float32 `json:"changes_one_stream_ms"`
	ChangesAllStreamsMs float32 `json:"changes_all_streams_ms"`
}

// runChangeQueries creates a snapshot at ChangesSince. When sending ends, it checks the changes since then.
func (l *Load) runChangeQueries(ctx, sending context.Context) error {
	if !task.System.Sleep(sending, time.Until(l.start.Add(time.Duration(l.workload.ChangesSince)))) {
		return nil
	}
	var times ChangeTimes
	name, startedAt := l.options.Prefix, time.Now()
	if _, err := l.client.CreateSnapshot(ctx, name, series.SnapshotSelection{}); err != nil {
		return fmt.Errorf("create a snapshot: %w", err)
	}
	createdAt := time.Now()
	times.SnapshotMs = toMilliseconds(createdAt.Sub(startedAt))
	<-sending.Done()
	var err error
	if times.ChangesOneStreamMs, err = l.checkChanges(ctx, l.streams[:1], createdAt); err != nil {
		return err
	}
	if times.ChangesAllStreamsMs, err = l.checkChanges(ctx, l.streams, createdAt); err != nil {
		return err
	}
	l.updateResults(func(results *Results) { results.ChangeTimes = &times })
	return l.client.DeleteSnapshot(ctx, name)
}

func (l *Load) checkChanges(ctx context.Context, checked []*check.Stream, since time.Time) (durationMs float32, _ error) {
	streams, _ := splitStreams(checked)
	startedAt := time.Now()
	changes, err := l.client.Changes(ctx, series.ListIDs(streams), series.AllTime, l.options.Prefix)
	if err != nil {
		return 0, fmt.Errorf("query the changes of %d streams: %w", len(streams), err)
	}
	durationMs = toMilliseconds(time.Since(startedAt))
	for index, stream := range checked {
		findings := stream.CompareChanges(changes[index], since, startedAt)
		l.updateResults(func(results *Results) { results.Add(findings) })
	}
	return durationMs, nil
}
