package flush

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// bufferingNode owns range 0. Its buffers hold one point each of 100 streams, and each of its commits takes commitTime.
type bufferingNode struct {
	ctx      context.Context // It has the node's admission controller.
	flusher  *Flusher
	buffers  *writebuffer.Set
	owned    *writebuffer.Range
	state    atomic.Pointer[cluster.State]
	sequence atomic.Uint64
	// closedCount counts the calls of CloseSegment.
	closedCount atomic.Int64
}

func startBufferingNode(t *testing.T, hasInheritedSlice bool, commitTime time.Duration) *bufferingNode {
	n, state := &bufferingNode{buffers: writebuffer.NewSet(task.System, 100<<10, 1)}, cluster.NewState(1, 1)
	if hasInheritedSlice {
		state.Ranges[0] = state.Ranges[0].Transfer(2, 0)
	}
	state.Ranges[0] = state.Ranges[0].Transfer(1, 5)
	state.Journals[1] = &cluster.Journal{ID: 1}
	n.state.Store(state)
	n.owned = n.buffers.Add(cluster.RangeEpoch{Epoch: state.Ranges[0].Epoch})
	health := NewHealth(task.System)
	committer := NewCommitter(CommitterConfig{
		Scheduler: task.System, JournalID: 1, Trees: tree.NewStore(memory.New(), 0), StoreGate: openGate{}, Health: health,
		Pins: gc.NewTracker(n.state.Load), TakeStamp: func() stamp.Stamp { return stamp.Stamp{} },
		UpdateState: func(ctx context.Context, decide cluster.Decision) (*cluster.State, error) {
			if !task.System.Sleep(ctx, commitTime) {
				return nil, ctx.Err()
			}
			next := *n.state.Load()
			steps, err := decide(&next)
			for _, step := range steps {
				next.Ranges = []*cluster.Range{step.Range}
			}
			n.state.Store(&next)
			return &next, err
		},
	})
	n.flusher = NewFlusher(FlusherConfig{
		Scheduler: task.System, JournalID: 1, Journal: n, Buffers: n.buffers, Committer: committer, Health: health, GetState: n.state.Load,
		OnEvicted: func(uint32, []series.StreamID) {}, OnSpilled: func() {}, Interval: 100 * time.Hour,
	})
	n.flusher.jitter = 0
	n.ctx = admission.WithController(t.Context(), admission.NewController(task.System, 2))
	go n.flusher.Run(n.ctx)
	return n
}

func (n *bufferingNode) CloseSegment(completion func(last uint64)) {
	n.closedCount.Add(1)
	completion(n.sequence.Load())
}

func (n *bufferingNode) GetUsage() *pb.JournalUsage { return &pb.JournalUsage{QuotaBytes: 1 << 40} }

// writeStreams adds one record with streamCount new streams, and then waits for delay.
func (n *bufferingNode) writeStreams(streamCount int, delay time.Duration) {
	sequence := n.sequence.Add(1)
	for index := range streamCount {
		columns := n.buffers.Bind([]*writebuffer.Range{n.owned}, []series.StreamID{{byte(sequence), byte(index)}})
		points := batch.Encode(batch.Frames{Times: []int64{1}, Values: []float64{1}, ColumnCount: 1}, []int32{0})
		n.buffers.Enqueue([]writebuffer.Mutation{{Mutation: &pb.Mutation{Points: points}, Columns: columns}}, 1)
	}
	n.buffers.ApplyQueued()
	n.flusher.CountWrite(1)
	time.Sleep(delay)
	synctest.Wait()
}

func TestFlushThatWaitsForTheConfigStoreLetsItsBuffersSpill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startBufferingNode(t, false, time.Hour)
		n.writeStreams(60, flushCheckInterval)
		require.Zero(t, n.buffers.ActiveBytes(), "the flush has frozen the buffers")
		n.writeStreams(30, 2*spillStallTimeout)
		require.Less(t, n.buffers.GetSpace().GetUtilization(), 0.5)
	})
}

func TestRangeSpillsDuringItsReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startBufferingNode(t, true, 0)
		for range 100 {
			n.writeStreams(5, time.Second)
			require.Less(t, n.buffers.GetSpace().GetUtilization(), spillWatermark)
		}
	})
}

// measureFlushShare returns the part of the time for which flushes and replays may run under congestion.
func (n *bufferingNode) measureFlushShare(t *testing.T) float64 {
	const stepDuration = 5 * time.Millisecond
	var startTimes [2]time.Time
	admission.ResetShare(n.ctx)
	for index := range startTimes {
		require.NoError(t, admission.RunInClass(n.ctx, admission.Flush, func(context.Context) error {
			startTimes[index] = time.Now()
			time.Sleep(stepDuration)
			return nil
		}))
	}
	return float64(stepDuration) / float64(startTimes[1].Sub(startTimes[0]))
}

func TestReplayPausesLessAsItsRangesFillTheBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startBufferingNode(t, true, 0)
		n.writeStreams(10, time.Second)
		require.Less(t, n.measureFlushShare(t), 0.25)
		n.writeStreams(15, time.Second)
		require.InDelta(t, 0.5, n.measureFlushShare(t), 0.01)
		n.writeStreams(50, 3*time.Second)
		require.Zero(t, n.buffers.SizeBytes(), "the range has spilled")
		require.EqualValues(t, 1, n.measureFlushShare(t))
	})
}

func TestBuffersOfAReplayingRangeCauseNoFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startBufferingNode(t, true, 0)
		n.writeStreams(45, time.Second)
		n.writeStreams(10, 10*time.Second)
		require.Zero(t, n.closedCount.Load())
	})
}

func TestSpillsCloseFewSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startBufferingNode(t, false, time.Hour)
		n.writeStreams(60, 2*spillStallTimeout)
		n.closedCount.Store(0)
		for range 100 {
			n.writeStreams(35, 10*time.Millisecond)
		}
		require.LessOrEqual(t, int(n.closedCount.Load()), 12, "each of the spills in one second may close two segments")
	})
}

func TestSlowFlushCausesNoSpillWhileTheBuffersHaveRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startBufferingNode(t, false, 3*spillStallTimeout)
		n.writeStreams(60, flushCheckInterval)
		n.writeStreams(12, 4*spillStallTimeout)
		require.EqualValues(t, 1, n.closedCount.Load())
	})
}

func TestReplayWaitsOnlyForAFlushOfItsOwnRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitTime = time.Minute
		n := startBufferingNode(t, false, commitTime)
		measureReplay := func(sequence uint64) time.Duration {
			start := time.Now()
			_, err := n.flusher.CommitReplay(t.Context(), []writebuffer.Update{{Base: n.state.Load().Ranges[0], Sequence: sequence}})
			require.NoError(t, err)
			return time.Since(start)
		}
		n.writeStreams(60, time.Second)
		require.Equal(t, commitTime-time.Second, measureReplay(1), "the flush has made the step obsolete")

		n.flusher.mutex.Lock() // As during a flush of other ranges.
		defer n.flusher.mutex.Unlock()
		require.Equal(t, commitTime, measureReplay(2))
	})
}

func TestFlushStartsEarlierAfterASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitTime = spillStallTimeout * 9 / 10
		n := startBufferingNode(t, false, commitTime)
		n.writeStreams(60, commitTime/2)
		n.writeStreams(28, commitTime)
		require.EqualValues(t, 1, n.state.Load().Ranges[0].Flushed.Sequence)
		n.writeStreams(15, 0)
		require.Less(t, n.buffers.GetSpace().GetUtilization(), admission.FlushWatermark)
		time.Sleep(2 * commitTime)
		require.EqualValues(t, 3, n.state.Load().Ranges[0].Flushed.Sequence)
	})
}
