package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

const (
	// An omitted or future end is qualityDelay ago, because the newest frames may be on their way. An omitted start is qualityDuration before the end.
	qualityDelay    = 5 * time.Second
	qualityDuration = 10 * time.Minute
	// By default, a stream has stopped after stoppedPeriodCount periods, and at least minStoppedAfter.
	stoppedPeriodCount = 10
	minStoppedAfter    = 5 * time.Second
	// A stream without gaps can lack one in maxDriftDivisor of its expected points.
	maxDriftDivisor = 100
)

// CheckQuality returns the selected streams that have a problem: first those that have stopped, from
// the longest silence, and then the others from the largest LostFraction.
func (e *Executor) CheckQuality(ctx context.Context, plan *Plan, check series.QualityCheck) ([]series.QualityReport, error) {
	if !(check.Rate >= 0) || check.StoppedAfter < 0 {
		return nil, invalidf("rate=%v stopped_after=%v, expected positive values", check.Rate, check.StoppedAfter)
	}
	described := *plan
	described.Selection.MustExist = true
	streams, err := e.SelectData(ctx, &described)
	if err != nil {
		return nil, err
	}
	interval := plan.Bounds.Interval
	if now := e.Reader.GetScheduler().Now(); plan.Bounds.OmitsEnd || interval.End > now.UnixNano() {
		if interval.End = now.Add(-qualityDelay).UnixNano(); interval.Start >= interval.End {
			return nil, invalidf("start=%d is in the future or in the last %v, where no point is due yet", interval.Start, qualityDelay)
		}
	}
	if plan.Bounds.OmitsStart {
		interval.Start = max(interval.End, series.MinTime+int64(qualityDuration)) - int64(qualityDuration)
	}
	if err := cmp.Or(interval.Validate(), e.Reader.CheckCoverage(interval)); err != nil {
		return nil, err
	}
	streamsByRate := map[float64][]series.Stream{}
	for _, stream := range streams {
		rate := cmp.Or(check.Rate, parseRateTag(stream))
		streamsByRate[rate] = append(streamsByRate[rate], stream)
	}
	if unrated := streamsByRate[0]; len(unrated) > 0 {
		message := fmt.Sprintf("%d streams, such as %s, lack the tag rate, so it was only checked whether they have stopped; pass rate", len(unrated), unrated[0].Name)
		e.addWarnings(series.Warning{Code: series.WarningNotEvaluated, Name: unrated[0].Name, Count: uint64(len(unrated)), Message: message})
	}
	var reports []series.QualityReport
	for _, rate := range slices.Sorted(maps.Keys(streamsByRate)) {
		check.Rate = rate
		if reports, err = e.appendQualityReports(ctx, reports, &described, streamsByRate[rate], interval, check); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(reports, compareQuality)
	return reports, nil
}

// parseRateTag returns 0 if the rate of stream is unknown.
func parseRateTag(stream series.Stream) float64 {
	if rate, ok := textformat.ParseFloat(stream.Tags["rate"]); ok && rate > 0 && !math.IsInf(rate, 0) {
		return rate
	}
	return 0
}

// appendQualityReports takes streams with check.Rate, which is 0 if it is unknown.
func (e *Executor) appendQualityReports(ctx context.Context, reports []series.QualityReport, plan *Plan, streams []series.Stream,
	interval series.Interval, check series.QualityCheck,
) ([]series.QualityReport, error) {
	lastPoints, err := e.Reader.FindNearestTimes(ctx, series.ListIDs(streams), interval.End, series.Backward)
	if err != nil {
		return nil, err
	}
	var emptyIDs []series.StreamID
	for index, last := range lastPoints {
		if last == nil {
			emptyIDs = append(emptyIDs, streams[index].ID)
		}
	}
	// Unlike FindNearestTimes, this warns if the last point has expired.
	if _, err := e.Reader.Nearest(ctx, emptyIDs, interval.End, series.Backward); err != nil {
		return nil, err
	}
	measured, stoppedAfter := Completeness{Reports: make([]series.CompletenessReport, len(streams))}, float64(minStoppedAfter)
	if check.Rate > 0 {
		stoppedAfter = max(stoppedAfter, stoppedPeriodCount*float64(time.Second)/check.Rate)
		report := e.ReportWarning
		e.ReportWarning = func(warning series.Warning) {
			if warning.Code != series.WarningBadStatus && report != nil { // The reports have those counts.
				report(warning)
			}
		}
		measured, _, err = e.measureStreams(ctx, plan, streams, interval, check.Rate, 0)
		if e.ReportWarning = report; err != nil {
			return nil, err
		}
	}
	stoppedAfter = cmp.Or(float64(check.StoppedAfter), stoppedAfter)
	for index, stream := range streams {
		report := series.QualityReport{Stream: stream, CompletenessReport: measured.Reports[index]}
		if last := lastPoints[index]; last != nil {
			report.LastTime = &last.Time
		}
		isStopped := report.LastTime == nil || float64(uint64(interval.End-*report.LastTime)) > stoppedAfter
		if classifyQuality(&report, isStopped); report.State != "" {
			reports = append(reports, report)
		}
	}
	return reports, nil
}

// classifyQuality sets LostFraction, and State to the largest cause of it, or to "".
func classifyQuality(report *series.QualityReport, isStopped bool) {
	missingCount := report.Expected - min(report.Received+report.Flagged, report.Expected)
	if report.GapCount > 0 {
		missingCount = max(missingCount, 1)
	} else if missingCount <= 2+report.Expected/maxDriftDivisor { // The bounds and a drifting clock explain that, and a lower rate any more.
		missingCount = 0
	}
	if lostCount := missingCount + report.Flagged + report.NonFinite; lostCount > 0 {
		report.LostFraction = float64(lostCount) / float64(max(report.Expected, lostCount))
	}
	switch largestCount := max(missingCount, report.Flagged, report.NonFinite); {
	case isStopped:
		report.State = series.QualityStopped
	case largestCount == 0:
	case largestCount == missingCount:
		report.State = series.QualityGaps
	case largestCount == report.Flagged:
		report.State = series.QualityFlagged
	default:
		report.State = series.QualityNonFinite
	}
}

func compareQuality(left, right series.QualityReport) int {
	getSilenceStart := func(report *series.QualityReport) int64 {
		switch {
		case report.State != series.QualityStopped:
			return series.EndOfTime
		case report.LastTime == nil:
			return series.MinTime
		default:
			return *report.LastTime
		}
	}
	if order := cmp.Or(cmp.Compare(getSilenceStart(&left), getSilenceStart(&right)), cmp.Compare(right.LostFraction, left.LostFraction)); order != 0 {
		return order
	}
	return series.CompareStreams(left.Stream, right.Stream)
}
