package treeread

import (
	"math/bits"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// AccessKind names a method of Reader.
type AccessKind int

// The kinds of access. The zero value reads only catalogs in advance.
const (
	AccessMetadata AccessKind = iota + 1
	AccessPoints
	AccessWindows
	AccessExcursions
	AccessCompleteness
	AccessNearest
	AccessConflicts
)

// Access predicts the query on each Target. A wrong prediction costs only time.
type Access struct {
	Kind AccessKind
	// MaxCount, unless 0, is the number of points or windows after which the query of a target stops.
	MaxCount int
	// These fields are the arguments of the method.
	Width     int64
	Threshold series.Threshold
	Rate      float64
	Time      int64
	Direction series.Direction
	// EstimatedBand is the argument of Reader.WithEstimatedBand.
	EstimatedBand *Band
	// IgnoresValue selects FindNearestTime for AccessNearest.
	IgnoresValue bool
	// NeedsMetadata reports that some queries of another kind than AccessMetadata call Reader.Stream.
	NeedsMetadata bool
	// IsOnlyQuery promises that the reader gets no other query of points. That is no prediction: it can then lack the points that this query ignores.
	IsOnlyQuery bool
}

// newOverlay is NewOverlay. But it does not index and decode all unflushed points of a live stream for its metadata, its latest point or a part of its time.
func (a *Access) newOverlay(deltas []memtable.Delta, interval series.Interval) *Overlay {
	// The circular means of windows, which need the metadata, can also need the extremes of all points.
	if a.IsOnlyQuery && (a.Kind == AccessPoints || a.Kind == AccessConflicts || a.Kind == AccessWindows && !a.NeedsMetadata) {
		return newClippedOverlay(deltas, interval)
	}
	isBackward := a.Kind == AccessNearest && a.Direction == series.Backward
	if !a.IsOnlyQuery || len(deltas) == 0 || !isBackward && a.Kind != AccessMetadata ||
		slices.ContainsFunc(deltas, func(delta memtable.Delta) bool { return delta.DeletesStream() || len(delta.Deletions()) > 0 }) {
		return NewOverlay(deltas)
	}
	overlay := new(Overlay)
	if overlay.identityChange, _ = ResolveIdentity(deltas); !isBackward {
		return overlay
	}
	newest := deltas[len(deltas)-1].DecodeTailEnd()
	if len(newest.Times) == 0 || newest.Times[0] >= a.Time || hasOtherWriteFrom(deltas, newest.Times[0]) {
		return NewOverlay(deltas)
	}
	overlay.Layers = []Layer{{priority: TreePriority + 1, Points: newest}}
	return overlay
}

// hasOtherWriteFrom reports whether deltas write a point at or after time, apart from the tail of the last one.
func hasOtherWriteFrom(deltas []memtable.Delta, time int64) bool {
	for index := range deltas {
		chunks := deltas[index].Chunks()
		for position := range chunks {
			if chunks[position].Last >= time {
				return true
			}
		}
		if index < len(deltas)-1 {
			if end := deltas[index].DecodeTailEnd(); len(end.Times) > 0 && end.Times[0] >= time {
				return true
			}
		}
	}
	return false
}

// readsTrees is false for the arguments that a method refuses too.
func (a *Access) readsTrees() bool {
	return a.Kind > AccessMetadata && (a.Kind != AccessWindows || a.Width > 0)
}

// getInterval returns the times around which the query reads a tree.
func (a *Access) getInterval(target *Target) series.Interval {
	if a.Kind != AccessNearest {
		return target.Interval
	}
	if a.Direction == series.Forward {
		return series.Interval{Start: a.Time, End: a.Time + 1}
	}
	return series.Interval{Start: max(a.Time, series.MinTime+1) - 1, End: a.Time}
}

// getDescent returns the rule by which the cursor of the query descends.
func (a *Access) getDescent(interval series.Interval, thresholdValue *float64) descent {
	rule := descent{interval: interval, acceptsIntact: acceptNone}
	switch a.Kind {
	case AccessPoints:
		rule.readAhead.pointCount = uint64(a.MaxCount)
	case AccessWindows:
		grid := windowGrid{interval.Start, uint64(a.Width)}
		rule.acceptsIntact, rule.acceptsPartial, rule.usesSections = grid.fitsInWindow, a.EstimatedBand.newEstimateTest(interval, grid), true
		if overflow, span := bits.Mul64(uint64(a.Width), uint64(a.MaxCount)+1); overflow == 0 && a.MaxCount > 0 {
			rule.readAhead.span = span
		}
	case AccessExcursions:
		threshold := a.Threshold
		if thresholdValue != nil {
			threshold.Value = *thresholdValue
		}
		rule = newExcursionSearch(nil, threshold, nil).getDescent(interval, maxCount)
	case AccessCompleteness:
		rule.acceptsIntact, rule.usesSections = newGapTest(a.Rate), true
	case AccessConflicts:
		rule.skipsAgreement, rule.acceptsIntact = true, acceptAll
	case AccessNearest:
		if a.IgnoresValue {
			rule.interval = series.AllTime
			rule.acceptsIntact = func(entry *treeformat.Entry) bool { return entry.First >= a.Time || entry.Last < a.Time }
		}
	}
	return rule
}
