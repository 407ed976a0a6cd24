package dedup

import (
	"cmp"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// Bounds describes the marks that were evicted. A mutation above them cannot have had one. The zero value has evicted none.
type Bounds struct {
	// Position is the highest one of the Writers' marks.
	Position cluster.Position
	// MinRequestNumber is above the numbers of the HTTP clients' marks.
	MinRequestNumber uint64
}

// Covers reports whether one of the marks may have reached mutation.
func (b Bounds) Covers(mutation Mark) bool {
	if mutation.IsRequest() {
		return mutation.Number < b.MinRequestNumber
	}
	return mutation.Position.Before(b.Position)
}

// Unite returns the bounds of the marks of b and of other.
func (b Bounds) Unite(other Bounds) Bounds {
	return Bounds{selectLater(b.Position, other.Position), max(b.MinRequestNumber, other.MinRequestNumber)}
}

func (b *Bounds) addMarks(marks ...Mark) {
	for _, mark := range marks {
		if mark.IsRequest() {
			b.MinRequestNumber = max(b.MinRequestNumber, mark.Number+1)
		} else {
			b.Position = selectLater(b.Position, mark.Position)
		}
	}
}

// Table has marks of one range. The zero value is empty.
type Table struct {
	// After Merge, Marks has one element for each producer, in the order of compareProducers.
	Marks   []Mark
	Evicted Bounds
}

// IsEmpty reports whether t equals the zero value.
func (t Table) IsEmpty() bool { return len(t.Marks) == 0 && t.Evicted == Bounds{} }

// GetBounds returns what remains of t once all of its marks are evicted.
func (t Table) GetBounds() Bounds {
	t.Evicted.addMarks(t.Marks...)
	return t.Evicted
}

// FindOutcome requires a result of Merge.
func (t Table) FindOutcome(mutation Mark) Outcome {
	if index, isFound := slices.BinarySearchFunc(t.Marks, mutation, compareProducers); isFound {
		mark := t.Marks[index]
		// The mark may have been merged after the eviction of a later one of its producer, unless its position excludes that.
		if outcome := mark.FindOutcome(mutation); outcome != NotStored || (!mark.IsRequest() && !t.Evicted.Covers(mark)) {
			return outcome
		}
	}
	if t.Evicted.Covers(mutation) {
		return Unknown
	}
	return NotStored
}

// Limits bounds the marks of a Table. The kinds of producers are separate, so that many requests evict no Writer.
type Limits struct {
	WriterCount, RequestCount int
	// The marks of requests above PresentNumber are evicted last, because that would make the present requests Unknown.
	PresentNumber uint64
	// The marks of Writers before MinPosition are evicted, however few they are.
	MinPosition cluster.Position
}

// NoLimits makes Merge evict nothing.
var NoLimits = Limits{WriterCount: math.MaxInt, RequestCount: math.MaxInt}

// Merge returns the marks of both tables, without the earliest ones beyond limits. It changes neither.
func (t Table) Merge(other Table, limits Limits) Table {
	all := slices.Concat(t.Marks, other.Marks)
	slices.SortFunc(all, compareProducers)
	combined, writerCount := all[:0], 0
	for _, mark := range all {
		if last := len(combined) - 1; last >= 0 && compareProducers(combined[last], mark) == 0 {
			combined[last] = combined[last].Combine(mark)
		} else if combined = append(combined, mark); !mark.IsRequest() {
			writerCount++
		}
	}
	merged := Table{Evicted: t.Evicted.Unite(other.Evicted)}
	writers := slices.DeleteFunc(combined[:writerCount], func(mark Mark) bool {
		isExpired := mark.Position.Before(limits.MinPosition)
		if isExpired {
			merged.Evicted.addMarks(mark)
		}
		return isExpired
	})
	merged.Marks = slices.Concat(
		merged.evictEarliest(writers, limits.WriterCount, math.MaxUint64),
		merged.evictEarliest(combined[writerCount:], limits.RequestCount, limits.PresentNumber))
	return merged
}

// evictEarliest reorders marks, and returns at most maxCount of them in their previous order.
func (t *Table) evictEarliest(marks []Mark, maxCount int, presentNumber uint64) []Mark {
	excessCount := len(marks) - maxCount
	if excessCount <= 0 {
		return marks
	}
	slices.SortFunc(marks, func(a, b Mark) int {
		return cmp.Or(cmp.Compare(max(a.Number, presentNumber), max(b.Number, presentNumber)), compareAges(a, b))
	})
	t.Evicted.addMarks(marks[:excessCount]...)
	slices.SortFunc(marks[excessCount:], compareProducers)
	return marks[excessCount:]
}

// compareAges puts the earliest mark first. The marks of one block or flush share a position.
func compareAges(a, b Mark) int {
	return cmp.Or(comparePositions(a.Position, b.Position), cmp.Compare(a.Number, b.Number), cmp.Compare(a.Producer, b.Producer))
}
