package export

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// A query that does not require status streams looks for them for up to statusLookupTimeout, which covers a takeover,
// and statusLookupTimeoutPerStream for each stream.
const (
	statusLookupTimeout          = 10 * time.Second
	statusLookupTimeoutPerStream = time.Millisecond
)

// parseStatusMask returns the bits that exclude a sample. By default, an analysis omits bad samples. Other queries call findDefaultStatuses.
func (r *Request) parseStatusMask() (uint32, error) {
	switch text := r.Parameters.Get("exclude_status"); {
	case text == "none", !r.Parameters.Has("exclude_status") && !r.isAnalysis():
		return 0, nil
	case text == "bad", !r.Parameters.Has("exclude_status"):
		return series.BadStatusMask, nil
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
func (r *Request) countExcluded(ctx context.Context, data *dataset) error {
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
	lagWarnings, err := data.reader.WaitForStatusWords(ctx, data.quantities, interval)
	if err == nil {
		data.excluded, err = data.reader.CountExcluded(ctx, data.quantities, interval)
	}
	if r.keepsFlaggedSamples() { // Only count_flagged needs the counts.
		return err
	}
	for _, warning := range data.excluded.ListWarnings(data.quantities...) {
		warning.Message += "; exclude_status=none keeps them"
		r.addWarning(warning)
	}
	for _, warning := range lagWarnings {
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

// prefetchStatuses starts the lookup of the status streams of streams, and returns the catalog for findDefaultStatuses.
func (r *Request) prefetchStatuses(ctx context.Context, streams []series.Stream) quantity.Catalog {
	if r.keepsFlaggedSamples() && !r.Parameters.Has("count_flagged") {
		return r.Client
	}
	return quantity.PrefetchStatusStreams(ctx, r.Client, streams)
}

// findDefaultStatuses returns streams with their status streams, and a reader that excludes bad samples. Where an analysis
// would refuse a stream whose status in interval is uncertain, it adds a warning, so that every stream stays readable.
func (r *Request) findDefaultStatuses(ctx context.Context, catalog quantity.Catalog, streams []series.Stream, interval series.Interval) (dataset, error) {
	mask, err := r.parseStatusMask()
	if err != nil {
		return dataset{}, err
	}
	data := dataset{streams: streams, interval: interval}
	data.reader = quantity.Reader{Source: r.Client.WithArithmeticMeans(), StatusMask: cmp.Or(mask, series.BadStatusMask)}
	described, err := r.describeStreams(ctx, catalog, streams)
	for _, stream := range described {
		data.quantities = append(data.quantities, quantity.FromStream(stream))
	}
	var warnings, parentWarnings []series.Warning
	hasTimedOut := false
	if err == nil { // The possible names belong to ranges that the query may not need.
		lookupContext, cancel := context.WithTimeout(ctx, statusLookupTimeout+time.Duration(len(streams))*statusLookupTimeoutPerStream)
		defer cancel()
		warnings, err = quantity.FindOptionalStatusStreams(lookupContext, catalog, data.quantities)
		hasTimedOut = err != nil && lookupContext.Err() != nil && ctx.Err() == nil
	}
	if err == nil {
		parentWarnings, err = data.reader.DismissParentStatuses(ctx, data.quantities, interval)
	}
	if hasTimedOut || series.HasCode(err, series.CodeDataLoss) || series.HasCode(err, series.CodeInvalid) {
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
	data, err := r.findDefaultStatuses(ctx, r.prefetchStatuses(ctx, streams), streams, interval)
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
func (r *Request) findExcludedPoints(ctx context.Context, catalog quantity.Catalog, streams []series.Stream, points []*series.Point) (map[int]bool, error) {
	if r.keepsFlaggedSamples() {
		return nil, nil
	}
	data, err := r.findDefaultStatuses(ctx, catalog, streams, series.CoverPoints(points))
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

// subtractFlagged sets the field Flagged of the reports of streams, and reports whether one of those has a status stream.
func (r *Request) subtractFlagged(ctx context.Context, catalog quantity.Catalog, streams []series.Stream, interval series.Interval,
	reports []series.CompletenessReport,
) (hasStatus bool, _ error) {
	if r.keepsFlaggedSamples() {
		return false, nil
	}
	data, err := r.findDefaultStatuses(ctx, catalog, streams, interval)
	if err != nil || !slices.ContainsFunc(data.quantities, (*quantity.Quantity).HasStatusStream) {
		return false, err
	}
	r.watchConflicts(data.listInputIDs(), interval)
	if err := r.countExcluded(ctx, &data); err != nil {
		return false, err
	}
	return true, data.reader.SubtractFlagged(ctx, r.Client.WithArithmeticMeans().ScanWindows, data.quantities, data.excluded, interval, reports)
}
