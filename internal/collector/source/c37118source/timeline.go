package c37118source

import (
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/formats/c37118"
)

const (
	// maxClockStep is the largest step of the timestamps, beyond the time between
	// the arrivals of the frames, that is not a jump of the device's clock.
	maxClockStep = 10 * time.Second
	// gapDelay is the time for which later frames can show that a gap is a fault of the clock.
	gapDelay = time.Second
)

// timeline checks the timestamps of one device. It counts missing frames apart
// from the faults of the device's clock, which skip timestamps but no frame.
type timeline struct {
	counters *source.Counters

	hasFrame    bool
	lastTime    int64
	lastArrival time.Time
	// latestTime is the largest timestamp since the last jump of the clock.
	latestTime int64
	// No gap is counted while SOC is in [overflowStart, overflowEnd).
	overflowStart, overflowEnd uint32
	// gaps holds the gaps that are not yet counted, oldest first.
	gaps []frameGap
}

type frameGap struct {
	start, end   int64 // The timestamps of the frames on each side.
	missingCount int
	foundAt      time.Time
}

func formatTime(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano)
}

func describeStep(from, to int64) string {
	return fmt.Sprintf("the frame at %s follows that at %s", formatTime(to), formatTime(from))
}

// checkFraction must precede addFrame. A fraction equal to timeBase is the next second, after rounding.
func (t *timeline) checkFraction(frame c37118.Frame, timeBase uint32) {
	if frame.Fraction <= timeBase {
		return
	}
	t.counters.RecordProblem(source.FractionOverflows, 1, fmt.Sprintf("FRACSEC=%d exceeds TIME_BASE=%d in the second %s",
		frame.Fraction, timeBase, formatTime(int64(frame.Seconds)*int64(time.Second))))
	t.gaps = nil
	t.overflowStart, t.overflowEnd = frame.Seconds, frame.Seconds+2
}

// addFrame checks a frame with the SOC seconds. period is 0 if the rate is unknown.
func (t *timeline) addFrame(seconds uint32, frameTime int64, period time.Duration, arrival time.Time) {
	step := time.Duration(frameTime - t.lastTime)
	if t.hasFrame && step < -udpReorderWindow {
		t.counters.RecordProblem(source.BackwardSteps, 1, describeStep(t.lastTime, frameTime))
	}
	switch {
	case !t.hasFrame || seconds >= t.overflowStart && seconds < t.overflowEnd:
		t.latestTime = frameTime
	case step < -maxClockStep || step > maxClockStep+period && step-maxClockStep-period > arrival.Sub(t.lastArrival):
		t.counters.RecordProblem(source.ClockJumps, 1, describeStep(t.lastTime, frameTime))
		t.latestTime = frameTime
	default:
		if step <= 0 {
			t.counters.RecordProblem(source.RepeatedFrames, 1, describeStep(t.lastTime, frameTime))
		}
		if step < 0 {
			t.cancelLastGap()
		}
		t.findGap(frameTime, period, arrival)
	}
	t.hasFrame, t.lastTime, t.lastArrival = true, frameTime, arrival
}

// cancelLastGap removes a gap that the last frame caused by being ahead of the sequence.
func (t *timeline) cancelLastGap() {
	if last := len(t.gaps) - 1; last >= 0 && t.gaps[last].end == t.lastTime {
		t.latestTime = t.gaps[last].start
		t.gaps = t.gaps[:last]
	}
}

func (t *timeline) findGap(frameTime int64, period time.Duration, arrival time.Time) {
	if step := time.Duration(frameTime - t.latestTime); period > 0 && step > period+period/2 {
		t.gaps = append(t.gaps, frameGap{t.latestTime, frameTime, int((step - period/2) / period), arrival})
	}
	t.latestTime = max(t.latestTime, frameTime)
}

// countGaps counts the gaps that are older than gapDelay, or all if isFinal is set.
func (t *timeline) countGaps(now time.Time, isFinal bool) {
	for len(t.gaps) > 0 && (isFinal || now.Sub(t.gaps[0].foundAt) >= gapDelay) {
		gap := t.gaps[0]
		t.gaps = t.gaps[1:]
		t.counters.RecordProblem(source.MissingFrames, gap.missingCount, describeStep(gap.start, gap.end))
	}
}
