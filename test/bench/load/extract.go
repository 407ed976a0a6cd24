package load

import (
	"context"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/bench/check"
)

// runExtracts reads one interval of many streams in each period, as an analyst does after an event, until sending ends.
func (l *Load) runExtracts(ctx, sending context.Context) {
	extracts := l.workload.Extracts
	if extracts.Period == 0 {
		return
	}
	var candidates []*check.Stream
	for _, collector := range l.collectors {
		if collector.group.Name == l.workload.Groups[0].Name {
			candidates = append(candidates, collector.streams...)
		}
	}
	streams := make([]*check.Stream, min(len(candidates), max(1, extracts.Streams/l.options.Shard.Count)))
	for index := range streams {
		streams[index] = candidates[index*len(candidates)/len(streams)]
	}
	period := time.Duration(extracts.Period)
	for due := l.start.Add(period / 2); len(streams) > 0 && task.System.Sleep(sending, time.Until(due)); due = due.Add(period) {
		if err := l.checkExtract(ctx, streams, getLatestFrames(streams[0], extracts.Span)); err != nil {
			l.recordFailure(&l.results.FailedQueries, fmt.Errorf("extract %d streams: %w", len(streams), err))
		}
	}
}

// checkExtract reads frames of streams that share a clock, and records the differences and the duration.
func (l *Load) checkExtract(ctx context.Context, streams []*check.Stream, frames check.Frames) error {
	ctx, cancel := context.WithTimeout(ctx, l.getTimeout())
	defer cancel()
	startedAt := time.Now()
	results, err := l.client.RawMany(ctx, listIDs(streams), streams[0].Interval(frames))
	if err != nil {
		return err
	}
	durationMs := float64(toMilliseconds(time.Since(startedAt)))
	l.updateResults(func(results *Results) { results.MaxExtractMs = max(results.MaxExtractMs, durationMs) })
	for index, stream := range streams {
		l.checkAnswer(stream, frames, startedAt, func(expected *check.Expected) check.Findings { return expected.CompareRaw(results[index]) })
	}
	return nil
}
