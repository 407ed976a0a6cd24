package collector

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// maxBacklogDelay is the age of a batch beyond which writeBacklog writes none of its frames.
// After an outage, another collector can be sending other values for the same times.
const maxBacklogDelay = 3 * time.Second

// recoveredWrites holds the outstanding writes of the frames of an earlier process, by device. It is safe for concurrent use.
type recoveredWrites struct {
	mutex sync.Mutex
	acks  map[string][]Ack
}

func (w *recoveredWrites) addWrites(deviceName string, acks []Ack) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.acks == nil {
		w.acks = map[string][]Ack{}
	}
	w.acks[deviceName] = slices.DeleteFunc(append(w.acks[deviceName], acks...), func(ack Ack) bool { return task.TryReceive(ack.Done()) })
}

func (w *recoveredWrites) hasOutstandingWrites(deviceName string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.ContainsFunc(w.acks[deviceName], func(ack Ack) bool { return !task.TryReceive(ack.Done()) })
}

// writeBacklog compares the frames at overlapTracker.assumedTimes with the device's own streams, and writes those there
// that replace no different point. It returns the remaining frames, in the memory of times and values.
func (w *frameWriter) writeBacklog(ctx context.Context, origin timedBatch, times []int64, values []float64) ([]int64, []float64, error) {
	deviceName, overlapNumber := parseOverlapName(origin.deviceName)
	r := w.receivers[deviceName]
	if r == nil || overlapNumber != 1 {
		return times, values, nil
	}
	assumedTimes := r.copyAssumedTimes(overlapNumber, origin.interval)
	var preceding []*repeatedFrame
	if !origin.isVerification {
		preceding = w.repetitions.addFrames(origin, times, values, assumedTimes)
	}
	var indexes []int
	for index, frameTime := range times {
		if assumedTimes.containsTime(frameTime) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return times, values, nil
	}
	times, values, backlogTimes, backlogValues := extractFrames(times, values, indexes)
	// After a step, another collector's outstanding write can have other values for these times.
	hasStep, err := w.hasClockStep(ctx, preceding)
	if err == nil && !hasStep {
		backlogTimes, backlogValues, err = w.writeUnusedTimes(ctx, origin, backlogTimes, backlogValues)
	}
	if err != nil {
		return nil, nil, err
	}
	if len(backlogTimes) > 0 && !origin.isVerification {
		r.counters.recordProblem(overlappingFrames, len(backlogTimes), describeOverlap(backlogTimes[0], deviceName, overlapNumber))
	}
	return append(times, backlogTimes...), append(values, backlogValues...), nil
}

// writeUnusedTimes returns the frames that the device's own streams cannot take, and waits for the write of the others.
// A verification writes nothing, and returns the frames that those streams do not have, which belong to the overlap streams.
func (w *frameWriter) writeUnusedTimes(ctx context.Context, origin timedBatch, times []int64, values []float64) ([]int64, []float64, error) {
	deviceName, _ := parseOverlapName(origin.deviceName)
	if !origin.isVerification && w.recovered.hasOutstandingWrites(deviceName) { // The comparison would miss them.
		return times, values, nil
	}
	source, err := w.openOwnSource(ctx, origin.source)
	if err != nil {
		return nil, nil, err
	}
	isConflict := differsFromStored
	if origin.isVerification {
		isConflict = isAbsentOrDifferent
	}
	// If the lookup meets damage, this argument makes all of times count as possibly stored.
	conflicts, err := w.detector.compareFrames(ctx, source, times, values, time.Unix(0, origin.interval.End).Add(maxClockStep), isConflict)
	if err != nil {
		return nil, nil, err
	}
	if w.detector.isForbidden.Load() || !origin.isVerification && time.Since(origin.addedAt) > maxBacklogDelay {
		return times, values, nil
	}
	times, values, conflictTimes, conflictValues := extractFrames(times, values, conflicts)
	if len(times) > 0 && !origin.isVerification {
		ack, err := source.write(ctx, times, values)
		if err == nil {
			err = waitForAcks(ctx, ack)
		}
		if err != nil {
			return nil, nil, err
		}
		w.detector.forgetHistory(deviceName)
	}
	return conflictTimes, conflictValues, nil
}

// openOwnSource opens the device's own streams for an overlap source. The next comparison looks up their history again.
func (w *frameWriter) openOwnSource(ctx context.Context, overlapSource string) (openSource, error) {
	device, configType, configBody, err := splitSource(overlapSource)
	if err != nil {
		return openSource{}, err
	}
	deviceName, _ := parseOverlapName(device.Name)
	source, err := w.openSource(ctx, encodeSource(Device{Name: deviceName, Tags: device.Tags}, configType, configBody))
	w.saveRegistries()
	w.detector.forgetHistory(deviceName)
	return source, err
}
