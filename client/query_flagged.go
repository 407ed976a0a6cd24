package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// WithFlaggedSamples returns a Client whose windows and completeness reports use every stored point, whatever its status word is.
// They then need only the ranges of their own streams. The result shares the connections of c, and is closed with c.
func (c *Client) WithFlaggedSamples() *Client {
	view := *c
	view.keepsFlaggedSamples, view.omitsFlaggedPoints = true, false
	return &view
}

// WithoutFlaggedSamples returns a Client whose raw queries and joins also omit the samples with a bad status word.
// The result shares the connections of c, and is closed with c.
func (c *Client) WithoutFlaggedSamples() *Client {
	view := *c
	view.keepsFlaggedSamples, view.omitsFlaggedPoints = false, true
	return &view
}

// FindStatusStreams returns the status stream of each of ids, or nil if it has none. A subscriber
// that adds those to its selection can apply series.IsFlagged to the word at the time of each point.
func (c *Client) FindStatusStreams(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	filter, err := c.findStatusFilter(ctx, ids)
	if err != nil {
		return nil, err
	}
	statuses := make([]*series.Stream, len(ids))
	for index, stored := range filter.stored {
		statuses[index] = stored.GetStatusStream()
	}
	return statuses, nil
}

// FindFlaggedPoints reports whether each of points has a bad status word. They are a result of Latest, Earliest or Nearest for ids.
func (c *Client) FindFlaggedPoints(ctx context.Context, ids []series.StreamID, points []*series.Point) ([]bool, error) {
	if len(points) != len(ids) {
		return nil, series.Errorf(series.CodeInvalid, "points has %d elements, expected one for each of the %d ids", len(points), len(ids))
	}
	filter, err := c.newStatusFilter(ctx, ids, series.CoverPoints(points))
	if err != nil {
		return nil, err
	}
	isExcluded, err := filter.reader.FindExcludedPoints(ctx, filter.stored, points)
	if err != nil {
		return nil, err
	}
	results := make([]bool, len(ids))
	for index := range results {
		results[index] = isExcluded[index]
	}
	return results, nil
}

func (c *Client) scanFilteredPoints(ctx context.Context, ids []series.StreamID, interval series.Interval) iter.Seq2[Part[series.Points], error] {
	return func(yield func(Part[series.Points], error) bool) {
		filter, err := c.newStatusFilter(ctx, ids, interval)
		if err != nil {
			yield(Part[series.Points]{}, err)
			return
		}
		for part, err := range quantity.ConcatenateScans(len(ids), func(index int) iter.Seq2[series.Points, error] {
			return filter.reader.ScanPoints(ctx, filter.stored[index], interval)
		}) {
			if part.Warnings, filter.warnings = filter.warnings, nil; !yield(part, err) {
				return
			}
		}
	}
}

func (c *Client) collectFilteredPoints(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]series.Points, error) {
	results := make([]series.Points, len(ids))
	for part, err := range c.scanFilteredPoints(ctx, ids, interval) {
		if err != nil {
			return nil, err
		}
		points := &results[part.StreamIndex]
		points.Times, points.Values = append(points.Times, part.Data.Times...), append(points.Values, part.Data.Values...)
	}
	return results, nil
}

func (c *Client) joinFilteredPoints(ctx context.Context, ids []series.StreamID, interval series.Interval, tolerance time.Duration) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		filter, err := c.newStatusFilter(ctx, ids, interval)
		if err != nil {
			yield(series.Rows{}, err)
		} else if filter.reader.Tolerance = tolerance; len(ids) > 0 {
			filter.reader.ScanRows(ctx, filter.stored, interval)(yield)
		}
	}
}

// statusFilter has the arguments with which a query omits the flagged samples of stored streams.
type statusFilter struct {
	reader   quantity.Reader
	stored   []*quantity.Quantity
	excluded quantity.ExcludedCounts
	warnings []series.Warning
}

// findStatusFilter sets only the reader and the streams. It fails if a status stream is missing.
func (c *Client) findStatusFilter(ctx context.Context, ids []series.StreamID) (filter statusFilter, _ error) {
	if c.run != nil {
		return filter, series.Errorf(series.CodeInvalid, "only raw queries with the flagged samples can select a run (run=%s)", c.run)
	}
	source := c.WithFlaggedSamples().WithArithmeticMeans()
	filter.reader = quantity.Reader{Source: source, StatusMask: series.BadStatusMask}
	described, err := c.Describe(ctx, ids)
	if err != nil {
		return filter, err
	}
	streams := make([]series.Stream, len(ids))
	for index, stream := range described {
		if streams[index] = (series.Stream{ID: ids[index], Name: ids[index].String()}); stream != nil && stream.Name != "" {
			streams[index] = *stream
		}
		filter.stored = append(filter.stored, quantity.FromStream(streams[index]))
	}
	uncertainties, err := quantity.FindOptionalStatusStreams(ctx, quantity.PrefetchStatusStreams(ctx, source, streams), filter.stored)
	if err == nil && len(uncertainties) > 0 {
		err = series.Errorf(series.CodeNotFound, "%s", uncertainties[0].Message)
	}
	return filter, err
}

// newStatusFilter fails if it is uncertain which samples are flagged, because most methods cannot return a warning.
func (c *Client) newStatusFilter(ctx context.Context, ids []series.StreamID, interval series.Interval) (statusFilter, error) {
	filter, err := c.findStatusFilter(ctx, ids)
	if err == nil {
		filter.warnings, err = filter.reader.WaitForStatusWords(ctx, filter.stored, interval)
	}
	if err == nil {
		filter.excluded, err = filter.reader.CountExcluded(ctx, filter.stored, interval)
	}
	if err == nil {
		filter.warnings, err = c.appendSnapshotWarnings(ctx, append(filter.warnings, filter.excluded.ListWarnings(filter.stored...)...), filter.stored)
	}
	if err != nil {
		return filter, series.AsError(err).WithPrefix("find the flagged samples, which WithFlaggedSamples keeps")
	}
	return filter, nil
}

// appendSnapshotWarnings adds a warning for each status stream of quantities that the snapshot of c lacks.
func (c *Client) appendSnapshotWarnings(ctx context.Context, warnings []series.Warning, quantities []*quantity.Quantity) ([]series.Warning, error) {
	if !c.ReadsPartialSnapshot() {
		return warnings, nil
	}
	missing, err := quantity.ListMissingStatusWarnings(ctx, c.WithSnapshot(series.Snapshot{}), quantities)
	return slices.Concat(missing, warnings), err
}

func (c *Client) scanFilteredWindows(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) iter.Seq2[Part[[]series.Window], error] {
	return func(yield func(Part[[]series.Window], error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		grid, mean := quantity.WindowGrid{Interval: interval, Width: width}, quantity.MeanAuto
		if c.usesArithmeticMeans {
			mean = quantity.MeanArithmetic
		}
		scan := quantity.StartScan(ctx, c.WithFlaggedSamples().ScanWindows, ids, grid)
		var filter statusFilter
		err := interval.Validate()
		if err == nil {
			filter, err = c.newStatusFilter(ctx, ids, interval)
		}
		if err != nil {
			yield(Part[[]series.Window]{}, err)
			return
		}
		for filtered, err := range filter.reader.ScanSummaries(ctx, scan, filter.stored, filter.excluded, grid, mean) {
			part := Part[[]series.Window]{StreamIndex: filtered.StreamIndex, Data: slices.Grow([]series.Window(nil), len(filtered.Data))}
			part.Warnings, filter.warnings = filter.warnings, nil
			for _, window := range filtered.Data {
				if window.Count+window.NonFinite > 0 {
					part.Data = append(part.Data, window.Window)
				}
			}
			if !yield(part, err) {
				return
			}
		}
	}
}

func (c *Client) subtractFlagged(ctx context.Context, ids []series.StreamID, interval series.Interval, reports []series.CompletenessReport) error {
	if c.keepsFlaggedSamples {
		return nil
	}
	filter, err := c.newStatusFilter(ctx, ids, interval)
	if err != nil {
		return err
	}
	return filter.reader.SubtractFlagged(ctx, c.WithFlaggedSamples().WithArithmeticMeans().ScanWindows, filter.stored, filter.excluded, interval, reports)
}
