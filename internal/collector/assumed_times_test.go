package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// newKilledCollector follows a collector that saved the times of the frames [0, 50), and receives its first frame at step 1000.
func newKilledCollector(t *testing.T, destination Destination) *steppedCollector {
	c := newSteppedCollector(t, destination)
	c.receivers[0].overlaps = overlapTracker{downtime: 950 * time.Second / testRate}
	c.receivers[0].overlaps.usedTimes[0] = timeSet{getFrameTime(0), getFrameTime(49) + 1}
	c.sendFrames(1, 1000, 1200, 1000)
	return c
}

func TestBacklogAfterAKillOverwritesNothingAndFillsTheGap(t *testing.T) {
	destination := newFakeDestination()
	other := newSteppedCollector(t, destination)
	other.sendFrames(1, 0, 60, 0)
	other.sendFrames(1, 900, 920, 900)
	c := newKilledCollector(t, destination)
	c.waitForWrites(c.submitBatches(c.receiveFrames(2, 45, 1000, 1200)))
	require.Equal(t, map[float64]int{0: 1, 1: 280, 2: 920}, destination.countValues("site/PMU/status"))
	require.Equal(t, map[float64]int{2: 35}, destination.countValues("site/overlap1/PMU/status"))
	require.EqualValues(t, 35, c.receivers[0].counters.totals[overlappingFrames].Load())
	c.waitForWrites(c.submitBatches(c.receiveFrames(3, 45, 1000, 1201)))
	require.Equal(t, map[float64]int{1: 280, 2: 955, 3: 955}, destination.countStatuses())
}

func TestBacklogOverwritesNoOutstandingWriteOfTheKilledCollector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := newFakeDestination()
		recovered, _ := newSteppedCollector(t, destination).receiveFrames(1, 50, 60, 60)
		c := newKilledCollector(t, destination)
		destination.setPaused(true, nil)
		first, second := c.submitBatches(recovered, time.Time{}), c.submitBatches(c.receiveFrames(2, 50, 60, 1200))
		synctest.Wait()
		destination.setPaused(false, nil)
		c.waitForWrites(first)
		c.waitForWrites(second)
		require.Equal(t, map[float64]int{2: 10}, destination.countValues("site/overlap1/PMU/status"))
	})
}

func TestBacklogInAGapThatAnotherCollectorReplacesIsStoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := newFakeDestination()
		other := newSteppedCollector(t, destination)
		other.sendFrames(1, 0, 50, 0)
		c := newKilledCollector(t, destination)
		c.dispatcher.verificationDelay = time.Second
		writes := c.submitBatches(c.receiveFrames(2, 50, 60, 1200))
		synctest.Wait()
		other.sendFrames(1, 50, 60, 50)
		c.waitForWrites(writes)
		require.Equal(t, map[float64]int{1: 260, 2: 10}, destination.countStatuses())
	})
}

func TestLateRepetitionInAGapThatAnotherCollectorReplacesIsStoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := newFakeDestination()
		c := newKilledCollector(t, destination)
		c.dispatcher.verificationDelay = time.Second
		batches, _ := c.receiveFrames(2, 50, 60, 1200)
		writes := c.submitBatches(batches, time.Now().Add(-2*maxBacklogDelay))
		synctest.Wait()
		// The other collector's comparison has preceded the write to overlap1.
		source, isOpen := c.dispatcher.writer.sources.getSource(batches[0].source)
		require.True(t, isOpen)
		replacements, _ := c.receiveFrames(3, 50, 60, 1201)
		times, values := replacements[0].decodeFrames(source.config, nil, nil)
		ack, err := source.write(t.Context(), times, values)
		require.NoError(t, err)
		require.NoError(t, waitForAcks(t.Context(), ack))
		c.waitForWrites(writes)
		require.Equal(t, map[float64]int{1: 200, 2: 10, 3: 10}, destination.countStatuses())
	})
}

// sendOtherMeasurements stores the frames [start, end) at step 1200, with the status 2 and other values than sendFrames.
func (c *steppedCollector) sendOtherMeasurements(start, end int) {
	now := c.start.Add(1200 * time.Second / testRate)
	new(c37118.Splitter).Push(encodeDataFrames(testIDCode, buildConfig(1, "VA"), 2, start, end), func(frame c37118.Frame) {
		frame.Body[2]++
		c.receivers[0].receiveBytes(new(c37118.Splitter), frame.AppendTo(nil), now)
		c.waitForWrites(c.submitBatches(c.receivers[0].takeBatches(now, false), now))
	})
}

// checkStalledWriteInGap repeats the times [start, 60) with other measurements. Another collector's write of [50, 60) follows the verification.
func checkStalledWriteInGap(t *testing.T, start int) error {
	destination := newFakeDestination()
	other := newSteppedCollector(t, destination)
	other.sendFrames(1, 0, 50, 0)
	newKilledCollector(t, destination).sendOtherMeasurements(start, 60)
	other.sendFrames(1, 50, 60, 50)
	if count := 60 - start - destination.countStatuses()[2]; count > 0 {
		return fmt.Errorf("%d frames are overwritten", count)
	}
	return nil
}

func TestRepetitionAcrossAGapSurvivesAStalledWrite(t *testing.T) {
	require.NoError(t, checkStalledWriteInGap(t, 45))
}

func TestStepIntoTheTimesAfterAKillSurvivesAStalledWrite(t *testing.T) {
	expectedfailure.RequireFailure(t, checkStalledWriteInGap(t, 50), "10 frames are overwritten")
}

func TestBacklogWithoutATimelyComparisonFillsTheGap(t *testing.T) {
	for _, isWriteOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("isWriteOnly=", isWriteOnly), func(t *testing.T) {
			destination := newFakeDestination()
			destination.isWriteOnly = isWriteOnly
			c := newKilledCollector(t, destination)
			batches, addedAt := c.receiveFrames(2, 50, 1000, 1200)
			if !isWriteOnly {
				addedAt = time.Now().Add(-2 * maxBacklogDelay)
			}
			c.waitForWrites(c.submitBatches(batches, addedAt))
			require.Equal(t, 950, destination.countStatuses()[2])
			var err error
			if count := len(destination.getPoints("site/overlap1/PMU/status")); count > 0 {
				err = fmt.Errorf("%d frames are in overlap1", count)
			}
			expectedfailure.RequireFailure(t, err, "950 frames are in overlap1")
		})
	}
}

func TestBacklogThatCorrectsThePrecedingFrameFillsTheGap(t *testing.T) {
	destination := newFakeDestination()
	newSteppedCollector(t, destination).sendFrames(1, 0, 50, 0)
	newKilledCollector(t, destination).sendOtherMeasurements(49, 60)
	require.Equal(t, 11, destination.countStatuses()[2])
	var err error
	if count := 10 - destination.countValues("site/PMU/status")[2]; count > 0 {
		err = fmt.Errorf("%d frames of the gap are in overlap1", count)
	}
	expectedfailure.RequireFailure(t, err, "10 frames of the gap are in overlap1")
}

func TestBacklogThatContainsAWrongTimestampFillsTheGap(t *testing.T) {
	destination := newFakeDestination()
	newSteppedCollector(t, destination).sendFrames(1, 0, 50, 0)
	c := newKilledCollector(t, destination)
	c.waitForWrites(c.submitBatches(c.receiveFrames(3, 45, 55, 1200)))
	require.Equal(t, 5, destination.countValues("site/PMU/status")[3])
	c.sendOtherMeasurements(20, 21)
	c.waitForWrites(c.submitBatches(c.receiveFrames(3, 55, 65, 1200)))
	require.Equal(t, 20, destination.countStatuses()[3])
	var err error
	if count := 15 - destination.countValues("site/PMU/status")[3]; count > 0 {
		err = fmt.Errorf("%d frames of the gap are in overlap1", count)
	}
	expectedfailure.RequireFailure(t, err, "10 frames of the gap are in overlap1")
}
