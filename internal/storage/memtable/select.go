package memtable

import "github.com/phasordb/phasordb/series"

// SelectInterval returns a delta without metadata that has the same effect as d on the points in interval.
// Its effect on other points is unspecified. It shares the blocks of d, which must have no tail.
func (d Delta) SelectInterval(interval series.Interval) Delta {
	var selected Delta
	selected.deletesStream = d.deletesStream
	// selectedCounts[i] is the number of selected chunks among the first i.
	selectedCounts := make([]int, len(d.chunks)+1)
	for index, chunk := range d.chunks {
		if chunk.Last >= interval.Start && chunk.First < interval.End {
			selected.chunks = append(selected.chunks, chunk)
		}
		selectedCounts[index+1] = len(selected.chunks)
	}
	for _, deletion := range d.deletions {
		if deletion.End > interval.Start && deletion.Start < interval.End {
			deletion.ChunkCount = selectedCounts[deletion.ChunkCount]
			selected.deletions = append(selected.deletions, deletion)
		}
	}
	return selected
}

// SelectDeltas returns the non-empty results of SelectInterval for deltas.
func SelectDeltas(deltas []Delta, interval series.Interval) (selected []Delta) {
	for _, delta := range deltas {
		if part := delta.SelectInterval(interval); !part.IsEmpty() {
			selected = append(selected, part)
		}
	}
	return selected
}

// SelectIdentity returns a small delta, of which only DeletesStream, Stream, KnownName, TagChanges, ReplacedTags and HasPoints
// are valid. Unlike that of Buffer.SnapshotIdentity, it can be stored. d must have no tail.
func (d Delta) SelectIdentity() Delta {
	var selected Delta
	selected.deletesStream, selected.stream, selected.tagChanges = d.deletesStream, d.stream, d.tagChanges
	selected.replacedTags, selected.streamMark = d.replacedTags, d.streamMark
	for _, superseded := range d.superseded {
		selected.superseded = append(selected.superseded, superseded.SelectIdentity())
	}
	if len(d.chunks) > 0 {
		selected.chunks = []Chunk{{Summary: d.chunks[0].Summary}}
	}
	return selected
}

// OmitPoints is SelectIdentity, but its result is also valid for ListMarked. It retains no block of d.
func (d Delta) OmitPoints() Delta {
	selected := d.SelectIdentity()
	for _, deletion := range d.deletions {
		selected.deletions = append(selected.deletions, Deletion{Interval: deletion.Interval, Mark: deletion.Mark})
	}
	for index, superseded := range d.superseded {
		selected.superseded[index] = superseded.OmitPoints()
	}
	return selected
}

// IsEmpty reports whether the delta changes nothing.
func (d Delta) IsEmpty() bool {
	return !d.deletesStream && d.stream == nil && len(d.deletions) == 0 && !d.HasPoints()
}

// ComputePointSpan returns the shortest interval that covers all points of deltas, including deleted and superseded ones.
// It returns the zero value if there is no point.
func ComputePointSpan(deltas []Delta) (span series.Interval) {
	extendSpan := func(interval series.Interval) {
		if span == (series.Interval{}) {
			span = interval
		} else if interval != (series.Interval{}) {
			span = series.Interval{Start: min(span.Start, interval.Start), End: max(span.End, interval.End)}
		}
	}
	for _, delta := range deltas {
		for _, chunk := range delta.chunks {
			extendSpan(series.Interval{Start: chunk.First, End: chunk.Last + 1})
		}
		if times := delta.DecodeTail().Times; len(times) > 0 {
			extendSpan(series.Interval{Start: times[0], End: times[len(times)-1] + 1})
		}
		extendSpan(ComputePointSpan(delta.superseded))
	}
	return span
}
