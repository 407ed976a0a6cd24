package collector

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// steppedCollector is a collector on a simulated clock, which is in the future so that no entry is late.
type steppedCollector struct {
	*Collector
	t          *testing.T
	dispatcher *dispatcher
	start      time.Time
}

func newSteppedCollector(t *testing.T, destination Destination) *steppedCollector {
	options := newIdleCollector(t, 1<<20, 1<<20).options
	options.Destination = destination
	collector, err := New(options)
	require.NoError(t, err)
	c := &steppedCollector{collector, t, startDispatcher(t, collector), time.Now().Add(time.Hour)}
	c.receivers[0].receiveBytes(new(c37118.Splitter), encodeConfigFrames(c37118.TypeConfig2, testIDCode, buildConfig(1, "VA")), c.start)
	c.receivers[0].checksGaps = false
	// This frame ends the silence before the start.
	const firstIndex = -2 * int(maxInitialSilence/time.Second) * testRate
	c.sendFrames(0, firstIndex, firstIndex+1, 0)
	return c
}

// receiveFrames returns the batches of the frames [start, end), which arrive at the frame period with the number step.
func (c *steppedCollector) receiveFrames(status uint16, start, end, step int) ([]batch, time.Time) {
	now := c.start.Add(time.Duration(step) * time.Second / testRate)
	c.receivers[0].receiveBytes(new(c37118.Splitter), encodeDataFrames(testIDCode, buildConfig(1, "VA"), status, start, end), now)
	return c.receivers[0].takeBatches(now, false), now
}

func (c *steppedCollector) submitBatches(batches []batch, addedAt time.Time) *submission {
	writes, err := c.dispatcher.submitBatches(c.t.Context(), batches, addedAt)
	require.NoError(c.t, err)
	return writes
}

func (c *steppedCollector) waitForWrites(writes *submission) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testDeadline)
	defer cancel()
	require.NoError(c.t, waitForAcks(ctx, writes.acks...))
}

// sendFrames stores the frames [start, end), which arrive one by one from firstStep on.
func (c *steppedCollector) sendFrames(status uint16, start, end, firstStep int) {
	for index := start; index < end; index++ {
		c.waitForWrites(c.submitBatches(c.receiveFrames(status, index, index+1, firstStep+index-start)))
	}
}

// countStatuses returns the number of times at which the device or an overlap number has each status.
func (d *fakeDestination) countStatuses() map[float64]int {
	counts, isCounted := map[float64]int{}, map[string]bool{}
	for number := range maxOverlapNumber {
		for frameTime, status := range d.getPoints(formatOverlapName("site", number) + "/PMU/status") {
			if key := fmt.Sprint(frameTime, status); frameTime >= getFrameTime(0) && !isCounted[key] {
				counts[status], isCounted[key] = counts[status]+1, true
			}
		}
	}
	return counts
}

func TestRunningCollectorKeepsTheFramesThatOnlyAnotherOneReceived(t *testing.T) {
	for _, missedCount := range []int{testRate / 2, 3 * testRate} {
		destination := newFakeDestination()
		c := newSteppedCollector(t, destination)
		c.sendFrames(1, 0, 1, 0)
		readCount := destination.readCount
		c.sendFrames(1, 1, 100, 1)
		require.Equal(t, readCount, destination.readCount, "a clock that advances needs no lookup")
		collectRecording(t, memfs.New(), destination, 1, 100, 100+missedCount)
		c.sendFrames(2, 100, 100+missedCount, 100+missedCount)
		require.Equal(t, map[float64]int{1: 100 + missedCount, 2: missedCount}, destination.countStatuses())
		require.Equal(t, map[float64]int{2: missedCount}, destination.countValues("site/overlap1/PMU/status"))
	}
}

func TestStepInAGapAfterHeldFramesOverwritesNothing(t *testing.T) {
	destination := newFakeDestination()
	c := newSteppedCollector(t, destination)
	c.sendFrames(1, 0, 100, 0)
	c.waitForWrites(c.submitBatches(c.receiveFrames(1, 100, 105, 105+testRate)))
	const gapEnd = 105 + 3*testRate
	collectRecording(t, memfs.New(), destination, 1, 105, gapEnd)
	c.sendFrames(2, 105, gapEnd, gapEnd)
	require.Equal(t, map[float64]int{1: gapEnd, 2: 3 * testRate}, destination.countStatuses())
}

func TestSilenceIncludesTheDelayOfThePrecedingFrame(t *testing.T) {
	destination := newFakeDestination()
	c := newSteppedCollector(t, destination)
	c.sendFrames(1, 0, 100, 2)
	collectRecording(t, memfs.New(), destination, 1, 100, 200)
	c.sendFrames(2, 100, 200, 200)
	require.Equal(t, map[float64]int{1: 200, 2: 100}, destination.countStatuses())
}

func TestStepThatAShortGapHidesOverwritesNothing(t *testing.T) {
	destination := newFakeDestination()
	c := newSteppedCollector(t, destination)
	c.sendFrames(1, 0, 100, 0)
	collectRecording(t, memfs.New(), destination, 1, 100, 105)
	c.sendFrames(2, 100, 105, 105)
	var err error
	if count := 105 - destination.countStatuses()[1]; count > 0 {
		err = fmt.Errorf("%d frames are overwritten", count)
	}
	expectedfailure.RequireFailure(t, err, "frames are overwritten")
}

func TestStepIntoAGapBeforeTheStartOverwritesNothing(t *testing.T) {
	destination := newFakeDestination()
	c := newSteppedCollector(t, destination)
	c.sendFrames(1, 100, 200, 0)
	collectRecording(t, memfs.New(), destination, 1, 0, 100)
	c.sendFrames(2, 50, 200, 100)
	require.Equal(t, map[float64]int{1: 200, 2: 150}, destination.countStatuses())
}

func TestRepetitionKeepsItsOverlapNumberAcrossMissedFrames(t *testing.T) {
	destination := newFakeDestination()
	destination.isWriteOnly = true
	c := newSteppedCollector(t, destination)
	collectRecording(t, memfs.New(), destination, 1, 0, 100)
	c.sendFrames(1, 0, 65, 0)
	c.sendFrames(1, 85, 100, 85)
	c.sendFrames(2, 50, 110, 100)
	require.Equal(t, map[float64]int{1: 100, 2: 60}, destination.countStatuses())
	require.Equal(t, map[float64]int{2: 50}, destination.countValues("site/overlap1/PMU/status"))
}

func TestBacklogAndRepetitionOfAnotherCollectorBothSurvive(t *testing.T) {
	destination := newFakeDestination()
	late, timely := newSteppedCollector(t, destination), newSteppedCollector(t, destination)
	late.sendFrames(1, 0, 100, 0)
	timely.sendFrames(1, 0, 100, 0)
	backlog, _ := late.receiveFrames(1, 100, 300, 300)
	timely.sendFrames(2, 100, 125, 300)
	late.waitForWrites(late.submitBatches(backlog, time.Now().Add(-time.Minute)))
	timely.sendFrames(2, 125, 300, 325)
	require.Equal(t, map[float64]int{1: 300, 2: 200}, destination.countStatuses())
}

func TestBacklogThatAConcurrentWriteReplacesIsStoredAgain(t *testing.T) {
	destination := newFakeDestination()
	late, timely := newSteppedCollector(t, destination), newSteppedCollector(t, destination)
	late.sendFrames(1, 0, 100, 0)
	timely.sendFrames(1, 0, 100, 0)
	backlog, _ := late.receiveFrames(1, 100, 300, 300)
	late.receiveFrames(2, 100, 300, 500)
	destination.setPaused(true, nil)
	waitForPending := func(count int) {
		waitUntil(t, "the write is outstanding", func() bool {
			destination.mutex.Lock()
			defer destination.mutex.Unlock()
			return len(destination.pending) == count
		})
	}
	writes := late.submitBatches(backlog, time.Now().Add(-time.Minute))
	waitForPending(1)
	timely.submitBatches(timely.receiveFrames(2, 100, 300, 500))
	waitForPending(2)
	destination.setPaused(false, nil)
	late.waitForWrites(writes)
	require.Equal(t, map[float64]int{1: 300, 2: 200}, destination.countStatuses())
}

func TestRepeatedBacklogIsVerifiedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := newFakeDestination()
		c := newSteppedCollector(t, destination)
		c.dispatcher.verificationDelay = time.Second
		backlog, _ := c.receiveFrames(1, 0, 100, 100)
		c.receiveFrames(2, 0, 100, 200)
		c.waitForWrites(c.submitBatches(backlog, time.Time{}))
		readCount := destination.readCount
		time.Sleep(10 * c.dispatcher.verificationDelay)
		synctest.Wait()
		require.Equal(t, readCount, destination.readCount)
	})
}

// stalledWrites is a cluster whose writes, while isStalled is set, notify hasArrived and wait for hasRecovered.
type stalledWrites struct {
	*fakeDestination
	isStalled    atomic.Bool
	hasArrived   task.Signal
	hasRecovered chan struct{}
}

func (d *stalledWrites) OpenStreams(ctx context.Context, streams []series.Stream) (WriteFunc, error) {
	write, err := d.fakeDestination.OpenStreams(ctx, streams)
	return func(ctx context.Context, times []int64, values []float64) (Ack, error) {
		if d.isStalled.Load() {
			d.hasArrived.Notify()
			task.System.Wait(ctx, d.hasRecovered)
		}
		return write(ctx, times, values)
	}, err
}

func TestWriteThatStallsAfterItsComparisonOverwritesNothing(t *testing.T) {
	destination := &stalledWrites{fakeDestination: newFakeDestination(), hasArrived: task.NewSignal(), hasRecovered: make(chan struct{})}
	late, stalled := newSteppedCollector(t, destination.fakeDestination), newSteppedCollector(t, destination)
	late.sendFrames(1, 0, 100, 0)
	stalled.sendFrames(1, 0, 100, 0)
	backlog, _ := late.receiveFrames(1, 100, 300, 300)
	late.receiveFrames(2, 100, 300, 500)
	destination.isStalled.Store(true)
	writes := stalled.submitBatches(stalled.receiveFrames(2, 100, 300, 500))
	waitUntil(t, "the write has stalled", func() bool { return task.TryReceive(destination.hasArrived) })
	late.waitForWrites(late.submitBatches(backlog, time.Now().Add(-time.Minute)))
	close(destination.hasRecovered)
	stalled.waitForWrites(writes)
	var err error
	if count := 300 - destination.countStatuses()[1]; count > 0 {
		err = fmt.Errorf("%d frames are overwritten", count)
	}
	expectedfailure.RequireFailure(t, err, "frames are overwritten")
}

func TestSimultaneousBacklogsOfDifferentRepetitionsBothSurvive(t *testing.T) {
	destination := &stalledWrites{fakeDestination: newFakeDestination(), hasArrived: task.NewSignal(), hasRecovered: make(chan struct{})}
	collectors := []*steppedCollector{newSteppedCollector(t, destination), newSteppedCollector(t, destination)}
	destination.isStalled.Store(true)
	var writes submission
	for index, c := range collectors {
		backlog, _ := c.receiveFrames(uint16(index+1), 0, 100, 100*(index+1))
		writes.acks = append(writes.acks, c.submitBatches(backlog, time.Now().Add(-time.Minute)).acks...)
		waitUntil(t, "the comparison has ended", func() bool { return task.TryReceive(destination.hasArrived) })
	}
	close(destination.hasRecovered)
	collectors[0].waitForWrites(&writes)
	var err error
	if counts := destination.countStatuses(); counts[1]+counts[2] < 200 {
		err = fmt.Errorf("%d frames are overwritten", 200-counts[1]-counts[2])
	}
	expectedfailure.RequireFailure(t, err, "frames are overwritten")
}

func TestOutageStartsNoGoroutineForEachEntry(t *testing.T) {
	const entryCount = 10_000
	for _, isLate := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			destination := &stalledHistory{fakeDestination: newFakeDestination(), hasRecovered: make(chan struct{})}
			c := newSteppedCollector(t, destination)
			c.sendFrames(1, 0, 1, 0)
			destination.isStalled.Store(true)
			destination.setPaused(true, nil)
			initialCount := runtime.NumGoroutine()
			var writes submission
			var sender sync.WaitGroup
			sender.Go(func() {
				for index := 1; index < entryCount; index++ {
					batches, addedAt := c.receiveFrames(1, index, index+1, index)
					if isLate {
						addedAt = time.Time{}
					}
					writes.acks = append(writes.acks, c.submitBatches(batches, addedAt).acks...)
				}
			})
			synctest.Wait()
			addedCount := runtime.NumGoroutine() - initialCount
			close(destination.hasRecovered)
			destination.setPaused(false, nil)
			sender.Wait()
			c.waitForWrites(&writes)
			require.Less(t, addedCount, entryCount/2, "isLate=%t", isLate)
			require.Equal(t, map[float64]int{1: entryCount}, destination.countStatuses())
		})
	}
}

// stalledHistory is a cluster that accepts writes. While isStalled is set, its lookups wait for hasRecovered.
type stalledHistory struct {
	*fakeDestination
	isStalled    atomic.Bool
	hasRecovered chan struct{}
}

func (h *stalledHistory) FindNearest(ctx context.Context, ids []series.StreamID, timestamp int64, direction series.Direction) ([]*series.Point, error) {
	if h.isStalled.Load() && !task.System.Wait(ctx, h.hasRecovered) {
		return nil, ctx.Err()
	}
	return h.fakeDestination.FindNearest(ctx, ids, timestamp, direction)
}

func buildDeviceBatch(deviceName string, config *c37118.Config, index int) batch {
	frames := batch{source: encodeSource(Device{Name: deviceName}, c37118.TypeConfig3, c37118test.EncodeConfig(c37118.TypeConfig3, config))}
	frames.appendFrame(getFrameTime(index), c37118.Frame{Body: make([]byte, config.DataBytes())})
	return frames
}

func TestFailedLookupOfOneDeviceDelaysNoOtherDevice(t *testing.T) {
	destination := &stalledHistory{fakeDestination: newFakeDestination(), hasRecovered: make(chan struct{})}
	c, config := newSteppedCollector(t, destination), buildConfig(1, "VA")
	c.sendFrames(1, 0, 1, 0)
	destination.isStalled.Store(true)
	addEntry := func(batches []batch, addedAt time.Time) *submission {
		require.True(t, c.queue.add(batches, addedAt))
		writes := c.submitBatches(batches, addedAt)
		c.queue.markSubmitted(c.queue.peekUnsent(), writes)
		return writes
	}
	batches, addedAt := c.receiveFrames(1, 1, 2, 1)
	delayed := addEntry(append(batches, buildDeviceBatch("delayed", config, 0)), addedAt)
	require.NoError(t, c.queue.spoolEntries(addedAt))
	c.waitForWrites(addEntry(c.receiveFrames(1, 2, 3, 2)))
	require.Equal(t, map[float64]int{1: 3}, destination.countStatuses())
	require.NoError(t, c.queue.removeAcknowledged())
	require.Zero(t, c.queue.getUsage().memoryBytes, "acknowledged frames are not spooled")
	require.Positive(t, c.queue.getUsage().spoolBytes)

	close(destination.hasRecovered)
	c.waitForWrites(delayed)
	require.Len(t, destination.getPoints("delayed/time_quality"), 1)
}

func TestNewDeviceDuringDamageDelaysNoKnownDeviceAtAStart(t *testing.T) {
	destination, config := newFakeDestination(), buildConfig(1, "VA")
	c := newSteppedCollector(t, destination)
	c.waitForWrites(c.submitBatches([]batch{buildDeviceBatch("known", config, 0)}, c.start))
	restarted, err := New(c.options)
	require.NoError(t, err)
	destination.isDamaged = true
	known, added := timedBatch{batch: buildDeviceBatch("known", config, 1)}, timedBatch{batch: buildDeviceBatch("added", config, 1)}
	writer := restarted.newDispatcher().writer
	_, err = writer.openSource(t.Context(), known.source)
	require.NoError(t, err)
	_, err = writer.writeBatches(t.Context(), []timedBatch{added, known})
	require.True(t, series.HasCode(err, series.CodeDataLoss), "err=%v", err)
	if len(destination.getPoints("known/time_quality")) == 2 {
		err = nil
	}
	expectedfailure.RequireFailure(t, err, `look up the stations of device "added"`)
}

func TestWaitingDeviceKeepsNoAcknowledgedFramesInMemory(t *testing.T) {
	destination := &stalledHistory{fakeDestination: newFakeDestination(), hasRecovered: make(chan struct{})}
	c := newSteppedCollector(t, destination)
	c.sendFrames(1, 0, 1, 0)
	destination.isStalled.Store(true)
	batches, addedAt := c.receiveFrames(1, 1, 2, 1)
	batches, err := decodeSpoolFile(encodeSpoolFile(nil, append(batches, buildDeviceBatch("delayed", buildConfig(1, "VA"), 0))))
	require.NoError(t, err)
	content := weak.Make(&batches[0].frames[0])
	delayed := c.submitBatches(batches, addedAt)
	waitUntil(t, "the content of the spool file is released", func() bool {
		runtime.GC()
		return content.Value() == nil
	})
	close(destination.hasRecovered)
	c.waitForWrites(delayed)
	require.Len(t, destination.getPoints("delayed/time_quality"), 1)
}

// barrierHistory is a cluster that answers reads only once maxConcurrentDevices of them have arrived.
type barrierHistory struct {
	*fakeDestination
	arrivalCount atomic.Int64
	hasAllReads  chan struct{}
}

func (h *barrierHistory) ReadPoints(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]series.Points, error) {
	if h.arrivalCount.Add(1) == maxConcurrentDevices {
		close(h.hasAllReads)
	}
	if !task.System.Wait(ctx, h.hasAllReads) {
		return nil, ctx.Err()
	}
	return h.fakeDestination.ReadPoints(ctx, ids, interval)
}

func TestBacklogsOfDevicesAreComparedConcurrently(t *testing.T) {
	destination, config := &barrierHistory{fakeDestination: newFakeDestination(), hasAllReads: make(chan struct{})}, buildConfig(1, "VA")
	for status := range 2 {
		var batches []batch
		for index := range 2 * maxConcurrentDevices {
			batches = append(batches, buildDeviceBatch(fmt.Sprint("pmu", index), config, 0))
			batches[index].frames[frameHeaderBytes+1] = byte(status)
		}
		c := newSteppedCollector(t, newFakeDestination())
		c.options.Destination = destination
		c.dispatcher = startDispatcher(t, c.Collector)
		c.waitForWrites(c.submitBatches(batches, time.Time{}))
	}
	for index := range 2 * maxConcurrentDevices {
		for status := range 2 {
			require.Equal(t, map[float64]int{float64(status): 1}, destination.countValues(formatOverlapName(fmt.Sprint("pmu", index), status)+"/PMU/status"))
		}
	}
}

func TestChangingLocationKeepsFewSourcesOpen(t *testing.T) {
	destination := newFakeDestination()
	c, config := newSteppedCollector(t, destination), buildConfig(1, "VA")
	for index := range 10 * maxSourcesPerDevice {
		config.Stations[0].Latitude += 1e-5
		c.waitForWrites(c.submitBatches([]batch{buildDeviceBatch("mobile", config, index)}, c.start))
	}
	require.Len(t, destination.getPoints("mobile/time_quality"), 10*maxSourcesPerDevice)
	require.LessOrEqual(t, len(c.dispatcher.writer.sources.sources), maxSourcesPerDevice+1)
}
