package collector

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/series"
)

const (
	// maxOverlapNumber bounds the streams of a device whose clock has stopped.
	maxOverlapNumber = 8
	// recentFrameCount is the number of frames within which a copy of a frame, as of a UDP datagram, is recognized.
	recentFrameCount = 256
	overlapInfix     = "/overlap"
	// maxUnsavedDuration is the age of the saved times at a kill, with a margin for a slow disk.
	maxUnsavedDuration = 3 * timesSaveInterval
	maxJumpCount       = 64
)

// overlapTracker keeps a device whose clock goes back from overwriting its own points. It gives each frame the lowest
// overlap number at which the frame's time is unused. The number 0 stands for the device's own streams.
type overlapTracker struct {
	usedTimes [maxOverlapNumber + 1]timeSet
	// assumedTimes is a subset of usedTimes[0] to which this process has assigned no frame: a killed or another collector can have used it.
	assumedTimes timeSet
	// lastTimes holds the time of the last frame of each overlap number.
	lastTimes [maxOverlapNumber + 1]int64
	// If historyEnd is not 0, the device may have stored points up to that time, or up to its next frame if that is earlier.
	historyEnd int64
	// If downtime is not 0, a collector that was killed so long ago saved usedTimes.
	downtime time.Duration
	recovery killRecovery
	// arrivalTime is the collector's own time at the current frame.
	arrivalTime int64
	// isRestored is dataFrame.isRestored of the current frame.
	isRestored bool
	// previousTime and previousArrival are those of the last frame that was no copy.
	previousTime, previousArrival int64
	// jumpTimes holds the last times to which the clock jumped over used ones, or from which it returned. No frame is missing in the gap before such a time.
	jumpTimes        []int64
	unconfirmedJumps []unconfirmedJump

	recentFrames [recentFrameCount]recentFrame
	frameCount   uint
	// boundaryFingerprints maps the times of the frames beside the gaps of usedTimes[0], and of some recent ones, to their fingerprints.
	boundaryFingerprints map[int64]uint64
}

// killRecovery is the state of the first second after a kill.
type killRecovery struct {
	// savedTimes is usedTimes before frames. The first restoredCount of those are restored, and the next arrived at firstArrival.
	savedTimes    [maxOverlapNumber + 1]timeSet
	frames        []assignedTime
	firstArrival  int64
	restoredCount int
	// spooledTimes holds the unsaved times of the frames in the spool. They are exact, so addUnsavedTimes does not extend them.
	spooledTimes [maxOverlapNumber + 1]timeSet
}

// unconfirmedJump is a jump over unused times to frameTime. sequenceTime is the time that the next frame would have without it.
type unconfirmedJump struct{ frameTime, sequenceTime int64 }

type assignedTime struct {
	frameTime     int64
	overlapNumber int
}

type recentFrame struct {
	Fingerprint   uint64 `json:"fingerprint,string"`
	OverlapNumber uint8  `json:"overlap_number"`
}

func (t *overlapTracker) addRecentFrame(frame recentFrame) {
	t.recentFrames[t.frameCount%recentFrameCount] = frame
	t.frameCount++
}

// addBoundaryFingerprint records a frame with the overlap number 0 for as long as it is beside a gap.
func (t *overlapTracker) addBoundaryFingerprint(frameTime int64, fingerprint uint64) {
	if t.boundaryFingerprints == nil {
		t.boundaryFingerprints = map[int64]uint64{}
	} else if len(t.boundaryFingerprints) > 2*len(t.usedTimes[0]) {
		maps.DeleteFunc(t.boundaryFingerprints, func(timestamp int64, _ uint64) bool { return !t.usedTimes[0].isBoundary(timestamp) })
	}
	t.boundaryFingerprints[frameTime] = fingerprint
}

// restoreRecentFrames takes the result of an earlier collector's listRecentFrames, after usedTimes is set.
func (t *overlapTracker) restoreRecentFrames(frames []recentFrame) {
	for _, recent := range frames {
		if recent.OverlapNumber <= maxOverlapNumber {
			t.addRecentFrame(recent)
		}
		// The last of these normally precedes the gap of the restart. A fingerprint includes its time, so another one matches no frame.
		if times := t.usedTimes[0]; recent.OverlapNumber == 0 && len(times) > 0 {
			t.addBoundaryFingerprint(times[len(times)-1]-1, recent.Fingerprint)
		}
	}
}

// listRecentFrames returns the oldest frame first.
func (t *overlapTracker) listRecentFrames() []recentFrame {
	next := t.frameCount % recentFrameCount
	return slices.Concat(t.recentFrames[next:min(t.frameCount, recentFrameCount)], t.recentFrames[:next])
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

// recoverFromKill calls addUnsavedTimes for the first frame, and again for one that shows that the earlier ones were delayed.
func (t *overlapTracker) recoverFromKill(frameTime, maxGap int64) {
	switch recovery := &t.recovery; {
	case len(recovery.frames) == 0:
		recovery.savedTimes, recovery.firstArrival = t.usedTimes, t.arrivalTime
		t.addUnsavedTimes(frameTime, t.downtime)
	case t.isRestored:
	case len(recovery.frames) == recovery.restoredCount: // Only this frame shows the clock after the downtime, which is no jump.
		recovery.firstArrival, t.previousArrival = t.arrivalTime, 0
		t.reviseUnsavedTimes(frameTime, maxGap)
	case time.Duration(t.arrivalTime-recovery.firstArrival) > udpReorderWindow || len(recovery.frames) == recovery.restoredCount+recentFrameCount:
		t.downtime, t.recovery = 0, killRecovery{}
	case !slices.ContainsFunc(recovery.frames, func(earlier assignedTime) bool { return frameTime-earlier.frameTime <= maxGap }):
		t.reviseUnsavedTimes(frameTime, maxGap)
	}
}

// reviseUnsavedTimes repeats addUnsavedTimes for frameTime, and keeps the times of recovery.frames.
func (t *overlapTracker) reviseUnsavedTimes(frameTime, maxGap int64) {
	recovery := &t.recovery
	assumedTimes := t.assumedTimes
	t.addUnsavedTimes(frameTime, t.downtime+time.Duration(t.arrivalTime-recovery.firstArrival))
	for _, earlier := range recovery.frames {
		if times := &t.usedTimes[earlier.overlapNumber]; !times.containsTime(earlier.frameTime) {
			*times = times.addTime(earlier.frameTime, maxGap)
		}
		if assumedTimes.containsTime(earlier.frameTime) && !t.usedTimes[0].containsTime(earlier.frameTime) { // writeBacklog can have stored it.
			t.usedTimes[0] = t.usedTimes[0].addTime(earlier.frameTime, maxGap)
			t.addAssumedTime(earlier.frameTime, maxGap)
		}
	}
}

// addUnsavedTimes adds the times that a killed collector can have used after it last saved them. firstTime is that of the next frame.
func (t *overlapTracker) addUnsavedTimes(firstTime int64, downtime time.Duration) {
	for number, times := range t.recovery.savedTimes {
		t.usedTimes[number] = times.extendIntervals(func(end int64) int64 {
			// If the clock has advanced by the downtime, the times from this frame on, and of those it has overtaken, are unused.
			if time.Duration(firstTime-end) >= max(0, downtime-udpReorderWindow/2) {
				return min(end+int64(maxUnsavedDuration), firstTime-int64(min(downtime, udpReorderWindow)))
			}
			return end + int64(maxUnsavedDuration)
		})
		if !t.isRestored { // A restored frame can be a copy of a spooled one.
			t.usedTimes[number] = t.usedTimes[number].mergeTimes(t.recovery.spooledTimes[number])
		}
	}
	t.assumedTimes = t.usedTimes[0].subtractTimes(t.recovery.savedTimes[0])
	for _, earlier := range t.recovery.frames {
		if earlier.overlapNumber == 0 {
			t.assumedTimes = t.assumedTimes.subtractTimes(timeSet{earlier.frameTime, earlier.frameTime + 1})
		}
	}
}

// addAssumedTime forgets the earliest intervals beyond targetTimeSetBounds, so that addTime fills no gap.
func (t *overlapTracker) addAssumedTime(frameTime, maxGap int64) {
	t.assumedTimes = t.assumedTimes[max(0, len(t.assumedTimes)-targetTimeSetBounds):].addTime(frameTime, maxGap)
}

// recordJump updates jumpTimes. A jump over unused times alone looks like a buffer that has overflowed,
// so it counts only once a frame within its gap continues the earlier sequence.
func (t *overlapTracker) recordJump(frameTime int64, period time.Duration) {
	for index := range t.unconfirmedJumps {
		t.unconfirmedJumps[index].sequenceTime += int64(period)
	}
	if t.previousArrival != 0 && time.Duration(frameTime-t.previousTime-(t.arrivalTime-t.previousArrival)) > udpReorderWindow/2 &&
		!t.usedTimes[0].containsTime(frameTime) {
		if t.usedTimes[0].intersects(series.Interval{Start: t.previousTime + 1, End: frameTime}) {
			t.addJumpTime(frameTime)
		} else if period > 0 {
			jump := unconfirmedJump{frameTime, t.previousTime + 2*int64(period)}
			t.unconfirmedJumps = append(t.unconfirmedJumps[max(0, len(t.unconfirmedJumps)+1-maxJumpCount):], jump)
		}
	}
	// Near the end of the gap, a reordered datagram would look like that continuation.
	t.unconfirmedJumps = slices.DeleteFunc(t.unconfirmedJumps, func(jump unconfirmedJump) bool {
		return time.Duration(jump.frameTime-jump.sequenceTime) <= udpReorderWindow
	})
	t.previousTime, t.previousArrival = frameTime, t.arrivalTime
}

// confirmJumps moves a jump and all later ones to jumpTimes if frameTime continues the sequence before that jump.
func (t *overlapTracker) confirmJumps(frameTime int64, period time.Duration) {
	for index, jump := range t.unconfirmedJumps {
		if time.Duration(frameTime-jump.sequenceTime).Abs() < period/2 {
			for _, confirmed := range t.unconfirmedJumps[index:] {
				t.addJumpTime(confirmed.frameTime)
			}
			t.unconfirmedJumps = t.unconfirmedJumps[:index]
			return
		}
	}
}

func (t *overlapTracker) addJumpTime(frameTime int64) {
	t.jumpTimes = append(t.jumpTimes[max(0, len(t.jumpTimes)+1-maxJumpCount):], frameTime)
}

// addMissedTime marks frameTime as used if it continues a repetition across a gap in the lower overlap numbers.
// The device has sent frames in that gap, and another collector can have received them.
func (t *overlapTracker) addMissedTime(frameTime, maxGap int64) {
	nearestNumber := 0
	getDistance := func(number int) time.Duration { return time.Duration(frameTime - t.lastTimes[number]).Abs() }
	for number := range t.lastTimes {
		if getDistance(number) < min(getDistance(nearestNumber), maxClockStep+time.Duration(maxGap)) {
			nearestNumber = number
		}
	}
	for number, times := range t.usedTimes[:nearestNumber] {
		if times.hasPastGapAt(frameTime, t.arrivalTime) && !slices.Contains(t.jumpTimes, times[times.countBounds(frameTime)]) {
			// A comparison can precede another collector's write of a more recent time.
			if number == 0 && time.Duration(times[len(times)-1]-frameTime) > 2*maxJitter {
				t.addAssumedTime(frameTime, maxGap)
			}
			t.usedTimes[number] = times.addTime(frameTime, maxGap)
		}
	}
}

// computeMaxGap returns the longest gap, in nanoseconds, in which no frame is missing. period is 0 if the rate is unknown.
func computeMaxGap(period time.Duration) int64 { return int64(cmp.Or(period, time.Second) * 3 / 2) }

// assignNumber returns the overlap number of a frame, and whether the frame would overwrite another because every
// number is in use. period is 0 if the rate is unknown.
func (t *overlapTracker) assignNumber(frameTime int64, body []byte, period time.Duration) (overlapNumber int, isExhausted bool) {
	maxGap := computeMaxGap(period)
	if t.historyEnd != 0 {
		// The margin admits frames that the first one has overtaken.
		t.usedTimes[0] = t.usedTimes[0].addTimesBefore(min(t.historyEnd, frameTime) - int64(maxClockStep))
		t.historyEnd = 0
	}
	if t.downtime != 0 {
		t.recoverFromKill(frameTime, maxGap)
	}
	fingerprint := xxhash.Sum64(body) ^ uint64(frameTime)
	if known, exists := t.boundaryFingerprints[frameTime]; exists && known == fingerprint && t.usedTimes[0].isBoundary(frameTime) {
		// The device sends stored frames again, so no repetition of its clock continues into the adjacent gap.
		clear(t.lastTimes[1:])
		return 0, false
	}
	t.confirmJumps(frameTime, period)
	t.addMissedTime(frameTime, maxGap)
	overlapNumber = slices.IndexFunc(t.usedTimes[:], func(times timeSet) bool { return !times.containsTime(frameTime) })
	if overlapNumber != 0 {
		for _, recent := range &t.recentFrames {
			if recent.Fingerprint == fingerprint {
				return int(recent.OverlapNumber), false
			}
		}
	}
	t.recordJump(frameTime, period)
	if isExhausted = overlapNumber < 0; isExhausted {
		overlapNumber = maxOverlapNumber
	} else {
		times := t.usedTimes[overlapNumber].addTime(frameTime, maxGap)
		if len(times) > len(t.usedTimes[overlapNumber]) {
			times = times.fillPastGaps(frameTime, t.arrivalTime)
		}
		t.usedTimes[overlapNumber], t.lastTimes[overlapNumber] = times, frameTime
	}
	if t.downtime != 0 && !isExhausted {
		t.recovery.frames = append(t.recovery.frames, assignedTime{frameTime, overlapNumber})
		if t.isRestored {
			t.recovery.restoredCount++
		}
	}
	if overlapNumber == 0 {
		t.addBoundaryFingerprint(frameTime, fingerprint)
	}
	t.addRecentFrame(recentFrame{fingerprint, uint8(overlapNumber)})
	return overlapNumber, isExhausted
}
