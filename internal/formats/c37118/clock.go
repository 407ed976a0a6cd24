package c37118

import "github.com/phasordb/phasordb/internal/formats/textformat"

// The leap second bits of Frame.TimeQuality.
const (
	leapPending  = 1 << 4
	leapOccurred = 1 << 5
	leapDeleted  = 1 << 6
)

const (
	secondsPerDay        = 86400
	nanosecondsPerSecond = 1_000_000_000
)

// Clock converts the timestamps of one data stream to Unix nanoseconds. The zero
// value is ready.
//
// Unix time has no number for an inserted leap second, so a device repeats one
// second. Clock maps the inserted second to the last 100 microseconds of its day,
// where its frames keep their order and overwrite no others.
type Clock struct {
	seconds     uint32
	maxFraction uint32
	// isRepeated is set while the last second of a day occurs again.
	isRepeated bool
}

// ConvertTime returns the time of frame, rounded to the nearest nanosecond.
func (c *Clock) ConvertTime(frame Frame, timeBase uint32) int64 {
	seconds := int64(frame.Seconds)
	nanoseconds := (int64(frame.Fraction)*nanosecondsPerSecond + int64(timeBase/2)) / int64(timeBase)
	leapFlags := frame.TimeQuality & (leapPending | leapOccurred | leapDeleted)

	// Either the number of the last second of the day is repeated, which only the
	// restart of the fraction shows, or that of midnight is sent early.
	if frame.Seconds != c.seconds {
		*c = Clock{seconds: frame.Seconds}
	}
	isLeapAnnounced := leapFlags != 0 && leapFlags&leapDeleted == 0
	if isLeapAnnounced && (seconds+1)%secondsPerDay == 0 && frame.Fraction+timeBase/2 <= c.maxFraction {
		c.isRepeated = true
	}
	c.maxFraction = max(c.maxFraction, frame.Fraction)
	if c.isRepeated {
		seconds++
	}
	if c.isRepeated || leapFlags == leapPending && seconds%secondsPerDay == 0 {
		nanoseconds = (nanoseconds - nanosecondsPerSecond) / textformat.LeapSecondCompression
	}
	return seconds*nanosecondsPerSecond + nanoseconds
}
