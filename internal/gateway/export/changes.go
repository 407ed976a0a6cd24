package export

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/series"
)

func (r *Request) writeChanges(ctx context.Context) error {
	since := r.Parameters.Get("since")
	if since == "" {
		return invalidf("the parameter since is missing; expected the name of a snapshot")
	}
	interval, err := r.parseInterval()
	if err != nil {
		return err
	}
	streams, err := r.selectStreamsSince(ctx, since)
	if err == nil {
		err = r.checkTimeUnit(ctx, streams)
	}
	if err != nil {
		return err
	}
	ctx, err = r.reserveScan(ctx, streams)
	if err != nil {
		return err
	}
	r.expectLateWarnings()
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

// selectStreamsSince is selectStreams, but includes the streams that were deleted after a snapshot.
func (r *Request) selectStreamsSince(ctx context.Context, since string) ([]series.Stream, error) {
	query := *r
	query.IsCommand = false // A stream that does not exist may have been deleted.
	streams, err := query.selectStreams(ctx, false)
	if err != nil || !r.hasFilter() {
		return streams, err
	}
	deleted, err := r.findDeletedStreams(ctx, since)
	if err != nil {
		return nil, err
	}
	if query.Client, err = r.Client.OpenSnapshot(ctx, since); err != nil {
		return nil, err
	}
	earlier, err := query.selectStreams(ctx, false)
	streams = series.SortStreams(slices.Concat(streams, earlier, deleted), 0)
	return slices.CompactFunc(streams, func(a, b series.Stream) bool { return series.CompareStreams(a, b) == 0 }), err
}

func (r *Request) findDeletedStreams(ctx context.Context, since string) ([]series.Stream, error) {
	filter, err := r.parseFilter()
	if err != nil {
		return nil, err
	}
	streams, matchCount, err := r.Client.SearchDeletedStreams(ctx, since, r.Parameters.Get("search"), filter, maxSelectedStreams)
	if matchCount > maxSelectedStreams {
		return nil, series.Errorf(series.CodeTooLarge, "%d deleted streams match, limit is %d", matchCount, maxSelectedStreams)
	}
	return streams, err
}
