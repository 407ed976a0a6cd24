package export

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// parseStatusMask returns the bits that exclude a sample. By default, an analysis omits bad samples. Other queries call findDefaultStatuses.
func (r *Request) parseStatusMask() (uint32, error) {
	switch text := r.Parameters.Get("exclude_status"); {
	case text == "none", !r.Parameters.Has("exclude_status") && !r.isAnalysis():
		return 0, nil
	case text == "bad", !r.Parameters.Has("exclude_status"):
		return quantity.BadStatusMask, nil
	default:
		mask, ok := textformat.ParseWord(text, 32)
		if !ok {
			return 0, invalidf("exclude_status=%.32q, expected bad, or a bit mask such as 0xC000, or none", text)
		}
		return uint32(mask), nil
	}
}

// keepsFlaggedSamples reports whether the request turns the exclusion off, or reads a run, whose status words are its own.
func (r *Request) keepsFlaggedSamples() bool {
	mask, err := r.parseStatusMask()
	return err == nil && mask == 0 && r.hasAnyParameter("exclude_status", "run")
}

// countExcluded adds a warning for each status stream that excludes samples or that a snapshot lacks, and sets data.excluded.
func (r *Request) countExcluded(ctx context.Context, data *dataset) (err error) {
	if r.Client.ReadsPartialSnapshot() {
		warnings, err := quantity.ListMissingStatusWarnings(ctx, r.Client.WithSnapshot(series.Snapshot{}), data.quantities)
		if err != nil {
			return err
		}
		for _, warning := range warnings {
			r.addWarning(warning)
		}
	}
	interval := cmp.Or(data.widenedInterval, data.interval)
	if data.excluded, err = data.reader.CountExcluded(ctx, data.quantities, interval); err == nil {
		err = data.reader.WaitForStatusWords(ctx, data.quantities, interval, data.excluded)
	}
	if r.keepsFlaggedSamples() { // Only count_flagged needs the counts.
		return err
	}
	for _, warning := range data.excluded.ListWarnings(data.quantities...) {
		warning.Message += "; exclude_status=none keeps them"
		r.addWarning(warning)
	}
	return err
}

// describeStreams returns a copy of selected streams with their stored names and tags, also after an error. An unknown stream has none.
func (r *Request) describeStreams(ctx context.Context, source quantity.Source, streams []series.Stream) ([]series.Stream, error) {
	if r.hasFilter() || r.IsCommand || !slices.ContainsFunc(streams, func(stream series.Stream) bool { return len(stream.Tags) == 0 }) {
		return streams, nil
	}
	streams = slices.Clone(streams)
	stored, err := source.Describe(ctx, series.ListIDs(streams))
	for index, stream := range stored {
		if stream != nil && stream.Name != "" {
			streams[index] = *stream
		}
	}
	return streams, err
}

// findDefaultStatuses returns streams with their status streams, and a reader that excludes bad samples. Where an analysis
// would refuse a stream whose status in interval is uncertain, it adds a warning, so that every stream stays readable.
func (r *Request) findDefaultStatuses(ctx context.Context, streams []series.Stream, interval series.Interval) (dataset, error) {
	mask, err := r.parseStatusMask()
	if err != nil {
		return dataset{}, err
	}
	data := dataset{streams: streams, interval: interval}
	data.reader = quantity.Reader{Source: r.Client.WithArithmeticMeans(), StatusMask: cmp.Or(mask, quantity.BadStatusMask)}
	catalog := quantity.PrefetchStatusStreams(ctx, r.Client, streams)
	described, err := r.describeStreams(ctx, catalog, streams)
	for _, stream := range described {
		data.quantities = append(data.quantities, quantity.FromStream(stream))
	}
	var warnings, parentWarnings []series.Warning
	if err == nil {
		warnings, err = quantity.FindOptionalStatusStreams(ctx, catalog, data.quantities)
	}
	if err == nil {
		parentWarnings, err = data.reader.DismissParentStatuses(ctx, data.quantities, interval)
	}
	if series.HasCode(err, series.CodeDataLoss) || series.HasCode(err, series.CodeInvalid) {
		message := "the result may include flagged samples, because its status streams are unknown: " + series.AsError(err).Message
		warnings, err = []series.Warning{{Code: series.WarningFlaggedSamples, Message: message}}, nil
		for index, stream := range described {
			data.quantities[index] = quantity.FromStream(stream)
		}
	}
	for _, warning := range slices.Concat(warnings, parentWarnings) {
		r.addWarning(warning)
	}
	return data, err
}

// reportIncludedFlags adds a warning for each status stream that flags samples of a result with stored points.
func (r *Request) reportIncludedFlags(ctx context.Context, streams []series.Stream, interval series.Interval) error {
	data, err := r.findDefaultStatuses(ctx, streams, interval)
	if err != nil {
		return err
	}
	counts, err := data.reader.CountExcluded(ctx, data.quantities, interval)
	for _, warning := range counts.ListWarnings(data.quantities...) {
		warning.Code = series.WarningFlaggedSamples
		warning.Message = fmt.Sprintf("the stored points include the %d samples that %s flags; exclude_status=bad omits them", warning.Count, warning.Name)
		r.addWarning(warning)
	}
	return err
}

// findExcludedPoints reports by index whether a status word flags each of points. The result is nil if no stream has a status stream.
func (r *Request) findExcludedPoints(ctx context.Context, streams []series.Stream, points []*series.Point) (map[int]bool, error) {
	if r.keepsFlaggedSamples() {
		return nil, nil
	}
	interval := series.Interval{Start: series.EndOfTime, End: series.MinTime}
	for _, point := range points {
		if point != nil {
			interval = series.Interval{Start: min(interval.Start, point.Time), End: max(interval.End, point.Time+1)}
		}
	}
	interval.Start = min(interval.Start, interval.End)
	data, err := r.findDefaultStatuses(ctx, streams, interval)
	if err != nil || !slices.ContainsFunc(data.quantities, (*quantity.Quantity).HasStatusStream) {
		return nil, err
	}
	isExcluded, err := data.reader.FindExcludedPoints(ctx, data.quantities, points)
	for index, stream := range streams {
		if isExcluded[index] {
			message := fmt.Sprintf("the point of %s has a bad status word, so its value may be no measurement", stream.Name)
			r.addWarning(series.Warning{Code: series.WarningFlaggedSamples, Name: stream.Name, Count: 1, Message: message})
		}
	}
	return isExcluded, err
}

// flaggedCount has the samples of a stream that a status word flags.
type flaggedCount struct{ total, nonFinite uint64 }

// countFlaggedSamples returns one element for each of streams, or nil if none has a status stream.
func (r *Request) countFlaggedSamples(ctx context.Context, streams []series.Stream, interval series.Interval) ([]flaggedCount, error) {
	if r.keepsFlaggedSamples() {
		return nil, nil
	}
	data, err := r.findDefaultStatuses(ctx, streams, interval)
	if err != nil || !slices.ContainsFunc(data.quantities, (*quantity.Quantity).HasStatusStream) {
		return nil, err
	}
	if err := r.countExcluded(ctx, &data); err != nil {
		return nil, err
	}
	counts := make([]flaggedCount, len(streams))
	if len(data.excluded.ListWarnings(data.quantities...)) == 0 {
		return counts, nil
	}
	for part, err := range r.scanSummaries(ctx, data, quantity.CoverInterval(interval), quantity.MeanArithmetic) {
		if err != nil {
			return nil, err
		}
		for _, window := range part.Data {
			counts[part.StreamIndex].total += window.ExcludedCount
			counts[part.StreamIndex].nonFinite += window.Stored.NonFinite - min(window.NonFinite, window.Stored.NonFinite)
		}
	}
	return counts, nil
}
