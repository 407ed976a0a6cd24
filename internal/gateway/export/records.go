package export

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

const defaultStreamLimit = 1000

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
	return r.writePoints(ctx, timestamp, direction)
}

func (r *Request) writePoints(ctx context.Context, timestamp int64, direction series.Direction) error {
	plan, err := r.parseStoredPlan()
	if err != nil {
		return err
	}
	if r.isColumnar() {
		return r.writeColumnarPoints(ctx, plan, timestamp, direction)
	}
	result, err := r.executor.FindPoints(ctx, plan, timestamp, direction)
	if err != nil {
		return err
	}
	fields := pointFields
	if result.IsFlagged == nil {
		fields = fields[:len(fields)-1]
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "streams", Fields: fields})
	for index := range result.Points {
		if err := writer.Write(newPointRecord(result, index)[:len(fields)]); err != nil {
			return err
		}
	}
	return writer.Finish()
}

var pointFields = []string{"name", "time", "value", "flagged"}

func newPointRecord(result query.SinglePoints, index int) table.Record {
	record := table.Record{result.Streams[index].Name, nil, nil, nil}
	if point := result.Points[index]; point != nil {
		record[1], record[2] = table.Time(point.Time), point.Value
	}
	if isFlagged, hasStatus := result.IsFlagged[index]; hasStatus {
		record[3] = isFlagged
	}
	return record
}

func (r *Request) writeCompleteness(ctx context.Context) error {
	rate, err := r.parseExpectedRate()
	if err != nil {
		return err
	}
	plan, err := r.parseStoredPlan()
	if err != nil {
		return err
	}
	maxGaps := query.DefaultMaxGaps
	if r.Parameters.Get("max_gaps") != "" {
		if maxGaps, err = r.parseCount("max_gaps", 0, 0, client.MaxReportedGaps); err != nil {
			return err
		}
	}
	if err := r.Client.CheckCoverage(plan.Bounds.Interval); err != nil {
		return err
	}
	result, err := r.executor.MeasureCompleteness(ctx, plan, rate, maxGaps)
	if err != nil {
		return err
	}
	fields := []string{"name", "expected", "received", "non_finite", "gap_count"}
	if result.HasStatus {
		fields = append(fields, "flagged")
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "streams", Fields: fields, ChildName: "gap", ChildFields: []string{"start", "end", "missing"}})
	for index, report := range result.Reports {
		var gaps []table.Record
		for _, gap := range report.Gaps {
			gaps = append(gaps, table.Record{table.Time(gap.Start), table.Time(gap.End), gap.Missing})
		}
		record := table.Record{result.Streams[index].Name, report.Expected, report.Received, report.NonFinite, report.GapCount, report.Flagged}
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
	if r.isColumnar() {
		return writeStreamTable(ctx, r.Output, r.Format, streams)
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
	if r.isColumnar() && !r.Parameters.Has("limit") {
		limit = query.MaxSelectedStreams
	} else if !r.IsCommand || r.Parameters.Has("limit") {
		if limit, err = r.parseCount("limit", defaultStreamLimit, 1, query.MaxSelectedStreams); err != nil {
			return nil, 0, err
		}
	}
	plan, err := r.parsePlan()
	if err != nil {
		return nil, 0, err
	}
	if selection := plan.Selection; len(plan.Quantities) > 0 || selection.Filter == nil && !selection.IsEmpty() {
		streams, err = r.describeListedStreams(ctx, plan)
		return r.selectPage(streams, after, limit), len(streams), err
	}
	plan.Selection.Filter = cmp.Or(plan.Selection.Filter, new(series.StreamFilter))
	plan.Selection.Filter.After = after
	streams, matchCount, err = r.executor.FindMatches(ctx, plan.Selection, limit)
	if matchCount > len(streams) && r.Format.Name != "json" && !r.Parameters.Has("limit") { // Only JSON has a match_count.
		return nil, 0, series.Errorf(series.CodeTooLarge, "%d streams match, more than the default of %d; pass limit", matchCount, limit)
	}
	return streams, matchCount, err
}

// describeListedStreams fails for an unknown stream, or omits it with unknown=omit.
func (r *Request) describeListedStreams(ctx context.Context, plan *query.Plan) (streams []series.Stream, _ error) {
	if !r.Parameters.Has("unknown") || len(plan.Quantities) > 0 {
		plan.Selection.MustExist = true
		return r.executor.ListResults(ctx, plan)
	} else if value := r.Parameters.Get("unknown"); value != "omit" {
		return nil, invalidf("unknown=%q: expected omit", value)
	}
	listed, err := r.executor.ResolveStreams(ctx, plan.Selection)
	if err != nil {
		return nil, err
	}
	stored, err := r.Client.Describe(ctx, series.ListIDs(listed))
	for _, stream := range stored {
		if stream != nil {
			streams = append(streams, *stream)
		}
	}
	return streams, err
}
