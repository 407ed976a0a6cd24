// Package multirun holds the points of a stream that can have one version for each run.
//
// Invariant: Merge is the only rule by which two writes of one time combine. It is associative and
// idempotent, so the result depends neither on flush boundaries nor on repeated replays. For writes
// of different runs it is also commutative. See journal/decisions/conflicting-values.md.
package multirun

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// Points is a list of versions, ordered by time and then by run. The first version of a time is the preferred one.
type Points struct {
	Times  []int64
	Values []float64
	// Runs has the run of each version. It may be empty if all are ordinary, and the times then strictly increase.
	Runs []series.RunID
}

// NewOrdinary returns the versions of an ordinary write, whose times must strictly increase. It shares their memory.
func NewOrdinary(points series.Points) Points {
	return Points{Times: points.Times, Values: points.Values}
}

// HasRuns reports whether a version may belong to a run.
func (p Points) HasRuns() bool { return len(p.Runs) > 0 }

// GetRun returns the run of the version at index.
func (p Points) GetRun(index int) series.RunID {
	if !p.HasRuns() {
		return series.RunID{}
	}
	return p.Runs[index]
}

// Slice returns the versions with the indexes [start, end).
func (p Points) Slice(start, end int) Points {
	if p.HasRuns() {
		p.Runs = p.Runs[start:end]
	}
	p.Times, p.Values = p.Times[start:end], p.Values[start:end]
	return p
}

// Split returns the first count versions, and the others.
func (p Points) Split(count int) (prefix, rest Points) {
	return p.Slice(0, count), p.Slice(count, len(p.Times))
}

// CountBefore returns the number of versions before time.
func (p Points) CountBefore(time int64) int {
	count, _ := slices.BinarySearch(p.Times, time)
	return count
}

// Clip returns the versions in interval.
func (p Points) Clip(interval series.Interval) Points {
	p = p.Slice(0, p.CountBefore(interval.End))
	return p.Slice(p.CountBefore(interval.Start), len(p.Times))
}

// FindTimeEnd returns the index that follows the last version with the time of the one at index.
func (p *Points) FindTimeEnd(index int) int {
	time := p.Times[index]
	for index++; index < len(p.Times) && p.Times[index] == time; index++ {
	}
	return index
}

// MeasurePrefix returns the number of versions and of times in the longest prefix that fits in a block of at most maxTimeCount times.
func (p Points) MeasurePrefix(maxTimeCount int) (versionCount, timeCount int) {
	if !p.HasRuns() {
		timeCount = min(len(p.Times), maxTimeCount)
		return timeCount, timeCount
	}
	for ; versionCount < len(p.Times) && timeCount < maxTimeCount; timeCount++ {
		end := p.FindTimeEnd(versionCount)
		if end > MaxBlockVersions && timeCount > 0 {
			break
		}
		versionCount = end
	}
	return versionCount, timeCount
}

// Reset removes all versions, and keeps the memory.
func (p *Points) Reset() { *p = p.Slice(0, 0) }

// Append appends later versions.
func (p *Points) Append(later Points) {
	if later.HasRuns() {
		p.Runs = append(padRuns(p.Runs, len(p.Times)), later.Runs...)
	} else if p.HasRuns() {
		p.Runs = padRuns(p.Runs, len(p.Times)+len(later.Times))
	}
	p.Times, p.Values = append(p.Times, later.Times...), append(p.Values, later.Values...)
}

func padRuns(runs []series.RunID, length int) []series.RunID {
	return append(runs, make([]series.RunID, length-len(runs))...)
}

// DeleteTimes removes, in place, the versions for whose time isDeleted returns true. The calls are in time order.
func (p Points) DeleteTimes(isDeleted func(time int64) bool) Points {
	keptCount := 0
	for index, time := range p.Times {
		if isDeleted(time) {
			continue
		}
		if p.Times[keptCount], p.Values[keptCount] = time, p.Values[index]; p.HasRuns() {
			p.Runs[keptCount] = p.Runs[index]
		}
		keptCount++
	}
	return p.Slice(0, keptCount)
}

// SelectPreferred returns the preferred version of each time. The result shares the memory of p or of *buffer.
func (p Points) SelectPreferred(buffer *series.Points) series.Points {
	if !p.HasRuns() {
		return series.Points{Times: p.Times, Values: p.Values}
	}
	times, values := slices.Grow(buffer.Times[:0], len(p.Times)), slices.Grow(buffer.Values[:0], len(p.Times))
	for index, time := range p.Times {
		if index == 0 || time != p.Times[index-1] {
			times, values = append(times, time), append(values, p.Values[index])
		}
	}
	*buffer = series.Points{Times: times, Values: values}
	return *buffer
}

// AppendRunTo appends the points of run to output.
func (p Points) AppendRunTo(output *series.Points, run series.RunID) {
	for index, time := range p.Times {
		if p.GetRun(index) == run {
			output.Times, output.Values = append(output.Times, time), append(output.Values, p.Values[index])
		}
	}
}

// Conflicts yields the versions of each time at which they do not all have the same bits.
func (p Points) Conflicts(yield func(Points) bool) {
	for start, end := 0, 0; end < len(p.Runs); start = end {
		differs := false
		for end++; end < len(p.Times) && p.Times[end] == p.Times[start]; end++ {
			differs = differs || !isSameValue(p.Values[end], p.Values[start])
		}
		if differs && !yield(p.Slice(start, end)) {
			return
		}
	}
}

// CountConflicts returns the number of elements of Conflicts.
func (p Points) CountConflicts() (count uint64) {
	for range p.Conflicts {
		count++
	}
	return count
}

func isSameValue(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
