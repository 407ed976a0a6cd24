package collector

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// maxJitter, plus the batch interval, is the longest delay of frames that cannot hide a step back of their clock.
	maxJitter = 250 * time.Millisecond
	// maxInitialSilence bounds the silence before a device's first frame, so that a clock that stays behind is not compared without end.
	maxInitialSilence = time.Minute
	// maxSilenceCount is the number of silences that are kept for each device.
	maxSilenceCount = 64
)

// silenceTracker records the times that each device's clock can have passed while no frame arrived. A later frame with
// such a time was delayed, or follows a step back of the clock, and only the points of another collector show which.
type silenceTracker struct {
	tolerance time.Duration
	devices   map[string]*deviceSilences
}

type deviceSilences struct {
	intervals []series.Interval
	// lastTime is that of the newest frame of the last batch, and lastAddedAt that of its entry.
	lastTime    int64
	lastAddedAt time.Time
	// lastDelay is the time for which that frame can have waited, as for a configuration, during the silence before its batch.
	lastDelay int64
}

func areIntersecting(first, second series.Interval) bool {
	return max(first.Start, second.Start) < min(first.End, second.End)
}

// addSilence records a silence that a frame at nextTime has ended.
func (t *silenceTracker) addSilence(state *deviceSilences, silence series.Interval, nextTime int64) {
	if time.Duration(silence.End-nextTime) <= t.tolerance {
		silence.End = min(silence.End, nextTime)
	} else { // The frame before the silence can have been delayed, as it is until its batch.
		silence.End += int64(t.tolerance)
	}
	if slices.ContainsFunc(state.intervals, func(known series.Interval) bool { return known.Start <= silence.Start && silence.End <= known.End }) {
		return
	}
	state.intervals = append(state.intervals[max(0, len(state.intervals)+1-maxSilenceCount):], silence)
}

// addFrames reports whether frames, which is the interval of a batch, intersects a silence. addedAt is zero for an earlier process.
func (t *silenceTracker) addFrames(deviceName string, frames series.Interval, addedAt time.Time) bool {
	if addedAt.IsZero() {
		return true
	}
	state := t.devices[deviceName]
	var preceding series.Interval
	if state == nil {
		state = &deviceSilences{}
		t.devices[deviceName] = state
		preceding = series.Interval{Start: frames.Start, End: min(addedAt.UnixNano(), frames.Start+int64(maxInitialSilence))}
		t.addSilence(state, preceding, frames.Start)
	} else if elapsed := addedAt.Sub(state.lastAddedAt); elapsed > t.tolerance {
		preceding = series.Interval{Start: state.lastTime + 1, End: state.lastTime + int64(elapsed)}
		t.addSilence(state, series.Interval{Start: preceding.Start, End: preceding.End + state.lastDelay}, frames.Start)
	}
	if !addedAt.Before(state.lastAddedAt) { // Otherwise the entry is sent again.
		if time.Duration(state.lastTime-frames.Start) > t.tolerance { // The repeated times can include silences that are not recorded.
			end := min(state.lastTime, max(addedAt.UnixNano(), frames.Start+int64(maxInitialSilence)))
			t.addSilence(state, series.Interval{Start: frames.Start, End: end}, frames.Start)
		}
		if addedAt.After(state.lastAddedAt) { // The batches of one entry share their delay.
			state.lastDelay = max(0, preceding.End-max(preceding.Start, frames.End))
		}
		state.lastTime, state.lastAddedAt = frames.End-1, addedAt
	}
	return slices.ContainsFunc(state.intervals, func(silence series.Interval) bool { return areIntersecting(silence, frames) })
}
