package synth

import "time"

// TimestampModel selects how a device derives timestamps from frame indexes.
type TimestampModel string

// The timestamp models.
const (
	// TimestampsExact truncates the exact time to nanoseconds.
	TimestampsExact TimestampModel = "exact"
	// TimestampsC37118 first rounds the fraction of the second to a multiple of
	// 1/16,777,215 s, the largest time base of IEEE C37.118.
	TimestampsC37118 TimestampModel = "c37118"
	// TimestampsJitter adds a random delay of up to half a period.
	TimestampsJitter TimestampModel = "jitter"
)

// TimestampModels lists the timestamp models.
var TimestampModels = []TimestampModel{TimestampsExact, TimestampsC37118, TimestampsJitter}

const (
	c37118TimeBase = 1<<24 - 1
	secondNs       = int64(time.Second)
)

// Clock maps frame indexes to strictly increasing timestamps.
type Clock struct {
	Model TimestampModel
	// StartNs is the time of frame 0, a whole second.
	StartNs int64
	RateHz  int64
	// The clock jumps forward by StepNs after every StepPeriodFrames, if that is not 0.
	StepNs, StepPeriodFrames int64
}

// Time returns the timestamp of the frame at index, which is not negative.
func (c Clock) Time(index int64) int64 {
	second, frame := index/c.RateHz, index%c.RateHz
	offsetNs := frame * secondNs / c.RateHz
	switch c.Model {
	case TimestampsC37118:
		offsetNs = (frame*c37118TimeBase + c.RateHz/2) / c.RateHz * secondNs / c37118TimeBase
	case TimestampsJitter:
		offsetNs += int64(Hash(uint64(c.StartNs), uint64(index)) % uint64(secondNs/c.RateHz/2))
	}
	if c.StepPeriodFrames != 0 {
		offsetNs += index / c.StepPeriodFrames * c.StepNs
	}
	return c.StartNs + second*secondNs + offsetNs
}

// Fill sets times to the timestamps of the frames that start at firstIndex.
func (c Clock) Fill(firstIndex int64, times []int64) {
	for offset := range times {
		times[offset] = c.Time(firstIndex + int64(offset))
	}
}
