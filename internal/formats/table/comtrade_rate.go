package table

import (
	"math"
	"strconv"
)

// rateToleranceNanoseconds covers the devices that round their times to microseconds.
const rateToleranceNanoseconds = 1000

// rateEstimator finds a sample rate that reproduces the time of every row. Readers of COMTRADE ignore
// the timestamps of a record that has a rate, so a single gap rules it out.
type rateEstimator struct {
	firstTime int64
	timeCount int64
	// The periods in nanoseconds that fit all times so far.
	minPeriod, maxPeriod float64
}

func (e *rateEstimator) addTime(timestamp int64) {
	if e.timeCount == 0 {
		// A period below twice the tolerance could conceal a gap.
		*e = rateEstimator{firstTime: timestamp, minPeriod: 2 * rateToleranceNanoseconds, maxPeriod: math.MaxFloat64}
	} else {
		elapsed, periodCount := float64(uint64(timestamp-e.firstTime)), float64(e.timeCount)
		e.minPeriod = max(e.minPeriod, (elapsed-rateToleranceNanoseconds)/periodCount)
		e.maxPeriod = min(e.maxPeriod, (elapsed+rateToleranceNanoseconds)/periodCount)
	}
	e.timeCount++
}

// findRate returns the fitting rate in hertz that has the fewest digits, or 0 if there is none.
func (e *rateEstimator) findRate() float64 {
	const maxDigitCount = 17
	minRate, maxRate := 1e9/e.maxPeriod, 1e9/e.minPeriod
	for digitCount := 1; digitCount <= maxDigitCount && e.timeCount > 1 && e.minPeriod <= e.maxPeriod; digitCount++ {
		rate, _ := strconv.ParseFloat(strconv.FormatFloat((minRate+maxRate)/2, 'g', digitCount, 64), 64)
		if minRate <= rate && rate <= maxRate {
			return rate
		}
	}
	return 0
}
