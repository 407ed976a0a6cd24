package collector

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/series"
)

// repeatedFrame is a decoded frame with the overlap number 1 whose time is not merely assumed to be used.
type repeatedFrame struct {
	source    string
	frameTime int64
	values    []float64
}

// repetitionTracker holds the last repeatedFrame of each device's current repetition. It is safe for concurrent use.
type repetitionTracker struct {
	mutex   sync.Mutex
	devices map[string]repetition
}

type repetition struct {
	// frame is nil if all times of the repetition were assumed.
	frame    *repeatedFrame
	lastTime int64
}

// addFrames takes the frames of origin, and returns the repeatedFrame that precedes each run of those at assumedTimes.
func (t *repetitionTracker) addFrames(origin timedBatch, times []int64, values []float64, assumedTimes timeSet) (preceding []*repeatedFrame) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.devices[origin.deviceName]
	for index, frameTime := range times {
		switch width := len(values) / len(times); {
		case !assumedTimes.containsTime(frameTime):
			if index+1 == len(times) || assumedTimes.containsTime(times[index+1]) {
				state.frame = &repeatedFrame{origin.source, frameTime, slices.Clone(values[index*width:][:width])}
			}
		case time.Duration(frameTime-state.lastTime).Abs() > maxClockStep:
			state.frame = nil
		case state.frame != nil && !slices.Contains(preceding, state.frame):
			preceding = append(preceding, state.frame)
		}
		state.lastTime = frameTime
	}
	if t.devices == nil {
		t.devices = map[string]repetition{}
	}
	t.devices[origin.deviceName] = state
	return preceding
}

// hasClockStep reports whether one of frames has other measurements than the device's own streams, unlike a copy in a backlog.
// A concentrator can change the status and the time quality of a copy.
func (w *frameWriter) hasClockStep(ctx context.Context, frames []*repeatedFrame) (bool, error) {
	for _, frame := range frames {
		source, err := w.openOwnSource(ctx, frame.source)
		if err != nil {
			return false, err
		}
		hasOtherMeasurement := func(stored []series.Points, frameTime int64, values []float64) bool {
			return stored != nil && slices.ContainsFunc(source.measurementColumns, func(column int) bool {
				return differsFromStored(stored[column:column+1], frameTime, values[column:])
			})
		}
		conflicts, err := w.detector.compareFrames(
			ctx, source, []int64{frame.frameTime}, frame.values, time.Unix(0, frame.frameTime+1).Add(maxClockStep), hasOtherMeasurement)
		if err != nil || len(conflicts) > 0 {
			return len(conflicts) > 0, err
		}
	}
	return false, nil
}
