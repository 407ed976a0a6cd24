package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// MeasureCapacity runs only the closed-loop groups for the workload's Calibration,
// and returns the points per second that were acknowledged after its first quarter.
// Call it between Connect and Run.
func (l *Load) MeasureCapacity(ctx context.Context) (float64, error) {
	duration := time.Duration(l.workload.Calibration)
	ctx, cancel := context.WithTimeout(ctx, duration+l.getTimeout())
	defer cancel()
	sending, stopSending := context.WithTimeout(ctx, duration)
	defer stopSending()
	l.start = time.Now()
	var running sync.WaitGroup
	for _, collector := range l.collectors {
		if collector.group.InFlight > 0 {
			running.Go(func() { collector.run(ctx, sending, l.start, nil) })
		}
	}
	task.System.Sleep(sending, duration/4)
	warmAt, warmPointCount := time.Now(), l.CountRunPoints()
	<-sending.Done()
	pointsPerSecond := float64(l.CountRunPoints()-warmPointCount) / time.Since(warmAt).Seconds()
	running.Wait()

	// If a batch takes about as long as the calibration, only the mean over all of it is meaningful.
	pointCount := l.livePoints.Swap(0) + l.backgroundPoints.Swap(0)
	pointsPerSecond = max(pointsPerSecond, float64(pointCount)/time.Since(l.start).Seconds())
	l.results.SetupPoints += pointCount
	if l.results.FirstError != nil {
		return 0, fmt.Errorf("measure the capacity: %w", l.results.FirstError)
	}
	if pointCount == 0 {
		return 0, fmt.Errorf("no batch was sent in calibration=%s", duration)
	}
	return pointsPerSecond, nil
}

// schedule returns the time after the start of the load at which a slot is due. A closed loop has none.
type schedule func(slot float64) time.Duration

// newSchedule returns the schedule of each collector of group. capacity is in points per second.
func (l *Load) newSchedule(group workload.Group, capacity float64) schedule {
	if group.InFlight == 0 {
		return func(slot float64) time.Duration { return getSlotOffset(group, slot) }
	}
	if len(l.workload.Phases) == 0 {
		return nil
	}
	pointsPerSlot := 0
	for _, collector := range l.collectors {
		if collector.group.InFlight > 0 {
			pointsPerSlot += len(collector.values)
		}
	}
	return func(slot float64) time.Duration {
		return getPhasedOffset(l.workload.Phases, slot*float64(pointsPerSlot)/capacity)
	}
}

// getPhasedOffset returns the time at which phases have offered as much as the
// cluster accepts in capacitySeconds. The last phase does not end.
func getPhasedOffset(phases []workload.Phase, capacitySeconds float64) (offset time.Duration) {
	for ; len(phases) > 1; phases = phases[1:] {
		duration := time.Duration(phases[0].Duration)
		offeredSeconds := phases[0].Load * duration.Seconds()
		if capacitySeconds < offeredSeconds {
			break
		}
		capacitySeconds -= offeredSeconds
		offset += duration
	}
	return offset + time.Duration(capacitySeconds/phases[0].Load*float64(time.Second))
}
