package comtradeimport

import (
	"fmt"
	"math"

	"github.com/phasordb/phasordb/series"
)

// timestampModulus is the number of ticks after which a 32-bit timestamp overflows.
const timestampModulus = 1 << 32

// clock computes the times of consecutive samples. As the standard prescribes, sample rates take precedence over timestamps.
type clock struct {
	config *config
	// sampleCount is the position of the last sample, counted from 1. It includes the samples that the numbers skip.
	sampleCount, lastNumber int64
	firstTimestamp          float64
	// isZeroBased is set if the first number is 0. The configuration then declares either the count or the last number.
	isZeroBased bool
	// lastTimestamp is the last one that was not missing, as the file states it.
	lastTimestamp float64
	overflowCount int64
	// conflictingSample is the position of the first sample whose timestamp contradicts its rate, or 0.
	conflictingSample int64

	// The sample at anchorSample is anchorOffset nanoseconds after the start, and precedes those of the segment.
	segmentIndex int
	anchorSample int64
	anchorOffset float64
}

// computeTime returns the time of next in Unix nanoseconds. rowNumber is its position in the file, counted from 1.
func (c *clock) computeTime(next *sample, rowNumber int64) (int64, error) {
	if err := c.advancePosition(next, rowNumber); err != nil {
		return 0, err
	}
	offset, err := c.computeOffset(next.timestamp)
	if err != nil {
		return 0, err
	}
	if limit := float64(series.EndOfTime); !(math.Abs(offset) < limit && math.Abs(float64(c.config.startTime)+offset) < limit) {
		return 0, fmt.Errorf("%w: the time is outside the years 1678 to 2261", errMalformed)
	}
	return c.config.startTime + int64(math.Round(offset)), nil
}

// computeOffset returns the nanoseconds from the start to the last sample, whose timestamp in the file is timestamp.
func (c *clock) computeOffset(timestamp float64) (float64, error) {
	switch {
	case len(c.config.segments) > 0:
		return c.reconcileTimestamp(c.unwrapTimestamp(timestamp), c.computeRateOffset()), nil
	case math.IsNaN(timestamp):
		return 0, fmt.Errorf("%w: there is neither a timestamp nor a sample rate", errMalformed)
	case timestamp < c.lastTimestamp && !c.isOverflow(timestamp):
		return 0, fmt.Errorf("%w: the timestamp %.0f follows %.0f, so it is out of order, or overflowed 32 bits during a long gap",
			errMalformed, timestamp, c.lastTimestamp)
	default:
		return c.unwrapTimestamp(timestamp) * c.config.tickNanoseconds, nil
	}
}

// isOverflow reports whether timestamp is lower than the last one, but follows it by less than half of the modulus.
func (c *clock) isOverflow(timestamp float64) bool {
	decrease := c.lastTimestamp - timestamp
	return decrease > timestampModulus/2 && decrease < timestampModulus
}

// unwrapTimestamp records the next timestamp, and returns it with the ticks that overflows have removed.
func (c *clock) unwrapTimestamp(timestamp float64) float64 {
	if c.isOverflow(timestamp) {
		c.overflowCount++
	}
	if !math.IsNaN(timestamp) {
		c.lastTimestamp = timestamp
	}
	return timestamp + float64(c.overflowCount)*timestampModulus
}

// endsCycleBeforeTrigger reports whether the trigger time shows more overflows than the timestamps so far, in a record without a sample rate.
func (c *clock) endsCycleBeforeTrigger() bool {
	triggerTicks := float64(c.config.triggerTime-c.config.startTime) / c.config.tickNanoseconds
	return len(c.config.segments) == 0 && triggerTicks >= float64(c.overflowCount+1)*timestampModulus
}

// advancePosition also detects a binary file of another layout, in which values are read as sample numbers.
func (c *clock) advancePosition(next *sample, rowNumber int64) error {
	step := next.number - c.lastNumber
	if c.sampleCount == 0 {
		step, c.anchorSample, c.firstTimestamp = rowNumber, 1, next.timestamp
		c.lastTimestamp, c.isZeroBased = next.timestamp, next.number == rowNumber-1
	} else if isWrapped := uint16(step) == 1 && next.number <= 1; isWrapped { // The recorder counts in 16 bits.
		step = 1
	}
	if step < 1 {
		return fmt.Errorf("%w: the sample number %d follows %d", errMalformed, next.number, c.lastNumber)
	}
	limit := c.config.sampleCount
	if limit > 0 && c.isZeroBased {
		limit++
	}
	if limit > 0 && step > limit-c.sampleCount {
		return fmt.Errorf("%w: the sample number %d follows %d, in a record of %d samples", errMalformed, next.number, c.lastNumber, limit)
	}
	c.sampleCount, c.lastNumber = c.sampleCount+step, next.number
	return nil
}

// computeRateOffset returns the nanoseconds from the start to the last sample, which follows its predecessor
// by one period of its own rate.
func (c *clock) computeRateOffset() float64 {
	segments := c.config.segments
	for ; c.segmentIndex+1 < len(segments) && c.sampleCount > segments[c.segmentIndex].endSample; c.segmentIndex++ {
		endSample := max(segments[c.segmentIndex].endSample, 1)
		c.anchorSample, c.anchorOffset = endSample, c.computeOffsetInSegment(endSample)
	}
	return c.computeOffsetInSegment(c.sampleCount)
}

func (c *clock) computeOffsetInSegment(position int64) float64 {
	return c.anchorOffset + float64(position-c.anchorSample)*1e9/c.config.segments[c.segmentIndex].rate
}

// reconcileTimestamp returns rateOffset, unless timestamps that have matched the rates show a pause before a segment.
// It ignores constant timestamps, which many recorders write.
func (c *clock) reconcileTimestamp(timestamp, rateOffset float64) float64 {
	tick := c.config.tickNanoseconds
	elapsed, period := (timestamp-c.firstTimestamp)*tick, 1e9/c.config.segments[c.segmentIndex].rate
	isFirstConflict := c.conflictingSample == 0 && elapsed != 0 && math.Abs(elapsed-rateOffset) > period/2+tick
	if !isFirstConflict {
		return rateOffset
	}
	if startsSegment := c.segmentIndex > 0 && c.sampleCount == c.anchorSample+1; startsSegment && elapsed > c.anchorOffset {
		c.anchorOffset = elapsed - period
		return elapsed
	}
	c.conflictingSample = c.sampleCount
	return rateOffset
}
