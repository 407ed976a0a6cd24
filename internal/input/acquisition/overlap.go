package acquisition

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxOverlapNumber bounds the streams of a device whose clock has stopped.
	maxOverlapNumber = 8
	// recentFrameCount is the number of frames within which a copy of a frame, as of a UDP datagram, is recognized.
	recentFrameCount = 256
	overlapInfix     = "/overlap"
	// maxUnsavedDuration is the age of the saved times at a kill, with a margin for a slow disk.
	maxUnsavedDuration = 3 * timesSaveInterval
)

// overlapTracker keeps a device whose clock goes back from overwriting its own points. It gives each frame the lowest
// overlap number at which the frame's time is unused. The number 0 stands for the device's own streams.
type overlapTracker struct {
	usedTimes [maxOverlapNumber + 1]timeSet
	// If historyEnd is not 0, the device may have stored points up to that time, or up to its next frame if that is earlier.
	historyEnd int64
	// If downtime is not 0, a collector that was killed so long ago saved usedTimes.
	downtime time.Duration
	// arrivalTime is the collector's own time at the current frame.
	arrivalTime int64

	recentFrames [recentFrameCount]recentFrame
	frameCount   uint
}

type recentFrame struct {
	fingerprint   uint64
	overlapNumber int
}

// formatOverlapName returns the name of the device whose streams have the frames with overlapNumber.
func formatOverlapName(deviceName string, overlapNumber int) string {
	if overlapNumber == 0 {
		return deviceName
	}
	return fmt.Sprint(deviceName, overlapInfix, overlapNumber)
}

// parseOverlapName is the inverse of formatOverlapName.
func parseOverlapName(name string) (deviceName string, overlapNumber int) {
	if index := strings.LastIndex(name, overlapInfix); index >= 0 {
		if number, err := strconv.Atoi(name[index+len(overlapInfix):]); err == nil && number > 0 {
			return name[:index], number
		}
	}
	return name, 0
}

func describeOverlap(frameTime int64, deviceName string, overlapNumber int) string {
	return fmt.Sprintf("the frame at %s is in the streams %s/*", formatTime(frameTime), formatOverlapName(deviceName, overlapNumber))
}

// addUnsavedTimes adds the times that a killed collector can have used after it last saved them. firstTime is that of the next frame.
func (t *overlapTracker) addUnsavedTimes(firstTime int64) {
	for number, times := range t.usedTimes {
		t.usedTimes[number] = times.extendIntervals(func(end int64) int64 {
			// If the clock has advanced by the downtime, the times from this frame on, and of those it has overtaken, are unused.
			if time.Duration(firstTime-end) >= max(0, t.downtime-udpReorderWindow/2) {
				return min(end+int64(maxUnsavedDuration), firstTime-int64(min(t.downtime, udpReorderWindow)))
			}
			return end + int64(maxUnsavedDuration)
		})
	}
}

// assignNumber returns the overlap number of a frame, and whether the frame would overwrite another because every
// number is in use. period is 0 if the rate is unknown.
func (t *overlapTracker) assignNumber(frameTime int64, body []byte, period time.Duration) (overlapNumber int, isExhausted bool) {
	if t.downtime != 0 {
		t.addUnsavedTimes(frameTime)
		t.downtime = 0
	}
	if t.historyEnd != 0 {
		// The margin admits frames that the first one has overtaken.
		t.usedTimes[0] = t.usedTimes[0].addTimesBefore(min(t.historyEnd, frameTime) - int64(maxClockStep))
		t.historyEnd = 0
	}
	fingerprint := xxhash.Sum64(body) ^ uint64(frameTime)
	overlapNumber = slices.IndexFunc(t.usedTimes[:], func(times timeSet) bool { return !times.containsTime(frameTime) })
	if overlapNumber != 0 {
		for _, recent := range &t.recentFrames {
			if recent.fingerprint == fingerprint {
				return recent.overlapNumber, false
			}
		}
	}
	if isExhausted = overlapNumber < 0; isExhausted {
		overlapNumber = maxOverlapNumber
	} else {
		maxGap := cmp.Or(period, time.Second) * 3 / 2
		times := t.usedTimes[overlapNumber].addTime(frameTime, int64(maxGap))
		if len(times) > len(t.usedTimes[overlapNumber]) {
			times = times.fillPastGaps(frameTime, t.arrivalTime)
		}
		t.usedTimes[overlapNumber] = times
	}
	t.recentFrames[t.frameCount%recentFrameCount] = recentFrame{fingerprint, overlapNumber}
	t.frameCount++
	return overlapNumber, isExhausted
}
