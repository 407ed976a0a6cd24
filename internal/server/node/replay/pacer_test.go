package replay

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// timedCluster has one block in each record. Each read and each commit takes latency.
type timedCluster struct {
	state   atomic.Pointer[cluster.State]
	block   []byte
	latency time.Duration
}

func (c *timedCluster) Read(_ context.Context, state *cluster.State, rangeIndex uint32, maxBytes int64,
	visit func(*pb.ReadSliceResponse) bool,
) (uint64, error) {
	time.Sleep(c.latency)
	record := state.Ranges[rangeIndex]
	last := record.Flushed.Sequence
	for shouldContinue := true; shouldContinue && maxBytes > 0 && last < record.Pending[0].End; last++ {
		shouldContinue = visit(&pb.ReadSliceResponse{Blocks: [][]byte{c.block}})
		maxBytes -= int64(len(c.block))
	}
	return last, nil
}

func (c *timedCluster) CommitUpdates(_ context.Context, updates []writebuffer.Update) (tree.SkippedRangesError, error) {
	time.Sleep(c.latency)
	state := c.state.Load().Clone()
	for _, update := range updates {
		state.Ranges[update.Base.Index] = update.Base.Advance(nil, update.Sequence)
	}
	c.state.Store(state)
	return nil, nil
}

func TestReplayRateFollowsTheDelayOfLiveWrites(t *testing.T) {
	const rangeCount, recordCount = 24, 200
	block := makeBlock(t, 20, writeZeros(journaltest.MakeIrregularTimes(0, 1024)))
	for name, test := range map[string]struct {
		writeDelay, latency time.Duration
		// The rates are in MiB/s.
		minRate, maxRate float64
	}{
		"idle":      {0, time.Millisecond, 150, 320},
		"congested": {time.Second, time.Millisecond, 19, 21},
		// Without the overlap of reads and flushes, the rate would be at most 16 MiB/s.
		"slow store": {0, time.Second, 20, 32},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				state, c := cluster.NewState(1, rangeCount), &timedCluster{block: block, latency: test.latency}
				c.state.Store(state)
				r := New(Config{
					Scheduler: task.System, JournalID: 2, Slices: c, Committer: c, GetState: c.state.Load,
					TakeWriteDelay: func() time.Duration { return test.writeDelay },
				})
				for index, record := range state.Ranges {
					state.Ranges[index] = record.Transfer(1, 0).Transfer(2, recordCount)
				}
				start := time.Now()
				r.replayPending(t.Context())
				require.True(t, r.IsFinished(c.state.Load()))
				rate := float64(rangeCount*recordCount*len(block)) / (1 << 20) / time.Since(start).Seconds()
				require.GreaterOrEqual(t, rate, test.minRate)
				require.LessOrEqual(t, rate, test.maxRate)
			})
		})
	}
}
