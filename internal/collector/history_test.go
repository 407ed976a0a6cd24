package collector

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// collectStreams runs a collector on disk until destination has the frameCount data frames of streams.
func collectStreams(t *testing.T, disk *memfs.Disk, destination *fakeDestination, configFrame, frameCount int, streams ...[]byte) *harness {
	server, device := listenTCP(t)
	device.ConfigFrame = configFrame
	h := startCollector(t, disk, func(options *Options) { options.Destination, options.DrainTimeout = destination, testDeadline }, device)
	server.accept()
	server.send(streams...)
	waitUntil(t, "the frames are received", func() bool { return h.getCount(receivedFrames) == frameCount })
	require.NoError(t, h.stop())
	return h
}

// collectRecording collects the frames [start, end), which status identifies.
func collectRecording(t *testing.T, disk *memfs.Disk, destination *fakeDestination, status uint16, start, end int) *harness {
	config := buildConfig(1, "VA")
	return collectStreams(t, disk, destination, 2, end-start,
		encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), encodeDataFrames(testIDCode, config, status, start, end))
}

// countValues returns the number of points with each value.
func (d *fakeDestination) countValues(name string) map[float64]int {
	counts := map[float64]int{}
	for _, value := range d.getPoints(name) {
		counts[value]++
	}
	return counts
}

func TestNewCollectorOverwritesNothingAfterTheClockWentBack(t *testing.T) {
	destination := newFakeDestination()
	collectRecording(t, memfs.New(), destination, 1, 0, 100)
	require.Zero(t, collectRecording(t, memfs.New(), destination, 1, 50, 110).getCount(overlappingFrames), "equal frames are no overlap")
	require.Equal(t, 60, collectRecording(t, memfs.New(), destination, 2, 50, 130).getCount(overlappingFrames))
	collectRecording(t, memfs.New(), destination, 3, 100, 120)
	require.Equal(t, map[float64]int{1: 110, 2: 20}, destination.countValues("site/PMU/status"))
	require.Equal(t, map[float64]int{2: 60, 3: 10}, destination.countValues("site/overlap1/PMU/status"))
	require.Equal(t, map[float64]int{3: 10}, destination.countValues("site/overlap2/PMU/status"))
}

func TestKilledCollectorWithoutReadAccessKeepsItsUnsavedTimes(t *testing.T) {
	disk, destination := memfs.New(), newFakeDestination()
	destination.isWriteOnly = true
	collectRecording(t, disk, destination, 1, 0, 100)
	killed := disk.Clone()
	spool, err := killed.Open()
	require.NoError(t, err)
	require.NoError(t, vfs.Publish(spool, markerName, []byte(time.Now().Format(time.RFC3339))))
	require.NoError(t, spool.Close())
	collectRecording(t, disk, destination, 1, 100, 150)

	collectRecording(t, killed, destination, 2, 50, 150)
	require.Equal(t, map[float64]int{1: 150}, destination.countValues("site/PMU/status"))

	tracker := overlapTracker{downtime: 100 * time.Millisecond}
	tracker.usedTimes[0] = timeSet{getFrameTime(0), getFrameTime(100)}
	actual, _ := tracker.assignNumber(getFrameTime(110), nil, time.Second/testRate)
	require.Zero(t, actual, "a correct clock continues after a fast restart")
}

func TestNewCollectorWithoutReadAccessOverwritesNothing(t *testing.T) {
	destination := newFakeDestination()
	destination.isWriteOnly = true
	collectRecording(t, memfs.New(), destination, 1, 0, 100)
	collectRecording(t, memfs.New(), destination, 2, 50, 100)
	var err error
	if count := destination.countValues("site/PMU/status")[2]; count > 0 {
		err = fmt.Errorf("%d points are overwritten", count)
	}
	expectedfailure.RequireFailure(t, err, "points are overwritten")
}

func TestFramesBeyondTheLastOverlapNumberAreKeptInAFile(t *testing.T) {
	config, destination := buildConfig(1, "VA"), newFakeDestination()
	streams := [][]byte{encodeConfigFrames(c37118.TypeConfig2, testIDCode, config)}
	for status := range uint16(maxOverlapNumber + 3) {
		streams = append(streams, encodeDataFrames(testIDCode, config, status, 0, 1))
	}
	disk := memfs.New()
	require.Equal(t, 2, collectStreams(t, disk, destination, 2, len(streams)-1, streams...).getCount(overwritingFrames))
	require.Equal(t, map[float64]int{maxOverlapNumber: 1}, destination.countValues("site/overlap8/PMU/status"))
	spool, err := disk.Open()
	require.NoError(t, err)
	actual, err := vfs.ReadFile(spool, formatFileName(0, undecodedSuffix))
	require.NoError(t, err)
	require.Equal(t, slices.Concat(streams[len(streams)-2:]...), actual)
}

func TestManyGapsAndWrongTimestampsNeitherDivertNorForgetFrames(t *testing.T) {
	const day = 86400 * testRate
	var tracker overlapTracker
	assignNumber := func(index int, body string) int {
		overlapNumber, _ := tracker.assignNumber(getFrameTime(index), []byte(body), time.Second/testRate)
		return overlapNumber
	}
	for start := 0; start < 20_000; start += 20 {
		for _, offset := range []int{0, 1, 3, 4, 5, 6, 8, 2, 9, 10, 11, 12, 7, 13, 14, 15, 16, 17} {
			require.Zero(t, assignNumber(start+offset, "a"), "frame %d", start+offset)
		}
	}
	require.LessOrEqual(t, len(tracker.usedTimes[0]), targetTimeSetBounds)
	for expected, body := range []string{"a", "b"} {
		for number := 1; number <= 300; number++ {
			require.Equal(t, expected, assignNumber(number*day, body), "day %d", number)
		}
	}
	require.Zero(t, assignNumber(20_000, "a"))
	require.Zero(t, assignNumber(day+day/2, "a"))
}
