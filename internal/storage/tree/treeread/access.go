package treeread

import (
	"math/bits"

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
func (a *Access) getDescent(interval series.Interval) descent {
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
		rule = newExcursionSearch(nil, a.Threshold, nil).getDescent(interval, maxCount)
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
