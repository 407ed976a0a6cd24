package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func TestClockThatJumpsBackOverwritesNothingEvenAfterARestart(t *testing.T) {
	const firstStatus, secondStatus = 1, 2
	disk, config, destination := memfs.New(), buildConfig(1, "VA"), newFakeDestination()
	collectFrames := func(frameCount int, streams ...[]byte) string {
		server, device := listenTCP(t)
		h := startCollector(t, disk, func(options *Options) { options.Destination, options.DrainTimeout = destination, testDeadline }, device)
		server.startStreaming(config)
		server.send(streams...)
		waitUntil(t, "the frames are received", func() bool { return h.getCount(receivedFrames) == frameCount })
		require.NoError(t, h.stop())
		return h.log.String()
	}
	log := collectFrames(1100, encodeDataFrames(testIDCode, config, firstStatus, 0, 1000), encodeDataFrames(testIDCode, config, secondStatus, 100, 200))
	require.Contains(t, log, "site/overlap1/")
	collectFrames(900, encodeDataFrames(testIDCode, config, secondStatus, 200, 1100))

	expectedOwn, expectedOverlap := map[int64]float64{}, map[int64]float64{}
	for index := range 1000 {
		expectedOwn[getFrameTime(index)] = firstStatus
	}
	for index := 100; index < 1000; index++ {
		expectedOverlap[getFrameTime(index)] = secondStatus
	}
	for index := 1000; index < 1100; index++ {
		expectedOwn[getFrameTime(index)] = secondStatus
	}
	require.Equal(t, expectedOwn, destination.getPoints("site/PMU/status"))
	require.Equal(t, expectedOverlap, destination.getPoints("site/overlap1/PMU/status"))
}

func TestOnlyFramesThatWouldOverwriteOthersGetAnOverlapNumber(t *testing.T) {
	const day = 86400 * testRate
	type frame struct {
		index          int
		body           string
		expectedNumber int
	}
	for name, frames := range map[string][]frame{
		"reordered":                 {{1, "a", 0}, {0, "b", 0}, {3, "c", 0}, {2, "d", 0}},
		"duplicated":                {{0, "a", 0}, {1, "b", 0}, {0, "a", 0}, {0, "c", 1}, {0, "c", 1}},
		"back by one frame":         {{0, "a", 0}, {1, "b", 0}, {1, "c", 1}, {2, "d", 0}},
		"back twice":                {{0, "a", 0}, {1, "b", 0}, {0, "c", 1}, {0, "d", 2}, {1, "e", 1}},
		"back to before the start":  {{0, "a", 0}, {-day, "b", 1}, {2, "c", 0}},
		"ahead, and then corrected": {{0, "a", 0}, {day, "b", 0}, {2, "c", 0}},
		"ahead at the start":        {{day, "a", 0}, {1, "b", 0}},
	} {
		tracker := overlapTracker{historyEnd: getFrameTime(0)}
		for position, next := range frames {
			actual, isExhausted := tracker.assignNumber(getFrameTime(next.index), []byte(next.body), time.Second/testRate)
			require.Equal(t, next.expectedNumber, actual, "%s: frame %d", name, position)
			require.False(t, isExhausted, name)
		}
	}
}

func TestBacklogThatStartsWithCopiesStaysInItsStreams(t *testing.T) {
	const gapStart, gapEnd, backlogStart = 300, 600, 600 + 2*recentFrameCount
	for _, test := range []struct {
		repeatedCount  int
		body           string
		isRestarted    bool
		expectedNumber int
	}{{1, "a", false, 0}, {100, "a", false, 0}, {1, "a", true, 0}, {1, "b", false, 1}} {
		var tracker overlapTracker
		assignNumber := func(index, arrivalIndex int, body string) int {
			tracker.arrivalTime = getFrameTime(arrivalIndex)
			number, _ := tracker.assignNumber(getFrameTime(index), []byte(body), time.Second/testRate)
			return number
		}
		for index := range gapStart {
			assignNumber(index, index, "a")
		}
		if test.isRestarted {
			recentFrames := tracker.listRecentFrames()
			tracker = overlapTracker{usedTimes: tracker.usedTimes}
			tracker.restoreRecentFrames(recentFrames)
		}
		for index, backlogIndex := gapEnd, gapStart-test.repeatedCount; backlogIndex < gapEnd; index++ {
			require.Zero(t, assignNumber(index, index, "a"))
			if index < backlogStart {
				continue
			}
			if actual := assignNumber(backlogIndex, index, test.body); backlogIndex >= gapStart-1 {
				require.Equal(t, test.expectedNumber, actual, "%+v: frame %d", test, backlogIndex)
			}
			backlogIndex++
		}
		require.Less(t, len(tracker.boundaryFingerprints), 10)
	}
}

func TestStoppedClockExhaustsTheOverlapNumbers(t *testing.T) {
	var tracker overlapTracker
	for index := range 2 * maxOverlapNumber {
		actual, isExhausted := tracker.assignNumber(getFrameTime(0), []byte{byte(index)}, time.Second)
		require.Equal(t, min(index, maxOverlapNumber), actual)
		require.Equal(t, index > maxOverlapNumber, isExhausted)
	}
}

func TestManyGapsAndWrongTimestampsNeitherGrowATimeSetNorCoverFutureTimes(t *testing.T) {
	var times timeSet
	for timestamp := int64(0); timestamp < 100_000; timestamp += 10 {
		require.False(t, times.containsTime(timestamp))
		if timestamp%100 == 0 {
			times = times.addTime(1e9+timestamp*1000, 15)
		} else {
			times = times.addTime(timestamp, 15)
		}
	}
	require.LessOrEqual(t, len(times), maxTimeSetBounds)
	for timestamp := int64(50); timestamp < 100_000; timestamp += 100 {
		require.True(t, times.containsTime(timestamp), timestamp)
	}
}
