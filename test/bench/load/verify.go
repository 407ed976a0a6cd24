package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/check"
)

const (
	verifyChunkFrames = 1 << 20
	minVerifyFrames   = 1 << 18 // A shorter stream counts as this long toward the limit of concurrent reads.
	verifyWindowCount = 7       // For each chunk, so that windows span several leaves and are not aligned to them.
	// Above maxFullyVerifiedPoints, Verify reads the raw points of one in rawSamplePeriod batches.
	maxFullyVerifiedPoints = 2_000_000_000
	rawSamplePeriod        = 20
	// A batch then has up to maxBatchStreams streams and maxBatchPoints points in a chunk. Neighbors in a range share their requests to the object store.
	maxBatchStreams = 64
	maxBatchPoints  = 8 << 20
)

// Verify reads every stream over all time within the retention, raw and in
// windows, and checks the answers. In a very large run it reads only a random sample raw. It gives up after the first failed query.
func (l *Load) Verify(ctx context.Context) {
	for _, subscriber := range l.subscribers {
		subscriber.finish(ctx)
	}
	var failedBefore int64
	l.updateResults(func(results *Results) { failedBefore = results.FailedQueries })
	hasFailed := func() (failed bool) {
		l.updateResults(func(results *Results) { failed = results.FailedQueries > failedBefore })
		return failed
	}
	var running errgroup.Group
	// The read of a short stream waits for round trips, so more of those run at once.
	var maxFrameCount int64 = minVerifyFrames
	for _, collector := range l.collectors {
		maxFrameCount = max(maxFrameCount, countChunkFrames(collector.streams[0]))
	}
	running.SetLimit(2 * runtime.GOMAXPROCS(0) * int(verifyChunkFrames/maxFrameCount))
	streams := slices.Concat(l.streams, l.backgroundStreams)
	batches, isSampled := slices.Collect(slices.Chunk(streams, 1)), l.CountRunPoints()*int64(l.options.Shard.Count) > maxFullyVerifiedPoints
	if isSampled {
		batches = makeBatches(streams)
		// The streams of a placement key have one owner, so the order of the collectors would load one node at a time.
		rand.New(rand.NewPCG(l.options.Seed, 0)).Shuffle(len(batches), func(a, b int) { batches[a], batches[b] = batches[b], batches[a] })
	}
	for index, batch := range batches {
		extent, cutoff := batch[0].Extent(), l.getExpiryCutoff()
		expiredCount := sort.Search(int(extent.End-extent.Start), func(offset int) bool {
			return batch[0].Ledger.Clock.Time(extent.Start+int64(offset)) >= cutoff
		})
		for start := extent.Start + int64(expiredCount); start < extent.End && !hasFailed(); start += verifyChunkFrames {
			running.Go(func() error {
				l.verifyChunk(ctx, batch, check.Frames{Start: start, End: min(start+verifyChunkFrames, extent.End)}, !isSampled || index%rawSamplePeriod == 0)
				return nil
			})
		}
	}
	_ = running.Wait()
}

func countChunkFrames(stream *check.Stream) int64 {
	extent := stream.Extent()
	return min(extent.End-extent.Start, verifyChunkFrames)
}

// makeBatches groups consecutive streams that have the same times, in the order of their IDs. It reorders streams.
func makeBatches(streams []*check.Stream) (batches [][]*check.Stream) {
	for len(streams) > 0 {
		first, count := streams[0], 1
		for count < len(streams) && streams[count].Ledger == first.Ledger && streams[count].Extent() == first.Extent() {
			count++
		}
		slices.SortFunc(streams[:count], func(a, b *check.Stream) int { return bytes.Compare(a.Stream.ID[:], b.Stream.ID[:]) })
		batchSize := min(maxBatchPoints/max(countChunkFrames(first), 1), maxBatchStreams)
		batches, streams = slices.AppendSeq(batches, slices.Chunk(streams[:count], int(batchSize))), streams[count:]
	}
	return batches
}

func (l *Load) verifyChunk(ctx context.Context, batch []*check.Stream, frames check.Frames, readsRaw bool) {
	interval, extent := batch[0].Interval(frames), batch[0].Extent()
	l.checkBatch(ctx, batch, frames, interval, time.Duration((interval.End-interval.Start)/verifyWindowCount+1))
	if !readsRaw {
		return
	}
	if frames.Start == extent.Start {
		interval.Start = series.MinTime
	}
	if frames.End == extent.End {
		interval.End = series.EndOfTime
	}
	l.checkBatch(ctx, batch, frames, interval, 0)
}

// checkBatch is checkQuery for streams that have the same times.
func (l *Load) checkBatch(ctx context.Context, batch []*check.Stream, frames check.Frames, interval series.Interval, width time.Duration) {
	if len(batch) == 1 {
		l.checkQuery(ctx, batch[0], frames, interval, width)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, l.getTimeout())
	defer cancel()
	var (
		points  []series.Points
		windows [][]series.Window
		err     error
	)
	startedAt := time.Now()
	if width == 0 {
		points, err = l.client.RawMany(ctx, listIDs(batch), interval)
	} else {
		windows, err = l.client.WithFlaggedSamples().WithArithmeticMeans().WindowsMany(ctx, listIDs(batch), interval, width)
	}
	if err != nil {
		l.recordFailure(&l.results.FailedQueries, fmt.Errorf("query %d streams from %s: %w", len(batch), batch[0].Stream.Name, err))
		return
	}
	for index, stream := range batch {
		l.checkAnswer(stream, frames, startedAt, func(expected *check.Expected) check.Findings {
			if width == 0 {
				return expected.CompareRaw(points[index])
			}
			return expected.CompareWindows(windows[index], interval.Start, width)
		})
	}
}

func listIDs(streams []*check.Stream) []series.StreamID {
	ids := make([]series.StreamID, len(streams))
	for index, stream := range streams {
		ids[index] = stream.Stream.ID
	}
	return ids
}
