package export

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

const (
	defaultStreamLimit = 1000
	defaultMaxGaps     = 1000
)

var directions = map[string]series.Direction{"forward": series.Forward, "backward": series.Backward, "closest": series.Closest}

func (r *Request) newRecordWriter(schema table.RecordSchema) *table.RecordWriter {
	schema.IsCSV, schema.IntegerTimes = r.Format.Name == "csv", r.hasIntegerTimes()
	return table.NewRecordWriter(r.Output, schema)
}

func (r *Request) writeEarliest(ctx context.Context) error {
	return r.writePoints(ctx, series.MinTime, series.Forward)
}

func (r *Request) writeLatest(ctx context.Context) error {
	return r.writePoints(ctx, series.EndOfTime, series.Backward)
}

func (r *Request) writeNearest(ctx context.Context) error {
	text, err := r.convertTime("time")
	if err != nil {
		return err
	}
	timestamp, err := textformat.ParseTime(text, time.Now())
	if err != nil {
		return invalidf("time: %v", err)
	}
	direction, ok := directions[cmp.Or(r.Parameters.Get("direction"), "closest")]
	if !ok {
		return invalidf("direction=%.32q, expected forward, backward or closest", r.Parameters.Get("direction"))
	}
	if timestamp > series.MinTime && timestamp < series.EndOfTime {
		if err := r.Client.CheckCoverage(series.Interval{Start: timestamp, End: timestamp + 1}); err != nil {
			r.addWarning(series.Warning{Code: series.WarningPartialSnapshot, Message: series.AsError(err).Message})
		}
	}
	return r.writePoints(ctx, timestamp, direction)
}

func (r *Request) writePoints(ctx context.Context, timestamp int64, direction series.Direction) error {
	streams, err := r.selectStreams(ctx, false)
	if err != nil {
		return err
	}
	if err := r.checkTimeUnit(ctx, streams); err != nil {
		return err
	}
	r.conflicts.isObserved.Clear() // The check of the unit can have read other points.
	ids, catalog := series.ListIDs(streams), r.prefetchStatuses(ctx, streams)
	points, err := r.Client.Nearest(ctx, ids, timestamp, direction)
	if err == nil {
		err = r.warnOfConflicts(ctx, r.conflicts.selectObserved(ids))
	}
	if err != nil {
		return err
	}
	isExcluded, err := r.findExcludedPoints(ctx, catalog, streams, points)
	if err != nil {
		return err
	}
	fields := []string{"name", "time", "value"}
	if isExcluded != nil {
		fields = append(fields, "flagged")
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "streams", Fields: fields})
	for index, point := range points {
		record := table.Record{streams[index].Name, nil, nil, nil}
		if point != nil {
			record[1], record[2] = table.Time(point.Time), point.Value
		}
		if isFlagged, hasStatus := isExcluded[index]; hasStatus {
			record[3] = isFlagged
		}
		if err := writer.Write(record[:len(fields)]); err != nil {
			return err
		}
	}
	return writer.Finish()
}

// parseExpectedRate returns the parameter rate, which is any number, or a ratio as for a resampling.
func (r *Request) parseExpectedRate() (float64, error) {
	if text := r.Parameters.Get("rate"); strings.Contains(text, "/") {
		rate, err := quantity.ParseRate(text)
		return rate.Hertz(), err
	}
	return r.parseNumber("rate")
}

func (r *Request) writeCompleteness(ctx context.Context) error {
	rate, err := r.parseExpectedRate()
	if err != nil {
		return err
	}
	streams, interval, err := r.selectData(ctx, false)
	if err != nil {
		return err
	}
	if err := r.Client.CheckCoverage(interval); err != nil {
		return err
	}
	ids, gapLimit := series.ListIDs(streams), client.MaxReportedGaps/max(len(streams), 1)
	maxGaps, err := r.parseCount("max_gaps", min(defaultMaxGaps, gapLimit), 0, gapLimit)
	if err != nil {
		return err
	}
	if interval, err = r.limitToData(ctx, ids, interval); err != nil {
		return err
	}
	if r.Parameters.Get("end") == "" && interval.End > interval.Start && rate > 0 { // The last point covers one period.
		interval.End += min(int64(min(1e9/rate, 1e18))-1, series.EndOfTime-max(interval.End, 0))
	}
	if err := r.reserveMemory(ctx, len(ids)*maxGaps*gapBytes); err != nil {
		return err
	}
	r.watchConflicts(ids, interval)
	catalog := r.prefetchStatuses(ctx, streams)
	reports, err := r.Client.Completeness(ctx, ids, interval, rate, maxGaps)
	if err != nil {
		return err
	}
	hasStatus, err := r.subtractFlagged(ctx, catalog, streams, interval, reports)
	if err != nil {
		return err
	}
	fields := []string{"name", "expected", "received", "non_finite", "gap_count"}
	if hasStatus {
		fields = append(fields, "flagged")
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "streams", Fields: fields, ChildName: "gap", ChildFields: []string{"start", "end", "missing"}})
	for index, report := range reports {
		var gaps []table.Record
		for _, gap := range report.Gaps {
			gaps = append(gaps, table.Record{table.Time(gap.Start), table.Time(gap.End), gap.Missing})
		}
		record := table.Record{streams[index].Name, report.Expected, report.Received, report.NonFinite, report.GapCount, report.Flagged}
		if err := writer.Write(record[:len(fields)], gaps...); err != nil {
			return err
		}
	}
	return writer.Finish()
}

func (r *Request) writeStreams(ctx context.Context) error {
	streams, matchCount, err := r.listStreams(ctx)
	if err != nil {
		return err
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "streams", Fields: []string{"name", "id", "tags"}, MatchCount: &matchCount})
	for _, stream := range streams {
		if err := writer.Write(table.Record{stream.Name, stream.ID.String(), stream.Tags}); err != nil {
			return err
		}
	}
	return writer.Finish()
}

// selectPage returns all listed streams in their order, unless the request asks for a page.
func (r *Request) selectPage(listed []series.Stream, after series.Stream, limit int) []series.Stream {
	if !r.Parameters.Has("limit") && !r.Parameters.Has("after") {
		return listed
	}
	page := slices.SortedFunc(slices.Values(listed), series.CompareStreams)
	page = slices.DeleteFunc(page, func(stream series.Stream) bool { return series.CompareStreams(stream, after) <= 0 })
	if limit > 0 && limit < len(page) {
		return page[:limit]
	}
	return page
}

func (r *Request) listStreams(ctx context.Context) (streams []series.Stream, matchCount int, err error) {
	var after series.Stream
	if after.Name = r.Parameters.Get("after"); after.Name != "" {
		if after.ID, err = uuid.Parse(cmp.Or(r.Parameters.Get("after_id"), r.Client.ResolveName(after.Name).ID.String())); err != nil {
			return nil, 0, invalidf("after_id: %v", err)
		}
	}
	limit := 0
	if !r.IsCommand || r.Parameters.Has("limit") {
		if limit, err = r.parseCount("limit", defaultStreamLimit, 1, maxSelectedStreams); err != nil {
			return nil, 0, err
		}
	}
	if r.Parameters.Has("quantity") {
		data, err := r.selectDataset(ctx, true)
		return r.selectPage(data.streams, after, limit), len(data.streams), err
	}
	if !r.hasFilter() && (r.Parameters.Has("stream") || r.Parameters.Has("id")) {
		streams, err = r.describeListedStreams(ctx)
		return r.selectPage(streams, after, limit), len(streams), err
	}
	filter, err := r.parseFilter()
	if err != nil {
		return nil, 0, err
	}
	filter.After = after
	streams, matchCount, err = r.findMatches(ctx, filter, limit)
	if matchCount > len(streams) && r.Format.Name == "csv" && !r.Parameters.Has("limit") { // CSV has no match_count.
		return nil, 0, series.Errorf(series.CodeTooLarge, "%d streams match, more than the default of %d; pass limit", matchCount, limit)
	}
	return streams, matchCount, err
}
