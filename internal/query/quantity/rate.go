package quantity

import (
	"math"
	"math/big"
	"regexp"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// maxRateTerm bounds the numerator and the denominator of a rate.
	maxRateTerm = 1_000_000
	// The sample times of any rate can be computed without overflow up to this distance from the Unix epoch.
	maxSampleTime = series.EndOfTime - 2*maxRateTerm*int64(time.Second)
)

var ratePattern = regexp.MustCompile(`^(\d{0,9}\.?\d{1,9}|[1-9]\d{0,8}/[1-9]\d{0,8})$`)

// Rate is an exact sample rate: sampleCount samples in a cycle of whole seconds. A cycle starts at the Unix epoch.
type Rate struct{ sampleCount, cycleNanoseconds int64 }

// ParseRate parses samples per second, such as "30", "0.1" or "1/60".
func ParseRate(text string) (Rate, error) {
	if ratePattern.MatchString(text) {
		ratio, isValid := new(big.Rat).SetString(text)
		if isValid && ratio.Sign() > 0 && max(ratio.Num().Int64(), ratio.Denom().Int64()) <= maxRateTerm {
			return Rate{ratio.Num().Int64(), ratio.Denom().Int64() * int64(time.Second)}, nil
		}
	}
	return Rate{}, invalidf("rate=%.32q, expected samples per second such as 30, 0.1 or 1/60: a ratio of integers from 1 to %d", text, maxRateTerm)
}

// Hertz returns the samples per second.
func (r Rate) Hertz() float64 {
	return float64(r.sampleCount) / time.Duration(r.cycleNanoseconds).Seconds()
}

// getPeriod returns the nanoseconds between two samples.
func (r Rate) getPeriod() float64 { return float64(r.cycleNanoseconds) / float64(r.sampleCount) }

// doubleRate returns the rate whose times are those of r and the midpoints between them.
func (r Rate) doubleRate() Rate { return Rate{2 * r.sampleCount, r.cycleNanoseconds} }

// findNextTime returns the first sample time at or after earliest. Sample times are rounded to the nearest nanosecond.
func (r Rate) findNextTime(earliest int64) int64 {
	if earliest > maxSampleTime {
		return series.EndOfTime
	}
	earliest = max(earliest, -maxSampleTime)
	offset := earliest % r.cycleNanoseconds
	if offset < 0 {
		offset += r.cycleNanoseconds
	}
	period := r.getPeriod()
	for index := math.Floor(float64(offset) / period); ; index++ {
		if sampleOffset := int64(index*period + 0.5); sampleOffset >= offset {
			return earliest - offset + sampleOffset
		}
	}
}
