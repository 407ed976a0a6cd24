package subscription

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// A page takes several round trips to the object store or the replicas, whatever its size. With Limits alone, a catch-up is therefore
// slower than the writes of a large placement key. So its reads grow while the subscriber waits for them.
const (
	maxPageScale = 32
	// maxScaledSessions bounds the memory of those pages on a node to about 100 MiB.
	maxScaledSessions = 8
	// The changes of most streams of a page start within maxStartSpread of each other.
	maxStartSpread = uint64(time.Minute)
)

// adjustPageScale takes the times that the last page needed to be read, and to be taken by the sender.
func (s *session) adjustPageScale(readDuration, offerDuration time.Duration) {
	if readDuration <= offerDuration || s.pageScale == maxPageScale {
		return
	}
	if s.pageScale == 1 && s.Log.scaledSessionCount.Add(1) > maxScaledSessions {
		s.Log.scaledSessionCount.Add(-1)
		return
	}
	s.pageScale *= 2
}

// resetPageScale follows the last page of a session.
func (s *session) resetPageScale() {
	if s.pageScale > 1 {
		s.Log.scaledSessionCount.Add(-1)
	}
	s.pageScale = 1
}

// recordChangeStarts predicts expectedStart from streams, which a page has read.
func (s *session) recordChangeStarts(streams []*streamScan) {
	var starts []int64
	for _, stream := range streams {
		if stream.pointCount > 0 {
			starts = append(starts, stream.changeStart)
		}
	}
	slices.Sort(starts)
	s.expectedStart = series.EndOfTime
	for _, start := range starts {
		if uint64(starts[len(starts)/2]-start) <= maxStartSpread {
			s.expectedStart = start
			return
		}
	}
}

// prefetchReaders opens the streams of a page, and reads about pointCount points of each from expectedStart on with few requests.
// An element of the result is nil if the stream must be opened by itself.
func (s *session) prefetchReaders(ctx context.Context, streams []*streamScan, states []tree.RangeState, pointCount int) []*tree.Reader {
	readers := make([]*tree.Reader, len(streams))
	if s.Trees.Executor.IsSerial {
		return readers
	}
	targets := make([]treeread.Target, len(streams))
	for index, stream := range streams {
		interval := series.Interval{Start: max(stream.remaining.Start, s.expectedStart), End: series.EndOfTime}
		targets[index] = treeread.Target{State: states[index], ID: stream.id, Interval: interval}
	}
	// After an error, each stream reports its own.
	_ = admission.RunInClass(ctx, admission.Subscription, func(ctx context.Context) error {
		access := treeread.Access{Kind: treeread.AccessPoints, MaxCount: pointCount}
		return s.Trees.VisitStreams(ctx, targets, access, func(_ context.Context, index int, reader *tree.Reader, exists bool) error {
			if exists {
				readers[index] = reader
			}
			return nil
		})
	})
	return readers
}
