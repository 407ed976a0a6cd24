package load

import (
	"time"

	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/test/bench/check"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// batchPlan says what a collector does with one batch.
type batchPlan struct {
	// sendsNow selects a send of version in the batch's own slot.
	sendsNow bool
	version  check.Version
	// If delaySlots is positive, the final version is sent that many slots later.
	delaySlots int64
}

func planBatch(group workload.Group, seed uint64, batch int64) batchPlan {
	countSlots := func(duration workload.Duration) int64 { return max(1, group.CountFrames(duration)/group.FramesPerCall) }
	if step := group.ClockStep; step.Size < 0 {
		if period, size := countSlots(step.Period), countSlots(-step.Size); batch%period >= period-size {
			return batchPlan{sendsNow: true, version: check.Provisional, delaySlots: size}
		}
	}
	delay := countSlots(group.Delay)
	draw := synth.Uniform(seed, uint64(batch))
	for _, irregular := range []struct {
		fraction float64
		plan     batchPlan
	}{
		{group.LateFraction, batchPlan{delaySlots: delay}},
		{group.ResentFraction, batchPlan{sendsNow: true, version: check.Final, delaySlots: delay}},
		{group.OverwrittenFraction, batchPlan{sendsNow: true, version: check.Provisional, delaySlots: delay}},
		{group.DroppedFraction, batchPlan{}},
	} {
		if draw -= irregular.fraction; draw < 0 {
			return irregular.plan
		}
	}
	return batchPlan{sendsNow: true, version: check.Final}
}

// getSlotOffset returns the time at which a slot of an open-loop group is due.
func getSlotOffset(group workload.Group, slot float64) time.Duration {
	return time.Duration(slot * float64(group.FramesPerCall) / float64(group.RateHz) / group.Speed * float64(time.Second))
}
