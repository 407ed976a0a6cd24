package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

const (
	// MaxSelectedStreams is the largest number of streams whose metadata a query holds.
	MaxSelectedStreams = 100_000
	// EndOf1970 ends the times that can be Unix times in another unit than nanoseconds.
	EndOf1970 = int64(365 * 24 * time.Hour)
)

// selectionSizeError is the number of streams that a filter matches, if that exceeds MaxSelectedStreams.
type selectionSizeError int

func (selectionSizeError) Error() string {
	return "select fewer, or use a batch query as Arrow or Parquet"
}

// namePage is the first MaxSelectedStreams matches of a filter.
type namePage struct {
	last    series.Stream
	hasMore bool
}

// ResolveStreams returns the distinct streams of selection.Names and selection.ByID, which need not exist.
func (e *Executor) ResolveStreams(ctx context.Context, selection Selection) ([]series.Stream, error) {
	prefixes := security.GetCaller(ctx).Prefixes
	for _, name := range selection.Names {
		if err := prefixes.CheckName(name); err != nil { // Its owner would treat the stream as absent, and so as empty.
			return nil, security.RecordRefusal(ctx, err)
		}
	}
	streams, err := e.Reader.ResolveNames(ctx, selection.Names)
	if err != nil {
		return nil, err
	}
	if err := e.Reader.CheckLiteralIDs(ctx, series.ListIDs(selection.ByID)); err != nil && !series.HasCode(err, series.CodeForbidden) {
		return nil, err
	}
	streams = append(streams, selection.ByID...)
	distinct, isListed := streams[:0], map[series.StreamID]bool{}
	for _, stream := range streams {
		if err := stream.Validate(); err != nil {
			return nil, err
		}
		if !isListed[stream.ID] {
			distinct, isListed[stream.ID] = append(distinct, stream), true
		}
	}
	return distinct, nil
}

// ResolveCheckedStreams is ResolveStreams, but refuses a name by which release 0.4.0 may have
// found a stream with an ID of its own, which would otherwise seem empty.
func (e *Executor) ResolveCheckedStreams(ctx context.Context, selection Selection) ([]series.Stream, error) {
	streams, err := e.ResolveStreams(ctx, selection)
	if err != nil || !e.Reader.MayHaveFormerOwnIDs() {
		return streams, err
	}
	named := slices.DeleteFunc(slices.Clone(streams), func(stream series.Stream) bool {
		var id series.StreamID
		return id.UnmarshalText([]byte(stream.Name)) == nil && id == stream.ID || stream.Name != stream.BaseName()
	})
	if err := quantity.CheckMissingNames(ctx, e.Reader, named); err != nil && !series.HasCode(err, series.CodeForbidden) {
		return nil, err
	}
	return streams, nil
}

// SelectStreams returns the listed streams in their order, or the matches of the filter in the order of their names.
func (e *Executor) SelectStreams(ctx context.Context, selection Selection) ([]series.Stream, error) {
	if selection.Filter != nil {
		return e.findStreams(ctx, selection, *selection.Filter)
	}
	streams, err := e.selectListedStreams(ctx, selection)
	if err != nil || !selection.MustExist {
		return streams, err
	}
	return streams, loadMetadata(ctx, e.Reader, streams, true)
}

// selectListedStreams returns a slice that the caller may modify.
func (e *Executor) selectListedStreams(ctx context.Context, selection Selection) ([]series.Stream, error) {
	if selection.Resolved != nil {
		return slices.Clone(selection.Resolved), nil
	}
	if selection.IsEmpty() {
		return nil, ErrNoSelection
	}
	streams, err := e.ResolveCheckedStreams(ctx, selection)
	if span, rangeCount := selection.Ranges, e.Reader.RangeCount(); span != nil {
		streams = slices.DeleteFunc(streams, func(stream series.Stream) bool {
			index := int(series.RangeOf(stream.ID, rangeCount))
			return index < span.Start || index >= span.End
		})
	}
	return streams, err
}

// ErrNoSelection refuses a query whose Selection is empty.
var ErrNoSelection = invalidf("no stream is selected: the parameter stream is missing")

// loadMetadata replaces each of streams that exists by its stored name and tags. Another one without a name gets the text of its ID.
func loadMetadata(ctx context.Context, reader quantity.Source, streams []series.Stream, mustExist bool) error {
	stored, err := reader.Describe(ctx, series.ListIDs(streams))
	for index := range streams {
		if err == nil && stored[index] != nil && stored[index].Name != "" {
			streams[index] = *stored[index]
		} else if streams[index].Name == "" {
			streams[index].Name = streams[index].ID.String()
		}
		if err == nil && stored[index] == nil && mustExist {
			return series.Errorf(series.CodeNotFound, "stream %q does not exist", streams[index].Name)
		}
	}
	return err
}

// DescribeStreams returns a copy of the result of selection with its stored names and tags, also after an error.
func (e *Executor) DescribeStreams(ctx context.Context, selection Selection, streams []series.Stream) ([]series.Stream, error) {
	return describeStreams(ctx, e.Reader, selection, streams)
}

func describeStreams(ctx context.Context, reader quantity.Source, selection Selection, streams []series.Stream) ([]series.Stream, error) {
	if selection.HasMetadata() || !slices.ContainsFunc(streams, func(stream series.Stream) bool { return len(stream.Tags) == 0 }) {
		return streams, nil
	}
	streams = slices.Clone(streams)
	return streams, loadMetadata(ctx, reader, streams, false)
}

// IgnoreDamagedMetadata keeps the points of a stream readable without its tags.
func IgnoreDamagedMetadata(err error) error {
	if series.HasCode(err, series.CodeDataLoss) {
		return nil
	}
	return err
}

// findStreams returns the streams that match one of filters, which are disjoint, in the order of their names.
func (e *Executor) findStreams(ctx context.Context, selection Selection, filters ...series.StreamFilter) (streams []series.Stream, _ error) {
	for _, filter := range filters {
		selection.Filter = &filter
		matches, matchCount, err := e.FindMatches(ctx, selection, MaxSelectedStreams)
		if err != nil {
			return nil, err
		}
		if selection.page != nil && matchCount > len(matches) {
			*selection.page, matchCount = namePage{matches[len(matches)-1], true}, len(matches)
		}
		if totalCount := len(streams) + matchCount; totalCount > MaxSelectedStreams {
			return nil, series.Errorf(series.CodeTooLarge, "%d streams match, limit is %d; %w", totalCount, MaxSelectedStreams, selectionSizeError(totalCount))
		}
		if streams == nil {
			streams = matches
		} else {
			streams = series.SortStreams(append(streams, matches...), 0)
		}
	}
	if first := filters[0]; len(streams) == 0 && selection.MustExist && selection.Ranges == nil {
		return nil, series.Errorf(series.CodeNotFound, "no stream matches prefix=%q contains=%q tags=%q", first.Prefix, first.Contains, listTagConditions(first))
	}
	return streams, nil
}

func listTagConditions(filter series.StreamFilter) (conditions []string) {
	for key, value := range filter.Tags {
		conditions = append(conditions, key+"="+value)
	}
	slices.Sort(conditions)
	for _, comparison := range filter.Comparisons {
		conditions = append(conditions, comparison.String())
	}
	return conditions
}

// VisitSelection calls visit with selection. If that fails because too many streams match, it divides
// the ranges, and then their names, among several calls instead. Each call releases its memory, so the number of streams has no limit.
func (e *Executor) VisitSelection(selection Selection, visit func(Selection) error) error {
	err := e.visitPart(selection, visit)
	span := *cmp.Or(selection.Ranges, &source.RangeSpan{End: e.Reader.RangeCount()})
	matchCount, isTooLarge := errors.AsType[selectionSizeError](err)
	if !isTooLarge {
		return err
	}
	e.expectLateWarnings()
	partCount := min(2*int(matchCount)/MaxSelectedStreams+1, span.End-span.Start)
	for index := range partCount {
		length := span.End - span.Start
		selection.Ranges = &source.RangeSpan{Start: span.Start + length*index/partCount, End: span.Start + length*(index+1)/partCount}
		if err := e.visitPages(selection, visit); err != nil {
			return err
		}
	}
	return nil
}

func (e *Executor) visitPart(selection Selection, visit func(Selection) error) error {
	defer e.markMemory()()
	return visit(selection)
}

// visitPages visits a span of ranges. It usually has one page, but a placement key can fill a range with any number of streams.
func (e *Executor) visitPages(selection Selection, visit func(Selection) error) error {
	for filter := *selection.Filter; ; filter.After = selection.page.last {
		selection.Filter, selection.page = new(filter), new(namePage)
		if err := e.visitPart(selection, visit); err != nil || !selection.page.hasMore {
			return err
		}
	}
}

// sortByRange returns the indexes of streams in the order in which they are stored.
func (e *Executor) sortByRange(streams []series.Stream) []int {
	rangeCount := e.Reader.RangeCount()
	ranges, starts := make([]uint32, len(streams)), make([]int, rangeCount+1)
	for index, stream := range streams {
		ranges[index] = series.RangeOf(stream.ID, rangeCount)
		starts[ranges[index]+1]++
	}
	for index := range rangeCount {
		starts[index+1] += starts[index]
	}
	order := make([]int, len(streams))
	for index, rangeIndex := range ranges {
		order[starts[rangeIndex]] = index
		starts[rangeIndex]++
	}
	return order
}

func reorder[T any](elements []T, order []int) []T {
	if elements == nil {
		return nil
	}
	reordered := make([]T, len(order))
	for position, index := range order {
		reordered[position] = elements[index]
	}
	return reordered
}

// CheckTimeUnit returns bounds.UnitError, unless streams have no points, or some in 1970 or earlier, to which the time can refer.
func (e *Executor) CheckTimeUnit(ctx context.Context, bounds Bounds, streams []series.Stream) error {
	if bounds.UnitError == nil {
		return nil
	}
	extent, hasPoints, err := e.Reader.Extent(ctx, series.ListIDs(streams))
	if !hasPoints || extent.Start < EndOf1970 {
		return err
	}
	return bounds.UnitError
}

// SelectData is SelectStreams and CheckTimeUnit.
func (e *Executor) SelectData(ctx context.Context, plan *Plan) ([]series.Stream, error) {
	streams, err := e.SelectStreams(ctx, plan.Selection)
	if err != nil {
		return nil, err
	}
	return streams, e.CheckTimeUnit(ctx, plan.Bounds, streams)
}

// limitToData replaces each omitted bound by that of the points of ids.
func (e *Executor) limitToData(ctx context.Context, ids []series.StreamID, bounds Bounds) (series.Interval, error) {
	interval := bounds.Interval
	if !bounds.OmitsStart && !bounds.OmitsEnd {
		return interval, nil
	}
	if e.expiry != nil && interval.Start < interval.End { // The result can exclude the expired times, so that no later read would report them.
		if err := e.Reader.ProbeExpiry(ctx, ids, interval.Start); err != nil {
			return interval, err
		}
	}
	extent, hasPoints, err := e.Reader.Extent(ctx, ids)
	if !hasPoints {
		return series.Interval{Start: interval.Start, End: interval.Start}, err
	}
	if bounds.OmitsStart {
		interval.Start = min(extent.Start, interval.End)
	}
	if bounds.OmitsEnd {
		interval.End = max(extent.End, interval.Start)
	}
	return interval, nil
}
