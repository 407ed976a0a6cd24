package export

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

func (r *Request) writeChanges(ctx context.Context) error {
	since := r.Parameters.Get("since")
	if since == "" {
		return invalidf("the parameter since is missing; expected the name of a snapshot")
	}
	plan, err := r.parseStoredPlan()
	if err != nil {
		return err
	}
	interval := plan.Bounds.Interval
	streams, err := r.selectStreamsSince(ctx, plan.Selection, since)
	if err == nil {
		err = r.executor.CheckTimeUnit(ctx, plan.Bounds, streams)
	}
	if err == nil {
		ctx, err = r.executor.ReserveScan(ctx, streams)
	}
	if err != nil {
		return err
	}
	if r.ExpectLateWarnings != nil {
		r.ExpectLateWarnings()
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "changes", Fields: []string{"name", "start", "end"}})
	var whollyChanged []series.Stream
	for part, err := range r.Client.ScanChanges(ctx, series.ListIDs(streams), interval, since) {
		if slices.Contains(part.Data, interval) {
			whollyChanged = append(whollyChanged, streams[part.StreamIndex])
		}
		for _, changed := range part.Data {
			err = writer.Write(table.Record{streams[part.StreamIndex].Name, table.Time(changed.Start), table.Time(changed.End)})
		}
		if err != nil {
			return err
		}
	}
	if err := r.warnOfChangedTags(ctx, whollyChanged, since); err != nil {
		return err
	}
	return r.finishWithWarnings(writer)
}

func (r *Request) warnOfChangedTags(ctx context.Context, streams []series.Stream, since string) error {
	changedKeys, err := r.Client.ListChangedTags(ctx, series.ListIDs(streams), since)
	for index, keys := range changedKeys {
		if name := streams[index].Name; len(keys) > 0 {
			message := fmt.Sprintf("these tags of %s have changed: %s", name, strings.Join(keys, ", "))
			r.addWarning(series.Warning{Code: series.WarningTagsChanged, Name: name, Message: message})
		}
	}
	return err
}

// selectStreamsSince includes the streams that were deleted after a snapshot.
func (r *Request) selectStreamsSince(ctx context.Context, selection query.Selection, since string) ([]series.Stream, error) {
	selection.MustExist = false // A stream that does not exist may have been deleted.
	streams, err := r.executor.SelectStreams(ctx, selection)
	if err != nil {
		return nil, err
	} else if selection.Filter == nil {
		return streams, r.replaceUnlistedNames(ctx, streams, since)
	}
	deleted, matchCount, err := r.Client.SearchDeletedStreams(ctx, since, selection.Search, *selection.Filter, query.MaxSelectedStreams)
	if matchCount > query.MaxSelectedStreams {
		err = series.Errorf(series.CodeTooLarge, "%d deleted streams match, limit is %d", matchCount, query.MaxSelectedStreams)
	}
	if err != nil {
		return nil, err
	}
	view, err := r.Client.OpenSnapshot(ctx, since)
	if err != nil {
		return nil, err
	}
	origin := query.Executor{Reader: r.executor.Reader.WithSnapshot(view.NewExecutor().Reader.Snapshot), Memory: r.Memory}
	earlier, err := origin.SelectStreams(ctx, selection)
	streams = series.SortStreams(slices.Concat(streams, earlier, deleted), 0)
	return slices.CompactFunc(streams, func(a, b series.Stream) bool { return series.CompareStreams(a, b) == 0 }), err
}

// replaceUnlistedNames replaces each of streams whose name had another ID in a snapshot. That stream has been deleted since, so the name has changed at all times.
func (r *Request) replaceUnlistedNames(ctx context.Context, streams []series.Stream, since string) error {
	if !slices.ContainsFunc(streams, func(stream series.Stream) bool { return !series.IsPlainName(stream.Name) }) {
		return nil
	}
	view, err := r.Client.OpenSnapshot(ctx, since)
	if err != nil || !view.NewExecutor().Reader.Snapshot.HasUnlistedNames {
		return err
	}
	ids := make([]series.StreamID, len(streams))
	for index, stream := range streams {
		ids[index] = series.LiteralID(stream.Name)
	}
	earlier, err := view.Describe(ctx, ids)
	for index, stream := range earlier {
		if stream != nil {
			streams[index].ID = stream.ID
		}
	}
	return err
}
