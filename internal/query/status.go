package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// A query that does not require status streams looks for them for up to statusLookupTimeout, which covers a takeover,
// and statusLookupTimeoutPerStream for each stream.
const (
	statusLookupTimeout          = 10 * time.Second
	statusLookupTimeoutPerStream = time.Millisecond
)

// From minGroupedStreams, a lookup for each device saves more time than a second one for the remaining streams can take.
const minGroupedStreams = 1024

// countExcluded adds a warning for each status stream that excludes samples or that a snapshot lacks, and sets data.excluded.
func (e *Executor) countExcluded(ctx context.Context, data *dataset) error {
	if err := e.warnOfMissingStatuses(ctx, data.quantities); err != nil {
		return err
	}
	interval := cmp.Or(data.widenedInterval, data.interval)
	lagWarnings, err := data.reader.WaitForStatusWords(ctx, data.quantities, interval)
	if err == nil {
		data.excluded, err = data.reader.CountExcluded(ctx, data.quantities, interval)
	}
	if !data.plan.KeepsFlaggedSamples() { // Otherwise only CountsFlagged needs the counts.
		e.addWarnings(slices.Concat(data.excluded.ListWarnings(data.quantities...), lagWarnings)...)
	}
	return err
}

func (e *Executor) warnOfMissingStatuses(ctx context.Context, quantities []*quantity.Quantity) error {
	if !e.Reader.Snapshot.IsPartial {
		return nil
	}
	warnings, err := quantity.ListMissingStatusWarnings(ctx, e.Reader.WithSnapshot(series.Snapshot{}), quantities)
	if err == nil {
		e.addWarnings(warnings...)
	}
	return err
}

// prefetchStatuses starts the lookup of the status streams of streams, and returns the catalog for findDefaultStatuses.
func (e *Executor) prefetchStatuses(ctx context.Context, plan *Plan, streams []series.Stream) quantity.Catalog {
	if plan.KeepsFlaggedSamples() && !plan.Status.CountsFlagged || len(streams) >= quantity.MinListedCount || e.isOwner {
		return e.Reader
	}
	var ids []series.StreamID
	for _, stream := range streams {
		related := e.Hints.ListRelatedIDs([]series.StreamID{stream.ID})
		if len(related) == 1 && stream.Name != "" && stream.Name != stream.ID.String() {
			related = append(related, quantity.ListCandidateIDs(e.Reader, stream)...)
		}
		ids = append(ids, related...)
	}
	return quantity.PrefetchStreams(ctx, e.Reader, ids)
}

// findDefaultStatuses returns streams with their status streams, and a reader that excludes bad samples. Where an analysis would refuse
// a stream whose status in interval is uncertain, it adds a warning, so that every stream stays readable. A strict plan fails instead.
func (e *Executor) findDefaultStatuses(ctx context.Context, plan *Plan, catalog quantity.Catalog, streams []series.Stream, interval series.Interval,
) (dataset, error) {
	data := dataset{plan: plan, streams: streams, interval: interval}
	data.reader = e.newQuantityReader(cmp.Or(plan.Status.Mask, series.BadStatusMask))
	described, err := describeStreams(ctx, catalog, plan.Selection, streams)
	data.quantities = convertToQuantities(described)
	var warnings, parentWarnings []series.Warning
	hasTimedOut := false
	if err == nil {
		lookupContext := ctx
		if !plan.Status.IsStrict { // The possible names belong to ranges that the query may not need.
			var cancel context.CancelFunc
			lookupContext, cancel = e.Reader.GetScheduler().WithTimeout(ctx, statusLookupTimeout+time.Duration(len(streams))*statusLookupTimeoutPerStream)
			defer cancel()
		}
		warnings, err = quantity.FindOptionalStatusStreams(lookupContext, catalog, data.quantities)
		hasTimedOut = err != nil && lookupContext.Err() != nil && ctx.Err() == nil
	}
	if err == nil {
		e.Hints.recordLookups(catalog, data.quantities)
	}
	if plan.Status.IsStrict { // CountExcluded refuses an ambiguous name.
		if err == nil && len(warnings) > 0 {
			err = series.Errorf(series.CodeNotFound, "%s", warnings[0].Message)
		}
		if err != nil {
			return data, series.AsError(err).WithPrefix("find the flagged samples, which WithFlaggedSamples keeps")
		}
		return data, nil
	}
	if err == nil {
		parentWarnings, err = data.reader.DismissParentStatuses(ctx, data.quantities, interval)
	}
	if hasTimedOut || series.HasCode(err, series.CodeDataLoss) || series.HasCode(err, series.CodeInvalid) {
		message := "the result may include flagged samples, because its status streams are unknown: " + series.AsError(err).Message
		warnings, data.quantities, err = []series.Warning{{Code: series.WarningFlaggedSamples, Message: message}}, convertToQuantities(described), nil
	}
	e.addWarnings(slices.Concat(warnings, parentWarnings)...)
	return data, err
}

// FindStatusStreams returns the status stream of each selected stream, or nil.
func (e *Executor) FindStatusStreams(ctx context.Context, plan *Plan) ([]*series.Stream, error) {
	streams, err := e.SelectStreams(ctx, plan.Selection)
	if err != nil {
		return nil, err
	}
	data, err := e.findDefaultStatuses(ctx, plan, e.prefetchStatuses(ctx, plan, streams), streams, plan.Bounds.Interval)
	if err != nil {
		return nil, err
	}
	statuses := make([]*series.Stream, len(streams))
	for index, stored := range data.quantities {
		statuses[index] = stored.GetStatusStream()
	}
	return statuses, nil
}

// findDistinctStatuses is findDefaultStatuses, but of many streams it omits those that share the status stream of another.
func (e *Executor) findDistinctStatuses(ctx context.Context, plan *Plan, streams []series.Stream, interval series.Interval) (dataset, error) {
	if len(streams) < minGroupedStreams || !plan.Selection.HasMetadata() {
		return e.findDefaultStatuses(ctx, plan, e.prefetchStatuses(ctx, plan, streams), streams, interval)
	}
	first, siblings := quantity.GroupByDevice(streams)
	data, err := e.findDefaultStatuses(ctx, plan, e.Reader, first, interval)
	var unresolved []series.Stream
	for position, stored := range data.quantities {
		if !stored.HasUsualStatus() {
			unresolved = append(unresolved, reorder(streams, siblings[position])...)
		}
	}
	if err != nil || len(unresolved) == 0 {
		return data, err
	}
	rest, err := e.findDefaultStatuses(ctx, plan, e.Reader, unresolved, interval)
	data.quantities = append(data.quantities, rest.quantities...)
	return data, err
}

// reportIncludedFlags adds a warning for each status stream that flags samples in the columns of data that keep those by default.
func (e *Executor) reportIncludedFlags(ctx context.Context, data dataset) error {
	plan, streams := data.plan, data.streams
	if plan.KeepsStoredColumns {
		streams = streams[:len(streams)-len(plan.Quantities)]
	}
	if !plan.Status.CountsFlagged || plan.KeepsFlaggedSamples() || data.reader.StatusMask != 0 && !plan.KeepsStoredColumns {
		return nil
	}
	data, err := e.findDistinctStatuses(ctx, plan, streams, data.interval)
	if err != nil {
		return err
	}
	counts, err := data.reader.CountExcluded(ctx, data.quantities, data.interval)
	for _, warning := range counts.ListWarnings(data.quantities...) {
		warning.Code = series.WarningFlaggedSamples
		warning.Message = fmt.Sprintf("the stored points include the %d samples that %s flags; exclude_status=bad omits them", warning.Count, warning.Name)
		e.addWarnings(warning)
	}
	return err
}
