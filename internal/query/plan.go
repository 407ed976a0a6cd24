package query

import (
	"time"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// Selection chooses stored streams: by a Filter, by Names and ByID, or as Resolved.
type Selection struct {
	Names []string
	// ByID has streams whose Name is the text of their ID.
	ByID   []series.Stream
	Filter *series.StreamFilter
	// Search has words that a match of Filter must contain in its name or its tag values.
	Search string
	// Resolved, if not nil, is the result. Its streams can repeat, and need only their IDs.
	Resolved []series.Stream
	// Ranges, if not nil, keeps only the streams of those ranges.
	Ranges *source.RangeSpan
	// MustExist fails for an unknown stream, and for a Filter that matches none.
	MustExist bool
	// page, if not nil, keeps only the first matches of Filter, and receives the last of them.
	page *namePage
}

// SelectIDs returns the selection of exactly ids.
func SelectIDs(ids []series.StreamID) Selection {
	streams := make([]series.Stream, len(ids))
	for index, id := range ids {
		streams[index].ID = id
	}
	return Selection{Resolved: streams}
}

// IsEmpty reports whether s has no condition.
func (s Selection) IsEmpty() bool {
	return s.Filter == nil && s.Resolved == nil && len(s.Names)+len(s.ByID) == 0
}

// HasMetadata reports whether the selected streams come with their stored names and tags.
func (s Selection) HasMetadata() bool { return s.Filter != nil || s.MustExist }

// Bounds is the time of a query.
type Bounds struct {
	series.Interval
	// An omitted bound is that of series.AllTime. Windows and completeness can replace it by that of the points.
	OmitsStart, OmitsEnd bool
	// UnitError, if not nil, says that a time is in 1970, perhaps by a mistake. It fails the query unless the streams have points that early.
	UnitError error
}

// StatusRule says what a query does with the samples that status words flag. By default, it uses series.BadStatusMask.
// An analysis and a statistic omit those samples, and a read of stored points includes them.
type StatusRule struct {
	// With IsExplicit, every query omits the samples that Mask flags. Points and windows then need a status stream, unless Mask is 0.
	Mask       uint32
	IsExplicit bool
	// CountsFlagged also counts the flagged samples that the result includes.
	CountsFlagged bool
	// IsStrict fails where the default has a warning, because it is uncertain which samples are flagged.
	IsStrict bool
	// OmitsPoints makes a read of stored points treat flagged samples as a statistic does.
	OmitsPoints bool
}

// WindowRule has exactly one of Width and MaxCount.
type WindowRule struct {
	Width time.Duration
	// MaxCount selects the narrowest aligned windows of which at most that many cover the interval.
	MaxCount int
	Mean     quantity.Mean
}

// Plan is a parsed query. The method of Executor that receives it chooses the kind of result, and ignores the parts for other kinds.
type Plan struct {
	Selection Selection
	// Quantities are expressions. Their results follow the selected streams.
	Quantities []string
	Bounds     Bounds
	Status     StatusRule
	// Tolerance pairs samples whose times differ.
	Tolerance time.Duration
	// KeepsStoredColumns limits Tolerance and Status to the inputs of each of Quantities.
	KeepsStoredColumns bool
	Resampling         *quantity.Resampling
	// Run, if not nil, is the only run whose points are read.
	Run     *series.RunID
	Windows *WindowRule
	Search  *series.EventSearch
	// AllowsAnyOrder lets a batch have its streams in the order of their storage, which is faster to read.
	AllowsAnyOrder bool
	// AllowsRepeatedTimes lets a batch have segments with RepeatsTimes.
	AllowsRepeatedTimes bool
	// calibrates is set by the executor for a result that compares the values of different streams.
	calibrates bool
}

// isAnalysis reports whether the query derives its result from the values, instead of reading or summarizing stored ones.
func (p *Plan) isAnalysis() bool {
	return p.Search != nil || len(p.Quantities) > 0 || p.Resampling != nil || p.calibrates
}

// SummarizesStoredPoints reports whether the owners' summaries can give the windows of the query.
func (p *Plan) SummarizesStoredPoints() bool {
	return !p.isAnalysis() && (p.Windows == nil || p.Windows.Mean != quantity.MeanCircular)
}

// getStatusMask returns the mask that the selection of a dataset applies. Statistics of stored streams apply their default later.
func (p *Plan) getStatusMask() uint32 {
	if !p.Status.IsExplicit && p.isAnalysis() {
		return series.BadStatusMask
	}
	if !p.Status.IsExplicit {
		return 0
	}
	return p.Status.Mask
}

// KeepsFlaggedSamples reports whether the plan turns the exclusion off, or reads a run, whose status words are its own.
func (p *Plan) KeepsFlaggedSamples() bool {
	return p.getStatusMask() == 0 && (p.Status.IsExplicit || p.Run != nil)
}

func invalidf(format string, arguments ...any) error {
	return series.Errorf(series.CodeInvalid, format, arguments...)
}
