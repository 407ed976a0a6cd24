package replay

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// timedCluster has one block in each record. Each read and each commit takes latency.
type timedCluster struct {
	state   atomic.Pointer[cluster.State]
	block   []byte
	latency time.Duration

	commitCount atomic.Int64
}

func (c *timedCluster) Read(_ context.Context, _ *cluster.State, base *cluster.Range, maxBytes int64,
	visit func(*pb.ReadSliceResponse) bool,
) (uint64, error) {
	time.Sleep(c.latency)
	last := base.Flushed.Sequence
	for shouldContinue := true; shouldContinue && maxBytes > 0 && last < base.Pending[0].End; last++ {
		shouldContinue = visit(&pb.ReadSliceResponse{Blocks: [][]byte{c.block}})
		maxBytes -= int64(len(c.block))
	}
	return last, nil
}

func (c *timedCluster) CommitReplay(_ context.Context, updates []writebuffer.Update) (tree.SkippedRangesError, error) {
	time.Sleep(c.latency)
	state := c.state.Load().Clone()
	for _, update := range updates {
		state.Ranges[update.Base.Index] = update.Base.CompleteSlices(update.PrecedingSliceCount).Advance(nil, update.Sequence)
	}
	c.state.Store(state)
	c.commitCount.Add(1)
	return nil, nil
}

// writeWithDelay adds delay to the commit of every second write.
func writeWithDelay(ctx context.Context, controller *admission.Controller, delay time.Duration) {
	window := controller.NewWindow(admission.WindowConfig{MaxBytes: 1 << 20, GetWriterCount: func() int64 { return 1 }})
	for index := 0; ctx.Err() == nil; index++ {
		granted, _ := window.TryAcquire(admission.NewFlow(), 1)
		task.System.Sleep(ctx, time.Millisecond+delay*time.Duration(index%2))
		window.Release(granted)
	}
}

func TestSmallSlicesOfManyRangesShareOneCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, c := cluster.NewState(1, 256), &timedCluster{block: makeBlock(t, 1, writeZeros([]int64{1}))}
		for index, record := range state.Ranges {
			state.Ranges[index] = record.Transfer(1, 0).Transfer(2, 1)
		}
		c.state.Store(state)
		r := New(Config{Scheduler: task.System, JournalID: 2, Slices: c, Committer: c, GetState: c.state.Load})
		r.replayPending(t.Context())
		require.True(t, r.IsFinished(c.state.Load()))
		require.EqualValues(t, 1, c.commitCount.Load())
	})
}

func TestReplayRateFollowsTheDelayOfLiveWrites(t *testing.T) {
	const rangeCount, recordCount = 24, 200
	block := makeBlock(t, 20, writeZeros(journaltest.MakeIrregularTimes(0, 1024)))
	for name, test := range map[string]struct {
		writeDelay, latency time.Duration
		// The rates are in MiB/s.
		minRate, maxRate float64
	}{
		"idle": {0, time.Millisecond, 150, math.Inf(1)},
		// An eighth of one slot at admission.EncodedByteCost is 11.9 MiB/s. At 11.5, twelve survivors replay 8 GB in 56 s.
		"congested": {50 * time.Millisecond, time.Millisecond, 11.5, 15},
		// Without the overlap of reads and flushes, the rate would be at most 16 MiB/s.
		"slow store": {0, time.Second, 20, 32},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				state, c := cluster.NewState(1, rangeCount), &timedCluster{block: block, latency: test.latency}
				c.state.Store(state)
				r := New(Config{Scheduler: task.System, JournalID: 2, Slices: c, Committer: c, GetState: c.state.Load})
				controller := admission.NewController(task.System, 2)
				go writeWithDelay(t.Context(), controller, test.writeDelay)
				for index, record := range state.Ranges {
					state.Ranges[index] = record.Transfer(1, 0).Transfer(2, recordCount)
				}
				start := time.Now()
				r.replayPending(admission.WithController(t.Context(), controller))
				require.True(t, r.IsFinished(c.state.Load()))
				rate := float64(rangeCount*recordCount*len(block)) / (1 << 20) / time.Since(start).Seconds()
				require.GreaterOrEqual(t, rate, test.minRate)
				require.LessOrEqual(t, rate, test.maxRate)
			})
		})
	}
}
