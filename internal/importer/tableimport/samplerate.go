package tableimport

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

// This file checks that the rate which the sample numbers of the first rows imply holds for every key and second.

// maxShortSecondCount is the most consecutive seconds for which lost rows explain the same early end.
const maxShortSecondCount = 2

// keyRate describes the seconds of one key so far.
type keyRate struct {
	lastTime time.Time
	// shortCount consecutive seconds before that of lastTime ended early, at shortFraction nanoseconds.
	shortCount, shortFraction int
	hasLastNumber             bool
}

func (c *chunk) recordSecondEnd(key string) {
	if part := c.parsers[0].subsecond; part == nil || !part.isRateDetected {
		return
	}
	ends, next := c.secondEnds[key], c.times[0]
	if last := len(ends) - 1; last >= 0 && time.Unix(0, ends[last]).Unix() == time.Unix(0, next).Unix() {
		ends[last] = max(ends[last], next)
	} else {
		c.secondEnds[key] = append(ends, next)
	}
}

func (k *keyRate) addSecondEnd(end time.Time, partCount int64) {
	isLastNumber := func(fraction int) bool {
		return 2*(int64(time.Second)-int64(fraction))*partCount < 3*int64(time.Second)
	}
	switch fraction := k.lastTime.Nanosecond(); {
	case end.Unix() == k.lastTime.Unix():
	case fraction == 0 || isLastNumber(fraction): // The first number has the same time at every rate.
		k.shortCount = 0
	case fraction == k.shortFraction:
		k.shortCount++
	default:
		k.shortCount, k.shortFraction = 1, fraction
	}
	k.lastTime, k.hasLastNumber = end, k.hasLastNumber || isLastNumber(end.Nanosecond())
}

// checkSampleRates takes the secondEnds of each chunk, in file order.
func (r *Reader) checkSampleRates(secondEnds map[string][]int64) error {
	part := r.layout.times[0].subsecond
	for _, key := range slices.Sorted(maps.Keys(secondEnds)) {
		if r.keyRates[key] == nil {
			r.keyRates[key] = &keyRate{}
		}
		for _, end := range secondEnds[key] {
			r.keyRates[key].addSecondEnd(time.Unix(0, end), part.Last-part.First+1)
			if r.keyRates[key].shortCount > maxShortSecondCount {
				return r.describeLowerRate(key)
			}
		}
	}
	if !r.isExhausted() {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(r.keyRates)) {
		if rate := r.keyRates[key]; rate.shortFraction > 0 && !rate.hasLastNumber {
			return r.describeLowerRate(key)
		}
	}
	return nil
}

func (r *Reader) describeLowerRate(key string) error {
	part, subject := r.layout.times[0].subsecond, "the rows"
	if key != "" {
		subject = fmt.Sprintf("the rows of %.64q", key)
	}
	return fmt.Errorf("column %q does not reach %d in %s before %s, so they may have a lower rate; "+
		"import each rate as a separate file, or pass --subsecond %q if rows are missing", part.Column, part.Last, subject,
		textformat.AppendTime(nil, r.keyRates[key].lastTime.UnixNano()), part.formatFlag())
}
