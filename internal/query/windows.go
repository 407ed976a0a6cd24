package query

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

type windowPart = series.Part[[]quantity.FilteredWindow]

// WindowResult has the windows of the first stream or quantity, then those of the second, and so on.
type WindowResult struct {
	Result[windowPart]
	Width time.Duration
}

// ScanWindows returns the statistics of plan.Windows. The caller must cancel ctx.
func (e *Executor) ScanWindows(ctx context.Context, plan *Plan) (result WindowResult, _ error) {
	data, err := e.selectDataset(ctx, plan)
	if err != nil {
		return result, err
	}
	return e.scanDatasetWindows(ctx, data)
}

func (e *Executor) scanDatasetWindows(ctx context.Context, data dataset) (result WindowResult, _ error) {
	plan := data.plan
	scalesStoredPoints := plan.calibrates && plan.Resampling == nil && !slices.ContainsFunc(data.quantities, (*quantity.Quantity).IsComputed)
	if !plan.isAnalysis() || scalesStoredPoints {
		e.Reader.UsesStatistics = true
		data.reader.Source = e.newQuantityReader(data.reader.StatusMask).Source
	}
	grid, covered, err := e.chooseGrid(ctx, data)
	if err == nil {
		ctx, err = e.ReserveScan(ctx, data.streams)
	}
	if err != nil {
		return result, err
	}
	owners, isPushedDown := e.Reader, e.canPushDown(plan, data.streams)
	owners.UsesArithmeticMeans = plan.Windows.Mean == quantity.MeanArithmetic
	var summaries quantity.WindowScanner
	if plan.SummarizesStoredPoints() && !isPushedDown { // Only kept statistics can still change the grid, and then waste this scan.
		summaries = quantity.StartScan(ctx, owners.GetScheduler(), owners.ScanWindows, series.ListIDs(data.streams), grid)
	} else if scalesStoredPoints {
		summaries = owners.ScanWindows
	}
	if plan.Windows.MaxCount > 0 {
		if grid, err = e.alignToStatistics(ctx, data.listGridIDs(), covered, plan.Windows.MaxCount); err != nil {
			return result, err
		}
	}
	result = WindowResult{Result[windowPart]{Streams: data.streams, Context: ctx}, grid.Width}
	if isPushedDown {
		e.warnOfCoverage(data.interval)
		e.expectLateWarnings()
		result.Parts = e.reportOmittedMeans(data.streams, e.scanPushedWindows(ctx, owners, data, grid))
		return result, nil
	}
	if data, err = e.prepareWindows(ctx, data, grid.Interval); err == nil {
		data.windowCount = uint64(grid.Interval.End-grid.Interval.Start) / uint64(max(grid.Width, 1))
		err = e.checkScan(ctx, &data)
	}
	if err != nil {
		return result, err
	}
	if summaries == nil {
		result.Parts = e.computeWindows(ctx, data, grid)
		return result, nil
	}
	result.Parts = data.reader.ScanSummaries(ctx, summaries, data.quantities, data.excluded, grid, plan.Windows.Mean)
	if !owners.UsesArithmeticMeans && slices.ContainsFunc(data.quantities, (*quantity.Quantity).IsAngle) {
		e.expectLateWarnings()
		result.Parts = e.reportOmittedMeans(data.streams, result.Parts)
	}
	return result, nil
}

// listGridIDs returns the streams whose points and statistics determine the windows of WindowRule.MaxCount.
func (d *dataset) listGridIDs() []series.StreamID {
	if d.plan.isAnalysis() {
		return d.listInputIDs()
	}
	return series.ListIDs(d.streams)
}

// chooseGrid ignores kept statistics. With WindowRule.MaxCount, it also returns the interval that the windows must cover.
func (e *Executor) chooseGrid(ctx context.Context, data dataset) (grid quantity.WindowGrid, covered series.Interval, err error) {
	rule, bounds := data.plan.Windows, data.plan.Bounds
	if rule.Mean == quantity.MeanCircular {
		for _, selected := range data.quantities {
			if err := selected.CheckCircularMean(); err != nil {
				return grid, covered, series.AsError(err).WithPrefix("mean=circular")
			}
		}
	}
	if rule.MaxCount == 0 {
		if rule.Width <= 0 {
			return grid, covered, invalidf("width=%v, expected a positive duration", rule.Width)
		}
		if bounds.OmitsStart { // Anchor the windows at the Unix epoch.
			bounds.Start = min(series.MinTime/int64(rule.Width)*int64(rule.Width), bounds.End)
			if err := e.refuseEarlierPoints(ctx, data.listGridIDs(), bounds.Start); err != nil {
				return grid, covered, err
			}
		}
		return quantity.WindowGrid{Interval: bounds.Interval, Width: rule.Width}, covered, bounds.Validate()
	}
	if covered, err = e.limitToData(ctx, data.listGridIDs(), bounds); err == nil {
		grid.Interval, grid.Width = covered.AlignWindows(rule.MaxCount)
	}
	return grid, covered, err
}

// refuseEarlierPoints fails if one of ids has a point before firstStart, whose window would start before the earliest time.
func (e *Executor) refuseEarlierPoints(ctx context.Context, ids []series.StreamID, firstStart int64) error {
	points, err := e.Reader.FindNearestTimes(ctx, ids, series.MinTime, series.Forward)
	for index, point := range points {
		if point != nil && point.Time < firstStart {
			return invalidf("stream %s has a point at %d ns, whose window would start before the earliest time; pass start", ids[index], point.Time)
		}
	}
	return err
}

// prepareWindows completes data, whose windows cover interval. They exclude bad samples by default. The result has quantities.
func (e *Executor) prepareWindows(ctx context.Context, data dataset, interval series.Interval) (dataset, error) {
	data.widenedInterval = interval
	switch plan := data.plan; {
	case plan.isAnalysis() || data.reader.StatusMask != 0:
		return data, nil
	case !plan.Status.IsExplicit || plan.Status.CountsFlagged:
		found, err := e.findDefaultStatuses(ctx, plan, e.prefetchStatuses(ctx, plan, data.streams), data.streams, interval)
		data.quantities, data.reader = found.quantities, found.reader
		return data, err
	case data.quantities == nil:
		described, err := e.DescribeStreams(ctx, plan.Selection, data.streams)
		data.quantities = convertToQuantities(described)
		return data, IgnoreDamagedMetadata(err)
	default:
		return data, nil
	}
}

// computeWindows reads every point.
func (e *Executor) computeWindows(ctx context.Context, data dataset, grid quantity.WindowGrid) iter.Seq2[windowPart, error] {
	parts := data.reader.PrefetchWindows(ctx, data.quantities, grid, data.plan.Windows.Mean)
	return ConvertParts(Result[series.Part[[]series.Window]]{Parts: appendWarnings(e, data, parts)}, quantity.KeepWindows).Parts
}

// scanPushedWindows lets the owners omit the flagged samples.
func (e *Executor) scanPushedWindows(ctx context.Context, owners source.Reader, data dataset, grid quantity.WindowGrid) iter.Seq2[windowPart, error] {
	request := owners.NewWindowQuery(grid.Width)
	pushStatusRule(data.plan, request)
	return func(yield func(windowPart, error) bool) {
		var conflicting []series.StreamID
		for page, err := range owners.ScanPages(ctx, request, series.ListIDs(data.streams), grid.Interval) {
			var windows []series.Window
			if err == nil {
				e.addWarnings(pb.ToWarnings(page.Data.Warnings)...)
				windows, err = page.Data.Windows.ToSeries()
			}
			if !yield(windowPart{StreamIndex: page.StreamIndex, Data: quantity.KeepWindows(windows)}, err) || err != nil {
				return
			}
			if page.Data.HasConflicts {
				conflicting = append(conflicting, data.streams[page.StreamIndex].ID)
			}
		}
		if err := e.warnOfConflicts(ctx, slices.Compact(conflicting)); err != nil {
			yield(windowPart{}, err)
		}
	}
}

// reportOmittedMeans yields parts, and then adds a warning for each of streams that has windows with points but no mean.
func (e *Executor) reportOmittedMeans(streams []series.Stream, parts iter.Seq2[windowPart, error]) iter.Seq2[windowPart, error] {
	return func(yield func(windowPart, error) bool) {
		counts := make([]uint64, len(streams))
		for part, err := range parts {
			for _, window := range part.Data {
				if math.IsNaN(window.Mean) && window.Count > 0 {
					counts[part.StreamIndex]++
				}
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
		for index, count := range counts {
			if count > 0 {
				name := formatName(streams[index])
				message := fmt.Sprintf("%d windows of %s contain a wrap, and have a mean of NaN; mean=circular reads all their points", count, name)
				e.addWarnings(series.Warning{Code: series.WarningMeanOmitted, Name: name, Count: count, Message: message})
			}
		}
	}
}

func formatName(stream series.Stream) string {
	if stream.Name == "" {
		return stream.ID.String()
	}
	return stream.Name
}
