package collector

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// setPhasorTag sets a tag of both streams of VA. An empty value is equivalent to an absent tag.
func (d *fakeDestination) setPhasorTag(key, value string) {
	for _, name := range []string{testStream, "site/PMU/VA.angle"} {
		d.streams[series.IDFromName(name)].Tags[key] = value
	}
}

// collectCorrectedStreams returns streams without definitionTag, whose tag scale an operator has changed from 2 to 600.
func collectCorrectedStreams(t *testing.T, disk *memfs.Disk) *fakeDestination {
	destination := newFakeDestination()
	collectStreams(t, disk, destination, 3, 1, encodeScaledPhasors(0, 2))
	destination.setPhasorTag(definitionTag, "")
	destination.setPhasorTag("scale", "600")
	return destination
}

func TestUpgradeKeepsAChannelWithCorrectedTagsUntilItsDeviceChanges(t *testing.T) {
	disk := memfs.New()
	destination := collectCorrectedStreams(t, disk)
	for index, scale := range []float32{2, 2, 3, 3, 2} {
		collectStreams(t, disk, destination, 3, 1, encodeScaledPhasors(1+index, scale))
	}
	require.Equal(t, map[float64]int{2: 4}, destination.countValues(testStream))

	for _, stream := range destination.streams {
		if stream.Tags["scale"] == "3" {
			destination.setPhasorTag(definitionTag, stream.Tags[definitionTag])
		}
	}
	collectStreams(t, disk, destination, 3, 1, encodeScaledPhasors(6, 3))
	require.Equal(t, map[float64]int{2: 4, 3: 1}, destination.countValues(testStream), "the tag overrides the collector's record")
}

func TestNewSpoolDirectoryKeepsAnEarlierReleasesChannelWithCorrectedTags(t *testing.T) {
	destination := collectCorrectedStreams(t, memfs.New())
	collectStreams(t, memfs.New(), destination, 3, 1, encodeScaledPhasors(1, 2))
	var err error
	if len(destination.getPoints(testStream)) != 2 {
		err = errors.New("the channel has left its streams")
	}
	expectedfailure.RequireFailure(t, err, "has left its streams")
}

func TestDamagedMetadataMixesNoDefinitions(t *testing.T) {
	disk, destination := memfs.New(), newFakeDestination()
	// The frames are in the future, because damage takes frames of past times out of their streams.
	second := int(time.Now().Add(time.Hour).Unix()) - firstSecond
	collectStreams(t, disk, destination, 3, 2, encodeScaledPhasors(second, 2), encodeScaledPhasors(second+1, 3))
	destination.isDamaged = true
	collectStreams(t, disk, destination, 3, 1, encodeScaledPhasors(second+2, 3))
	require.Len(t, destination.getPoints("site/time_quality"), 3, "the last configuration needs no lookup")

	server, device := listenTCP(t)
	device.ConfigFrame = 3
	h := startCollector(t, disk, func(options *Options) { options.Destination = destination }, device)
	server.accept()
	server.send(encodeScaledPhasors(second+3, 4))
	waitUntil(t, "the frame is received", func() bool { return h.getCount(receivedFrames) == 1 })
	require.NoError(t, h.stop())

	destination.isDamaged = false
	collectStreams(t, disk, destination, 3, 1, encodeScaledPhasors(second+4, 3))
	require.Len(t, destination.getPoints("site/time_quality"), 5)
	streamCount, err := destination.checkMagnitudesEqualTag("scale")
	require.NoError(t, err)
	require.Equal(t, 3, streamCount)
}

func TestLateDatagramAfterAKillDivertsNoOtherFrame(t *testing.T) {
	for _, lateIndex := range []int{90, 95} {
		tracker := overlapTracker{downtime: 200 * time.Millisecond}
		tracker.usedTimes[0] = timeSet{getFrameTime(0), getFrameTime(95), getFrameTime(96), getFrameTime(100)}
		tracker.assignNumber(getFrameTime(lateIndex), nil, time.Second/testRate)
		for index := 110; index < 400; index++ {
			actual, _ := tracker.assignNumber(getFrameTime(index), nil, time.Second/testRate)
			require.Zero(t, actual, "frame %d after frame %d", index, lateIndex)
		}
		actual, _ := tracker.assignNumber(getFrameTime(lateIndex), []byte("other"), time.Second/testRate)
		require.Positive(t, actual, "the late frame's time is used")
	}
}

// assignDuplicateAfterRestart returns the overlap number of a datagram that the previous collector has also received.
func assignDuplicateAfterRestart(t *testing.T, isCleanStop bool) (overlapNumber int) {
	options := newIdleCollector(t, 1<<20, 1<<20).options
	options.Devices[0].Address = "udp://device.invalid:1"
	for _, firstIndex := range []int{0, 999} {
		c, err := New(options)
		require.NoError(t, err)
		for index := firstIndex; index < 1000; index++ {
			overlapNumber, _ = c.receivers[0].overlaps.assignNumber(getFrameTime(index), nil, time.Second/testRate)
		}
		require.NoError(t, c.writeUsedTimes())
		if isCleanStop {
			c.options.SpoolDelay = time.Second
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			require.NoError(t, c.Run(ctx))
		}
	}
	return overlapNumber
}

func TestDatagramThatIsDuplicatedAcrossARestartIsStoredOnce(t *testing.T) {
	require.Zero(t, assignDuplicateAfterRestart(t, true))
}

func TestDatagramThatIsDuplicatedAcrossAKillIsStoredOnce(t *testing.T) {
	var err error
	if assignDuplicateAfterRestart(t, false) > 0 {
		err = errors.New("the duplicate is in the overlap streams")
	}
	expectedfailure.RequireFailure(t, err, "in the overlap streams")
}

func TestKillWhileFramesWaitDivertsNoFrameOfACorrectClock(t *testing.T) {
	disk, destination := memfs.New(), newFakeDestination()
	collectRecording(t, disk, destination, 1, 0, 100)
	spool, err := disk.Open()
	require.NoError(t, err)
	require.NoError(t, vfs.Publish(spool, markerName, []byte(time.Now().Add(-time.Hour).Format(time.RFC3339))))
	options := newIdleCollector(t, 1<<20, 1<<20).options
	options.Spool = spool
	c, err := New(options)
	require.NoError(t, err)
	require.Positive(t, c.receivers[0].overlaps.downtime)
	require.Less(t, c.receivers[0].overlaps.downtime, time.Hour, "a clock that advances by less than the downtime counts as having gone back")
}

func TestChangedLocationLeavesNoFrameUndecoded(t *testing.T) {
	r, config := newIdleCollector(t, 1, 1).receivers[0], buildConfig(1, "VA")
	r.device.ConfigFrame, r.matcher.reorderWindow = 3, udpReorderWindow
	for index := range 6 * testRate {
		now := time.Unix(0, getFrameTime(index+4)) // The reporting latency is 4 frame periods.
		if index%(2*testRate) == 0 {
			config.Stations[0].Latitude += 1e-5
			for _, frame := range c37118test.BuildConfigFrames(c37118.TypeConfig3, testIDCode, config, 40) {
				frame.Seconds, frame.Fraction = uint32(now.Unix()), uint32(now.Nanosecond()/1000)
				r.receiveFrame(frame, now)
			}
		}
		r.receiveBytes(new(c37118.Splitter), encodeDataFrames(testIDCode, config, 0, index, index+1), now)
	}
	require.EqualValues(t, 6*testRate, r.counters.totals[receivedFrames].Load())
}

func TestDeviceThatSendsItsConfigurationOnlyToANewConnectionIsReconnected(t *testing.T) {
	server, device := listenTCP(t)
	h, config := startCollector(t, memfs.New(), nil, device), buildConfig(1, "VA")
	server.accept()
	configFrames := encodeConfigFrames(c37118.TypeConfig2, testIDCode, config)
	for _, frames := range [][]byte{configFrames, encodeDataFrames(testIDCode, config, 0, 0, 10), encodeDataFrames(testIDCode, config, changeBit, 10, 19)} {
		h.receivers[0].receiveBytes(new(c37118.Splitter), frames, time.Now().Add(-maxHoldDuration))
	}
	h.receivers[0].receiveBytes(new(c37118.Splitter), encodeDataFrames(testIDCode, config, changeBit, 19, 20), time.Now())
	waitUntil(t, "the collector ends the session", func() bool { return h.getCount(connectionFailures) > 0 })
	server.accept()
	server.send(configFrames, encodeDataFrames(testIDCode, config, 0, 20, 30))
	h.destination.requireFrames(t, testStream, 0, 20, 1)
	// The bit has an edge across the reconnection, so the later frames need another configuration frame.
	require.NoError(t, server.conn.(*net.TCPConn).CloseWrite())
	server.accept()
	server.send(configFrames, encodeDataFrames(testIDCode, config, 0, 30, 40))
	h.destination.requireFrames(t, testStream, 0, 40, 1)
	require.NoError(t, h.stop())
	require.Contains(t, h.log.String(), "have waited for a configuration frame")
}

func TestWrongTimestampsKeepATimeSetWithinItsLimit(t *testing.T) {
	var times timeSet
	for index := range int64(maxTimeSetBounds) {
		require.False(t, times.containsTime(100*index))
		times = times.addTime(100*index, 15).addTime(1e12+1e5*index, 15)
	}
	require.Len(t, times, maxTimeSetBounds)
	for index := range int64(maxTimeSetBounds) {
		require.True(t, times.containsTime(100*index) && times.containsTime(1e12+1e5*index), index)
	}
}

// checkWrongTimestamps adds offsets to the times of the frames with their indexes. Only a frame with a used time may get an overlap number.
func checkWrongTimestamps(offsets map[int]time.Duration) error {
	var tracker overlapTracker
	isUsed := map[int64]bool{}
	for index := range 20 * testRate {
		tracker.arrivalTime = getFrameTime(index)
		frameTime := tracker.arrivalTime + int64(offsets[index])
		if number, _ := tracker.assignNumber(frameTime, fmt.Append(nil, index), time.Second/testRate); isUsed[frameTime] != (number > 0) {
			return fmt.Errorf("frame %d with isUsed=%t has the overlap number %d", index, isUsed[frameTime], number)
		}
		isUsed[frameTime] = true
	}
	return nil
}

func TestFramesBetweenWrongTimestampsStayInTheirStreams(t *testing.T) {
	require.NoError(t, checkWrongTimestamps(map[int]time.Duration{testRate: 7 * time.Second, 5 * testRate: 7 * time.Second, 9 * testRate: 7 * time.Second}))
}

func TestFramesBetweenDecreasingWrongTimestampsStayInTheirStreams(t *testing.T) {
	require.NoError(t, checkWrongTimestamps(map[int]time.Duration{testRate: 7 * time.Second, 2 * testRate: 3 * time.Second}))
	require.NoError(t, checkWrongTimestamps(map[int]time.Duration{testRate: 7 * time.Second, testRate + 1: 7 * time.Second, 2 * testRate: 3 * time.Second}))
}

func TestFramesBetweenConsecutiveWrongTimestampsStayInTheirStreams(t *testing.T) {
	offsets := map[int]time.Duration{testRate: 7 * time.Second, testRate + 1: 9 * time.Second, 2 * testRate: 3 * time.Second}
	require.NoError(t, checkWrongTimestamps(offsets))
}

func TestWrongTimestampSoonAfterARepeatedTimeDivertsNoOtherFrame(t *testing.T) {
	require.NoError(t, checkWrongTimestamps(map[int]time.Duration{82: 3460 * time.Millisecond, 348: 2280 * time.Millisecond}))
}

func TestFramesBetweenWrongTimestampsWithinTheReorderWindowStayInTheirStreams(t *testing.T) {
	offsets := map[int]time.Duration{74: 6120 * time.Millisecond, 75: 7080 * time.Millisecond, 162: 2300 * time.Millisecond}
	expectedfailure.RequireFailure(t, checkWrongTimestamps(offsets), "isUsed=false")
}

func TestDelayedBurstAfterAKillStaysInItsStreams(t *testing.T) {
	tracker := overlapTracker{downtime: 1600 * time.Millisecond}
	tracker.usedTimes[0] = timeSet{getFrameTime(0), getFrameTime(4 * testRate)}
	var err error
	for index := 4 * testRate; index < 10*testRate; index++ {
		tracker.arrivalTime = getFrameTime(max(index, 6*testRate))
		if number, _ := tracker.assignNumber(getFrameTime(index), nil, time.Second/testRate); number > 0 {
			err = fmt.Errorf("frame %d is in the overlap streams", index)
		}
	}
	expectedfailure.RequireFailure(t, err, "in the overlap streams")
}
