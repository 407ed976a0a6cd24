package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// key is a timestamp of a stream that at least one call wrote.
type key struct {
	time int64
	// mutations are in the order of History.Writes. The first need not be a point.
	mutations []mutation
	// visibleAt is the time after which every read must return a key that has one mutation.
	visibleAt time.Duration
	// observations are collected for a key that has several.
	observations []observation
}

// cell is the content of a key.
type cell struct {
	isPresent bool
	bits      uint64
}

func makeCell(value float64) cell { return cell{true, math.Float64bits(value)} }

type mutation struct {
	write *Write
	cell  cell
}

type observation struct {
	read *Read
	cell cell
}

func (k *key) isOverwritten() bool { return len(k.mutations) > 1 }

// checkResults checks every answered read of the stream.
func (c *streamChecker) checkResults() {
	// A raw read makes the points that it returns mandatory for the reads that start later.
	slices.SortStableFunc(c.reads, func(a, b *Read) int { return cmp.Compare(a.Return, b.Return) })
	for _, read := range c.reads {
		switch read.Width {
		case 0:
			c.checkPoints(read, read.Points)
		case 1:
			c.checkPoints(read, c.convertUnitWindows(read))
		default:
			c.checkWindows(read)
		}
	}
	for index := range c.keys {
		if k := &c.keys[index]; k.isOverwritten() {
			c.report.OverwrittenKeyCount++
			c.checkOverwrites(k)
		}
	}
}

func (c *streamChecker) indexKeys() {
	var times []int64
	for _, write := range c.writes {
		times = append(times, write.Points.Times...)
	}
	slices.Sort(times)
	for _, timestamp := range slices.Compact(times) {
		c.keys = append(c.keys, key{time: timestamp, visibleAt: never})
	}
	for _, write := range c.writes {
		if write.Deleted != nil {
			keys := c.selectKeys(*write.Deleted)
			for index := range keys {
				keys[index].mutations = append(keys[index].mutations, mutation{write: write})
			}
		}
		for index, timestamp := range write.Points.Times {
			k := &c.keys[c.searchKeys(timestamp)]
			k.mutations = append(k.mutations, mutation{write, makeCell(write.Points.Values[index])})
			if write.isAcknowledged() {
				k.visibleAt = write.Return
			}
		}
	}
}

func (c *streamChecker) searchKeys(timestamp int64) int {
	index, _ := slices.BinarySearchFunc(c.keys, timestamp, func(k key, timestamp int64) int { return cmp.Compare(k.time, timestamp) })
	return index
}

func (c *streamChecker) selectKeys(interval series.Interval) []key {
	return c.keys[c.searchKeys(interval.Start):c.searchKeys(interval.End)]
}

// checkPoints compares the result of a raw read with the keys in its interval.
func (c *streamChecker) checkPoints(read *Read, points series.Points) {
	if len(points.Times) != len(points.Values) {
		c.addViolation(KindPhantom, "%v returned %d times and %d values", read, len(points.Times), len(points.Values))
		return
	}
	for index := 1; index < len(points.Times); index++ {
		if points.Times[index] <= points.Times[index-1] {
			c.addViolation(KindDuplicate, "%v returned time %d after time %d", read, points.Times[index], points.Times[index-1])
			return
		}
	}
	// This has the writes that were not mandatory, and whether the read returned them.
	isReturned := map[*Write]bool{}
	keys, next := c.selectKeys(read.Interval), 0
	for index := range keys {
		k, actual := &keys[index], cell{}
		if next < len(points.Times) && points.Times[next] < k.time {
			break
		}
		if next < len(points.Times) && points.Times[next] == k.time {
			actual = makeCell(points.Values[next])
			next++
		}
		write := k.mutations[0].write
		switch {
		case actual.isPresent && !c.checkOrigin(read, k, actual):
		case k.isOverwritten():
			k.observations = append(k.observations, observation{read, actual})
		case k.visibleAt < read.Call && !actual.isPresent:
			c.addViolation(KindLost, "%v lacks time %d of %v, which was visible at %v", read, k.time, write, k.visibleAt)
		case k.visibleAt >= read.Call:
			if previous, ok := isReturned[write]; ok && previous != actual.isPresent {
				c.addViolation(KindPartial, "%v returned a part of %v, which changes at time %d", read, write, k.time)
			}
			if isReturned[write] = actual.isPresent; actual.isPresent {
				k.visibleAt = min(k.visibleAt, read.Return)
			}
		}
	}
	if next < len(points.Times) {
		c.addViolation(KindPhantom, "%v returned time %d, which is outside the interval or was never written", read, points.Times[next])
	}
	c.checkProducerOrder(read, isReturned)
}

// checkOrigin reports whether a write explains the value that read returned for k.
func (c *streamChecker) checkOrigin(read *Read, k *key, actual cell) bool {
	index := slices.IndexFunc(k.mutations, func(m mutation) bool { return m.cell == actual })
	switch {
	case index < 0 || k.mutations[index].write.Call > read.Return:
		c.addViolation(KindPhantom, "%v returned %v at time %d, which no earlier call wrote", read, math.Float64frombits(actual.bits), k.time)
	case k.mutations[index].write.isNotStored():
		c.addViolation(KindNotStored, "%v returned time %d of %v", read, k.time, k.mutations[index].write)
	default:
		return true
	}
	return false
}

// checkProducerOrder finds a write that is visible before an earlier one of its
// producer, which was acknowledged later.
func (c *streamChecker) checkProducerOrder(read *Read, isReturned map[*Write]bool) {
	latest := map[string]*Write{}
	for write, isVisible := range isReturned {
		if isVisible && (latest[write.Producer] == nil || write.Call > latest[write.Producer].Call) {
			latest[write.Producer] = write
		}
	}
	for write, isVisible := range isReturned {
		if later := latest[write.Producer]; !isVisible && write.isAcknowledged() && later != nil && later.Call > write.Call {
			c.addViolation(KindOrder, "%v returned %v but not the earlier %v", read, later, write)
		}
	}
}
