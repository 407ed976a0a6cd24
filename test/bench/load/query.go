package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/check"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	maxPendingQueries = 4096
	// The query mix rarely reaches one node of many, so the victims' streams get
	// their own queries. Their rate is the resolution of the read stall.
	victimQueriesPerSecond = 40
)

var expectedPool = sync.Pool{New: func() any { return new(check.Expected) }}

func (l *Load) runQueryMix(ctx, sending context.Context) {
	queries := l.workload.Queries
	if queries.PerSecond == 0 || len(l.streams) == 0 {
		return
	}
	random := rand.New(rand.NewPCG(l.options.Seed, uint64(l.options.Shard.Index)))
	byRank := random.Perm(len(l.streams))
	drawRank := func() uint64 { return random.Uint64N(uint64(len(byRank))) }
	if queries.ZipfExponent > 0 {
		drawRank = rand.NewZipf(random, queries.ZipfExponent, 1, uint64(len(byRank)-1)).Uint64
	}
	l.runQueries(ctx, sending, queries.PerSecond/float64(l.options.Shard.Count), func() (*check.Stream, workload.Query) {
		query := drawQuery(random, queries.Mix)
		return l.streams[byRank[drawRank()]], query
	})
}

func drawQuery(random *rand.Rand, mix []workload.Query) workload.Query {
	var totalWeight float64
	for _, query := range mix {
		totalWeight += query.Weight
	}
	draw, index := random.Float64()*totalWeight, 0
	for ; index < len(mix)-1 && draw >= mix[index].Weight; index++ {
		draw -= mix[index].Weight
	}
	return mix[index]
}

func (l *Load) runVictimQueries(ctx, sending context.Context) {
	affected := slices.DeleteFunc(slices.Clone(l.streams), func(stream *check.Stream) bool { return !l.affected[stream.Stream.ID] })
	if len(affected) == 0 || l.workload.Queries.PerSecond == 0 {
		return
	}
	random := rand.New(rand.NewPCG(^l.options.Seed, uint64(l.options.Shard.Index)))
	mix := l.workload.Queries.VictimMix
	if len(mix) == 0 {
		mix = []workload.Query{{Weight: 1, Span: workload.Duration(time.Second)}}
	}
	l.runQueries(ctx, sending, victimQueriesPerSecond, func() (*check.Stream, workload.Query) {
		return affected[random.IntN(len(affected))], drawQuery(random, mix)
	})
}

// runQueries starts queries in an open loop until sending ends, and waits for them.
func (l *Load) runQueries(ctx, sending context.Context, perSecond float64, draw func() (*check.Stream, workload.Query)) {
	var running errgroup.Group
	running.SetLimit(maxPendingQueries)
	for index := 0.0; ; index++ {
		due := l.start.Add(time.Duration(index / perSecond * float64(time.Second)))
		if !task.System.Sleep(sending, time.Until(due)) {
			break
		}
		stream, query := draw()
		running.Go(func() error {
			frames := getLatestFrames(stream, query.Span)
			sentAt := time.Now()
			completedAt := l.checkQuery(ctx, stream, frames, stream.Interval(frames), time.Duration(query.Width))
			l.updateResults(func(results *Results) { results.Reads = append(results.Reads, l.newSample(due, sentAt, completedAt)) })
			return nil
		})
	}
	_ = running.Wait()
}

// checkQuery queries interval, which contains the given frames and no other
// written ones, and records the differences. A width of 0 selects a raw query.
func (l *Load) checkQuery(ctx context.Context, stream *check.Stream, frames check.Frames, interval series.Interval, width time.Duration) (completedAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, l.getTimeout())
	defer cancel()
	var (
		points  series.Points
		windows []series.Window
		err     error
	)
	startedAt := time.Now()
	if width == 0 {
		points, err = l.client.Raw(ctx, stream.Stream.ID, interval)
	} else {
		windows, err = l.client.WithFlaggedSamples().WithArithmeticMeans().Windows(ctx, stream.Stream.ID, interval, width)
	}
	completedAt = time.Now()
	if err != nil && !series.HasCode(err, series.CodeNotFound) {
		l.recordFailure(&l.results.FailedQueries, fmt.Errorf("query %s: %w", stream.Stream.Name, err))
		return completedAt
	}
	l.checkAnswer(stream, frames, startedAt, func(expected *check.Expected) check.Findings {
		if width == 0 {
			return expected.CompareRaw(points)
		}
		return expected.CompareWindows(windows, interval.Start, width)
	})
	return completedAt
}

// checkAnswer records the findings of compare for a query of frames that started at startedAt and has ended.
func (l *Load) checkAnswer(
	stream *check.Stream, frames check.Frames, startedAt time.Time, compare func(*check.Expected) check.Findings,
) {
	expected := expectedPool.Get().(*check.Expected)
	defer expectedPool.Put(expected)
	expected.Load(stream, frames, startedAt)
	expected.AllowExpiry(l.getExpiryCutoff())
	findings := compare(expected)
	l.updateResults(func(results *Results) { results.Add(findings) })
}

// getLatestFrames returns the span of stream that was sent most recently.
func getLatestFrames(stream *check.Stream, span workload.Duration) check.Frames {
	frames, spanFrames := stream.Extent(), int64(time.Duration(span).Seconds()*float64(stream.Ledger.Clock.RateHz))
	if stream.Ledger.Descending {
		frames.End = min(frames.End, frames.Start+spanFrames)
	} else {
		frames.Start = max(frames.Start, frames.End-spanFrames)
	}
	return frames
}

// getExpiryCutoff returns the timestamp before which the nodes may have deleted points by now.
func (l *Load) getExpiryCutoff() int64 {
	if retention := time.Duration(l.workload.Cluster.Retention); retention > 0 {
		return time.Now().Add(-retention).UnixNano()
	}
	return series.MinTime
}
