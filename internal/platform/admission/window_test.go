package admission

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

func newTestWindow(scheduler task.Scheduler, writerCount int64) *Window {
	return NewController(scheduler, 2).NewWindow(WindowConfig{MaxBytes: 16 << 20, GetWriterCount: func() int64 { return writerCount }})
}

// groupModel is nodes whose portions pass one disk in order, and then take baseDelay to commit.
type groupModel struct {
	nodeCount      int64
	bytesPerSecond int64
	baseDelay      time.Duration
	// Each node has a light producer, and a greedy one for each of portionSizes.
	portionSizes []int64
}

// groupResult covers the time after modelWarmup.
type groupResult struct {
	maxLightDelay time.Duration
	utilization   float64
	// greedyBytes has an element for each greedy producer of each node.
	greedyBytes []int64
}

const modelWarmup, modelDuration = 20 * time.Second, 10 * time.Second

func (m groupModel) run(t *testing.T) (result groupResult) {
	loop := virtual.NewLoop(1)
	var diskFreeAt time.Duration
	result.greedyBytes = make([]int64, int(m.nodeCount)*len(m.portionSizes))
	for node := range int(m.nodeCount) {
		scheduler := loop.NewProcess("node").GetScheduler()
		w := newTestWindow(scheduler, m.nodeCount)
		writePortion := func(f *Flow, sizeBytes int64, onCommitted func()) {
			granted, ok := w.TryAcquire(f, sizeBytes)
			for !ok {
				scheduler.Wait(context.Background(), f.MayProceed)
				granted, ok = w.TryAcquire(f, sizeBytes)
			}
			diskTime := time.Duration(sizeBytes * int64(time.Second) / m.bytesPerSecond)
			diskFreeAt = max(diskFreeAt, loop.Now()) + diskTime
			scheduler.AfterFunc(diskFreeAt+m.baseDelay-loop.Now(), func() {
				w.Release(granted)
				if loop.Now() > modelWarmup {
					result.utilization += float64(diskTime) / float64(modelDuration)
					onCommitted()
				}
			})
		}
		scheduler.Go(func() {
			for light := NewFlow(); scheduler.Sleep(context.Background(), 50*time.Millisecond); {
				start := loop.Now()
				writePortion(light, 500, func() { result.maxLightDelay = max(result.maxLightDelay, loop.Now()-start) })
			}
		})
		for index, sizeBytes := range m.portionSizes {
			scheduler.AfterFunc(loop.DrawDuration(time.Second, 2*time.Second), func() {
				for greedy := NewFlow(); ; {
					writePortion(greedy, sizeBytes, func() { result.greedyBytes[node*len(m.portionSizes)+index] += sizeBytes })
				}
			})
		}
	}
	loop.Schedule(modelWarmup+modelDuration, loop.Stop)
	require.NoError(t, loop.Run())
	return result
}

func TestGreedyProducersShareTheDiskWithoutStallingLightOnes(t *testing.T) {
	repeatSize := func(sizeBytes int64, count int) []int64 { return slices.Repeat([]int64{sizeBytes}, count) }
	for name, test := range map[string]struct {
		model         groupModel
		maxQueueDelay time.Duration
	}{
		"one node":       {groupModel{1, 1000e6, 10 * time.Millisecond, repeatSize(1<<20, 4)}, 60 * time.Millisecond},
		"many nodes":     {groupModel{64, 200e6, 2 * time.Millisecond, repeatSize(64<<10, 4)}, 60 * time.Millisecond},
		"distant group":  {groupModel{4, 200e6, 100 * time.Millisecond, repeatSize(256<<10, 2)}, 60 * time.Millisecond},
		"mixed portions": {groupModel{4, 200e6, 2 * time.Millisecond, []int64{64 << 10, 1 << 20}}, 60 * time.Millisecond},
		"many producers": {groupModel{4, 4e6, 2 * time.Millisecond, repeatSize(4<<10, 24)}, 2 * maxQueueDelay},
	} {
		t.Run(name, func(t *testing.T) {
			result := test.model.run(t)
			spread := float64(slices.Max(result.greedyBytes)) / float64(slices.Min(result.greedyBytes))
			t.Logf("maxLightDelay=%v utilization=%.2f spread=%.2f", result.maxLightDelay, result.utilization, spread)
			require.Positive(t, result.maxLightDelay)
			require.Less(t, result.maxLightDelay, test.model.baseDelay+test.maxQueueDelay)
			require.Greater(t, result.utilization, 0.95)
			require.Less(t, spread, 4.0)
		})
	}
}

// The collectors are those of a node that has 25,000 streams, each with six frames in a call.
func TestLiveFramesKeepUpAfterTheRoundTripRises(t *testing.T) {
	const period, riseAt, longDelay = 50 * time.Millisecond, 5 * time.Second, 60 * time.Millisecond
	loop := virtual.NewLoop(1)
	scheduler := loop.NewProcess("node").GetScheduler()
	w := newTestWindow(scheduler, 16)
	var maxDelay time.Duration
	for index := range 31 {
		sizeBytes := int64(89_000 * math.Pow(0.86, float64(index)))
		scheduler.Go(func() {
			f := NewFlow()
			f.LiveBytesPerSecond = sizeBytes * int64(time.Second/period)
			for dueAt := period * time.Duration(index) / 31; dueAt < 3*riseAt; dueAt += period {
				scheduler.Sleep(context.Background(), dueAt-loop.Now())
				granted, ok := w.TryAcquire(f, sizeBytes)
				for ; !ok; granted, ok = w.TryAcquire(f, sizeBytes) {
					scheduler.Wait(context.Background(), f.MayProceed)
				}
				delay := longDelay
				if loop.Now() < riseAt {
					delay = 6 * time.Millisecond
				}
				scheduler.AfterFunc(delay, func() {
					w.Release(granted)
					maxDelay = max(maxDelay, loop.Now()-dueAt)
				})
			}
		})
	}
	require.NoError(t, loop.Run())
	require.Equal(t, longDelay, maxDelay)
	require.Greater(t, w.sizer.baseDelay, longDelay-targetQueueDelay, "the longer round trip must not count as congestion")
}

func TestFlowThatStopsWaitingPassesItsTurnOn(t *testing.T) {
	const largeBytes = 8 << 20
	w := newTestWindow(task.System, 1)
	first, second, third := NewFlow(), NewFlow(), NewFlow()
	granted, ok := w.TryAcquire(first, largeBytes)
	require.True(t, ok)
	for _, f := range []*Flow{second, third} {
		_, ok = w.TryAcquire(f, largeBytes)
		require.False(t, ok)
	}
	w.Release(granted)
	require.True(t, task.TryReceive(second.MayProceed))
	_, ok = w.TryAcquire(third, largeBytes)
	require.False(t, ok, "it is the turn of the second flow")

	w.StopWaiting(second)
	require.True(t, task.TryReceive(third.MayProceed))
	granted, ok = w.TryAcquire(third, largeBytes)
	require.True(t, ok)
	w.Release(granted)
	require.Zero(t, w.activeCount)
	require.Zero(t, w.inFlightBytes)
}
