package load

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/bench/check"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	preloadPointsPerCall = 16 << 10
	preloadBufferedBytes = 4 << 20
	maxPreloadWriters    = 16 // For each node.
	preloadPollInterval  = 100 * time.Millisecond
)

// Preload writes the history of the streams that node owns, as frames, oldest
// first. It ends early once isLargeEnough, which it polls, returns true. Call it before Run.
func (l *Load) Preload(ctx context.Context, node string, history workload.Duration, isLargeEnough func() bool) error {
	writing, ctx := errgroup.WithContext(ctx)
	writing.SetLimit(maxPreloadWriters)
	var shouldStop atomic.Bool
	go task.System.Repeat(ctx, preloadPollInterval, func() {
		if isLargeEnough() {
			shouldStop.Store(true)
		}
	})
	for _, collector := range l.collectors {
		owned := slices.DeleteFunc(slices.Clone(collector.streams), func(stream *check.Stream) bool {
			return l.client.OwnerOf(stream.Stream.ID).Node != node
		})
		if len(owned) > 0 && !collector.group.Descending {
			end := collector.ledger.LiveIndex
			frames := check.Frames{Start: end - collector.group.CountFrames(history), End: end}
			writing.Go(func() error { return l.preloadStreams(ctx, owned, frames, &shouldStop) })
		}
	}
	if err := writing.Wait(); err != nil {
		return fmt.Errorf("preload %s of history on %s: %w", history, node, err)
	}
	return nil
}

// preloadStreams writes frames of streams that share a ledger.
func (l *Load) preloadStreams(ctx context.Context, checked []*check.Stream, frames check.Frames, shouldStop *atomic.Bool) error {
	writer := l.client.NewWriter(client.WriterOptions{MaxBufferedBytes: preloadBufferedBytes, RetryTimeout: l.getTimeout()})
	defer writer.Close()
	streams, channels := splitStreams(checked)
	set, err := writer.NewStreamSet(streams)
	if err != nil {
		return err
	}
	ledger := checked[0].Ledger
	generator, framesPerCall := ledger.Fleet.NewGenerator(channels...), int64(max(1, preloadPointsPerCall/len(streams)))
	times, values := make([]int64, framesPerCall), make([]float64, framesPerCall*int64(len(streams)))
	var acks []*client.Ack
	next := frames.Start
	for next < frames.End && !shouldStop.Load() {
		count := int(min(framesPerCall, frames.End-next))
		ledger.Clock.Fill(next, times[:count])
		generator.Fill(next, values[:count*len(streams)])
		ack, err := set.Write(ctx, times[:count], values[:count*len(streams)])
		if err != nil {
			return err
		}
		acks, next = append(acks, ack), next+int64(count)
	}
	for _, ack := range acks {
		if err := ack.Wait(ctx); err != nil {
			return err
		}
	}
	for _, stream := range checked {
		stream.Preloaded = check.Frames{Start: frames.Start, End: next}
	}
	l.updateResults(func(results *Results) { results.SetupPoints += (next - frames.Start) * int64(len(streams)) })
	return nil
}
