package treeread

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// partBytes is the memory of a part of a frontier, with its entry.
const partBytes = 320

// frontier is a stored tree in which some nodes are replaced by their children, and some leaves are in memory.
//
// Invariant: parts has exactly the stored points of span.
type frontier struct {
	// interval is that of the query. The nearest part on each side of it is kept too.
	interval, span series.Interval
	parts          []Part
}

func newFrontier(tops []treeformat.Entry, interval series.Interval) frontier {
	f := frontier{interval: interval, span: series.AllTime, parts: make([]Part, len(tops))}
	for index := range tops {
		f.parts[index].Entry = &tops[index]
	}
	return f
}

// covers reports whether f has all stored points of interval.
func (f *frontier) covers(interval series.Interval) bool {
	return len(f.parts) > 0 && interval.Start >= f.span.Start && interval.End <= f.span.End
}

// selectParts returns a copy of the parts that overlap interval.
func (f *frontier) selectParts(interval series.Interval) []Part {
	return slices.DeleteFunc(slices.Clone(f.parts), func(part Part) bool { return !part.Overlaps(interval) })
}

// widenToNearest extends the interval, which ends at a time, to the stored points that are nearest to that.
func (f *frontier) widenToNearest(time int64, direction series.Direction) {
	after := slices.IndexFunc(f.parts, func(part Part) bool { return part.Last >= time })
	if after < 0 {
		after = len(f.parts)
	} else if f.parts[after].First < time {
		return
	}
	if direction != series.Forward && after > 0 {
		f.interval.Start = min(f.interval.Start, f.parts[after-1].Last)
	}
	if direction != series.Backward && after < len(f.parts) {
		f.interval.End = max(f.interval.End, f.parts[after].First+1)
	}
}

// applyLoads takes the loaded content of some parts, in their order. It reports whether all are intact.
func (f *frontier) applyLoads(loads []treeload.EntryLoad) (isIntact bool) {
	isIntact, childCount := true, 0
	for index := range loads {
		childCount += len(loads[index].Children)
		isIntact = isIntact && (loads[index].Block != nil || loads[index].Children != nil)
	}
	expanded := f.parts[:0]
	if childCount > 0 {
		expanded = make([]Part, 0, len(f.parts)+childCount)
	}
	for _, part := range f.parts {
		var content treeload.Content
		if len(loads) > 0 && loads[0].Entry == part.Entry {
			content, part.Block, loads = loads[0].Content, loads[0].Block, loads[1:]
		}
		if content.Children == nil {
			expanded = append(expanded, part)
		}
		for index := range content.Children {
			expanded = append(expanded, Part{Entry: &content.Children[index]})
		}
	}
	for len(expanded) > 1 && expanded[1].Last < f.interval.Start {
		expanded = expanded[1:]
	}
	for len(expanded) > 1 && expanded[len(expanded)-2].First >= f.interval.End {
		expanded = expanded[:len(expanded)-1]
	}
	if first := expanded[0]; first.Last < f.interval.Start {
		f.span.Start = first.First
	}
	if last := expanded[len(expanded)-1]; last.First >= f.interval.End {
		f.span.End = last.Last + 1
	}
	f.parts = expanded
	return isIntact
}
