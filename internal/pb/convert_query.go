package pb

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/phasordb/phasordb/series"
)

// Limits of QueryService.
const (
	// MaxQueryTargets is the largest number of streams or ranges in a call.
	MaxQueryTargets = 128
	// MaxBatchTargets replaces MaxQueryTargets in Query and ListStreams, on nodes after release 0.4.0.
	MaxBatchTargets = 2048
	// MaxResponseBytes bounds the product of page_bytes and the number of targets.
	MaxResponseBytes = 8 << 20
	// MaxReportedGaps bounds the product of max_gaps and the number of streams.
	MaxReportedGaps = 1_000_000
)

// NewColumnChunk returns an uncompressed copy of points.
func NewColumnChunk(points series.Points) *Chunk {
	sizeBytes := 8 * len(points.Times)
	columns := make([]byte, 2*sizeBytes)
	for index, time := range points.Times {
		binary.LittleEndian.PutUint64(columns[8*index:], uint64(time))
		binary.LittleEndian.PutUint64(columns[sizeBytes+8*index:], math.Float64bits(points.Values[index]))
	}
	return &Chunk{Count: uint32(len(points.Times)), Times: columns[:sizeBytes:sizeBytes], Values: columns[sizeBytes:]}
}

// CopyColumns fills points, which has Count elements. It reports false if the
// columns have another length.
func (x *Chunk) CopyColumns(points series.Points) bool {
	if len(x.Times) != 8*len(points.Times) || len(x.Values) != len(x.Times) {
		return false
	}
	for index := range points.Times {
		points.Times[index] = int64(binary.LittleEndian.Uint64(x.Times[8*index:]))
		points.Values[index] = math.Float64frombits(binary.LittleEndian.Uint64(x.Values[8*index:]))
	}
	return true
}

// Append adds a window to the columns.
func (x *WindowColumns) Append(window series.Window) {
	x.Start, x.Count, x.NonFinite = append(x.Start, window.Start), append(x.Count, window.Count), append(x.NonFinite, window.NonFinite)
	x.Min, x.Mean = append(x.Min, window.Min), append(x.Mean, window.Mean)
	x.Max, x.Stddev = append(x.Max, window.Max), append(x.Stddev, window.StdDev)
}

// ToSeries converts the message. It fails if the columns differ in length.
func (x *WindowColumns) ToSeries() ([]series.Window, error) {
	windows := make([]series.Window, len(x.GetStart()))
	if len(windows) > 0 && min(len(x.Count), len(x.NonFinite), len(x.Min), len(x.Mean), len(x.Max), len(x.Stddev)) < len(windows) {
		return nil, series.Errorf(series.CodeDataLoss, "a column of a response has fewer than %d windows", len(windows))
	}
	for index := range windows {
		windows[index] = series.Window{Start: x.Start[index], Count: x.Count[index], NonFinite: x.NonFinite[index],
			Min: x.Min[index], Mean: x.Mean[index], Max: x.Max[index], StdDev: x.Stddev[index]}
	}
	return windows, nil
}

// ToSeries converts the message.
func (x *QueryRequest_Excursions) ToSeries() series.Threshold {
	return series.Threshold{
		Value: x.GetThreshold(), Below: x.GetBelow(), MaxGap: time.Duration(x.GetMaxGap()), UsesStoredValues: x.GetUsesStoredValues(),
	}
}

// SelectThreshold returns threshold, which is that of the request, with the value of x if it has one.
func (x *QueryRequest_Target) SelectThreshold(threshold series.Threshold) series.Threshold {
	if x.Threshold != nil {
		threshold.Value = *x.Threshold
	}
	return threshold
}

// NewWarnings converts warnings to their messages.
func NewWarnings(warnings []series.Warning) (messages []*Warning) {
	for _, warning := range warnings {
		messages = append(messages, &Warning{Code: string(warning.Code), Name: warning.Name, Count: warning.Count, Message: warning.Message})
	}
	return messages
}

// ToWarnings is the inverse of NewWarnings.
func ToWarnings(messages []*Warning) (warnings []series.Warning) {
	for _, message := range messages {
		warnings = append(warnings, series.Warning{Code: series.WarningCode(message.Code), Name: message.Name, Count: message.Count, Message: message.Message})
	}
	return warnings
}

// ToExcursions converts messages.
func ToExcursions(messages []*Excursion) (excursions []series.Excursion) {
	for _, message := range messages {
		excursions = append(excursions, message.ToSeries())
	}
	return excursions
}

// LimitPageBytes returns the size at which each page of x ends, in a response of up to responseBytes.
func (x *QueryRequest) LimitPageBytes(responseBytes int) int {
	const defaultResponseBytes = 3 << 20 // A gRPC client accepts 4 MiB by default.
	return min(cmp.Or(int(x.PageBytes), defaultResponseBytes/len(x.Targets)), responseBytes/len(x.Targets))
}

// NewCompletenessReport converts report to its message.
func NewCompletenessReport(report series.CompletenessReport) *CompletenessReport {
	message := &CompletenessReport{
		Expected: report.Expected, Received: report.Received, NonFinite: report.NonFinite, GapCount: report.GapCount, Flagged: report.Flagged,
	}
	for _, gap := range report.Gaps {
		message.Gaps = append(message.Gaps, &CompletenessReport_Gap{Interval: NewInterval(gap.Interval), Missing: gap.Missing})
	}
	return message
}

// NewExcursion converts excursion to its message.
func NewExcursion(excursion series.Excursion) *Excursion {
	return &Excursion{First: excursion.First, Last: excursion.Last, Count: excursion.Count, Extreme: &excursion.Extreme}
}

// ToSeries converts the message.
func (x *Excursion) ToSeries() series.Excursion {
	return series.Excursion{First: x.GetFirst(), Last: x.GetLast(), Count: x.GetCount(), Extreme: x.GetExtreme()}
}

// ToSeries converts the message.
func (x *CompletenessReport) ToSeries() series.CompletenessReport {
	report := series.CompletenessReport{Completeness: series.Completeness{
		Expected: x.GetExpected(), Received: x.GetReceived(), NonFinite: x.GetNonFinite(), GapCount: x.GetGapCount(),
	}, Flagged: x.GetFlagged()}
	for _, gap := range x.GetGaps() {
		report.Gaps = append(report.Gaps, series.Gap{Interval: gap.Interval.ToSeries(), Missing: gap.Missing})
	}
	return report
}

// NewTagComparisons converts comparisons to their messages.
func NewTagComparisons(comparisons []series.TagComparison) (messages []*TagComparison) {
	for _, comparison := range comparisons {
		messages = append(messages, &TagComparison{Key: comparison.Key, Operator: string(comparison.Operator), Value: comparison.Value})
	}
	return messages
}

// ToFilter converts and validates the fields of the request that a series.StreamFilter has.
func (x *ListStreamsRequest) ToFilter() (series.StreamFilter, error) {
	filter := series.StreamFilter{Prefix: x.Prefix, Contains: x.Contains, Tags: x.Tags, After: x.After.ToSeries()}
	for _, message := range x.Comparisons {
		filter.Comparisons = append(filter.Comparisons,
			series.TagComparison{Key: message.Key, Operator: series.ComparisonOperator(message.Operator), Value: message.Value})
	}
	if len(filter.Comparisons) > 0 && x.DeletedSince != 0 {
		return filter, series.Errorf(series.CodeInvalid, "tag %.64q: changes cannot be selected by a comparison, because deleted streams have no tags; "+
			"list the streams, or use KEY=VALUE", filter.Comparisons[0])
	}
	return filter, filter.ValidateComparisons()
}
