package multirun

import (
	"slices"

	"github.com/phasordb/phasordb/series"
)

// Merge returns the state after the writes older and then newer, in the memory of reuse, which must overlap neither.
//
// If newer has an ordinary version at a time, its versions replace those of older. Otherwise the result
// has the versions of both, with that of newer for a run that both have.
func Merge(reuse, older, newer Points) Points {
	length := len(older.Times) + len(newer.Times)
	merged := Points{slices.Grow(reuse.Times[:0], length)[:length], slices.Grow(reuse.Values[:0], length)[:length], reuse.Runs[:0]}
	if !older.HasRuns() && !newer.HasRuns() {
		return merged.Slice(0, mergeOrdinary(merged, older, newer))
	}
	merged.Runs = slices.Grow(merged.Runs, length)[:length]
	count, olderIndex := 0, 0
	copyVersion := func(source *Points, index int) {
		merged.Times[count], merged.Values[count], merged.Runs[count] = source.Times[index], source.Values[index], series.RunID{}
		if len(source.Runs) > 0 {
			merged.Runs[count] = source.Runs[index]
		}
		count++
	}
	for index := 0; index < len(newer.Times); {
		time, end := newer.Times[index], newer.FindTimeEnd(index)
		for ; olderIndex < len(older.Times) && older.Times[olderIndex] < time; olderIndex++ {
			copyVersion(&older, olderIndex)
		}
		isReplaced := len(newer.Runs) == 0 || slices.Contains(newer.Runs[index:end], series.RunID{})
		for ; olderIndex < len(older.Times) && older.Times[olderIndex] == time; olderIndex++ {
			if isReplaced {
				continue
			}
			var run series.RunID
			if len(older.Runs) > 0 {
				run = older.Runs[olderIndex]
			}
			for ; index < end && newer.Runs[index].Compare(run) < 0; index++ {
				copyVersion(&newer, index)
			}
			if index == end || newer.Runs[index] != run {
				copyVersion(&older, olderIndex)
			}
		}
		for ; index < end; index++ {
			copyVersion(&newer, index)
		}
	}
	for ; olderIndex < len(older.Times); olderIndex++ {
		copyVersion(&older, olderIndex)
	}
	return merged.Slice(0, count)
}

// mergeOrdinary is the fast path of Merge. It returns the number of points that it has written to output.
func mergeOrdinary(output, older, newer Points) (count int) {
	olderIndex, newerIndex := 0, 0
	for ; olderIndex < len(older.Times) && newerIndex < len(newer.Times); count++ {
		olderTime, newerTime := older.Times[olderIndex], newer.Times[newerIndex]
		if olderTime <= newerTime {
			output.Times[count], output.Values[count] = olderTime, older.Values[olderIndex]
			olderIndex++
		}
		if newerTime <= olderTime {
			output.Times[count], output.Values[count] = newerTime, newer.Values[newerIndex]
			newerIndex++
		}
	}
	rest := older.Slice(olderIndex, len(older.Times))
	if len(rest.Times) == 0 {
		rest = newer.Slice(newerIndex, len(newer.Times))
	}
	copy(output.Times[count:], rest.Times)
	copy(output.Values[count:], rest.Values)
	return count + len(rest.Times)
}

// Merger merges any number of writes in O(n log n). It lowers Interval.End as far as needed
// for a result of at most MaxVersions, or of one time. It reuses its memory.
type Merger struct {
	Interval    series.Interval
	maxVersions int
	points      Points // Partial results, of which each is over twice as long as the next.
	starts      []int  // The index in points of each.
	spare       Points
}

// Reset discards all writes.
func (m *Merger) Reset(interval series.Interval, maxVersions int) {
	m.Interval, m.maxVersions, m.starts = interval, maxVersions, m.starts[:0]
	m.points.Reset()
}

// Add copies the part in m.Interval of a write that is newer than all before.
func (m *Merger) Add(points Points) {
	m.starts = append(m.starts, len(m.points.Times))
	m.points.Append(points.Clip(m.Interval))
	for top := len(m.starts) - 1; top > 0; top-- {
		if m.starts[top]-m.starts[top-1] > 2*(len(m.points.Times)-m.starts[top]) {
			return
		}
		m.mergeLastTwo()
	}
}

// Finish returns the result. It is valid until the next Reset.
func (m *Merger) Finish() Points {
	for len(m.starts) > 1 {
		m.mergeLastTwo()
	}
	return m.points
}

func (m *Merger) mergeLastTwo() {
	top := len(m.starts) - 1
	kept, rest := m.points.Split(m.starts[top-1])
	older, newer := rest.Split(m.starts[top] - m.starts[top-1])
	m.spare = Merge(m.spare, older.Clip(m.Interval), newer.Clip(m.Interval))
	if times := m.spare.Times; len(times) > m.maxVersions {
		m.Interval.End = max(times[m.maxVersions], times[0]+1)
	}
	m.points, m.starts = kept, m.starts[:top]
	m.points.Append(m.spare.Clip(m.Interval))
}
