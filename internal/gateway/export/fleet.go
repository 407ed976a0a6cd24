package export

import (
	"cmp"
	"context"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

func (r *Request) writeEvents(ctx context.Context) error {
	plan, err := r.parseSearchPlan()
	if err != nil {
		return err
	}
	order := cmp.Or(r.Parameters.Get("order"), "depth")
	if plan.Search.OrdersByOnset = order == "onset"; order != "depth" && order != "onset" {
		return invalidf("order=%.32q, expected depth or onset", order)
	}
	events, err := r.executor.FindEvents(ctx, plan)
	if err != nil {
		return err
	}
	fields := []string{"name", "first", "last", "count", "extreme", "depth"}
	if plan.Search.Base != series.BaseOne {
		fields = append(fields, "nominal", "extreme_per_unit")
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "events", Fields: []string{"start", "end"}, ChildName: "stream", ChildFields: fields})
	for _, event := range events {
		children := make([]table.Record, len(event.Streams))
		for index, part := range event.Streams {
			children[index] = table.Record{
				part.Stream.Name, table.Time(part.First), table.Time(part.Last), part.Count, part.Extreme, part.Depth, part.Nominal, part.Extreme / part.Nominal,
			}[:len(fields)]
		}
		if err := writer.Write(table.Record{table.Time(event.Start), table.Time(event.End)}, children...); err != nil {
			return err
		}
	}
	return r.finishWithWarnings(writer)
}

func (r *Request) writeAggregate(ctx context.Context) error {
	parse := r.parsePlan
	if r.hasAnyParameter("width", "max_windows") {
		parse = r.parseWindowPlan
	}
	plan, err := parse()
	if err != nil {
		return err
	}
	countsStreams := r.Parameters.Has("count_streams")
	if text := r.Parameters.Get("count_streams"); countsStreams && (text != "true" || plan.Windows == nil) {
		return invalidf("count_streams=%.32q, expected true, together with width or max_windows", text)
	}
	result, err := r.executor.Aggregate(ctx, plan)
	if err != nil {
		return err
	}
	schema := table.Schema{Columns: []table.Column{{Name: "count", IsCount: true}}, IntegerTimes: r.hasIntegerTimes()}
	for _, name := range []string{"min", "mean", "median", "max", "spread"} {
		schema.Columns = append(schema.Columns, table.Column{Name: name, Unit: result.Unit})
	}
	if countsStreams {
		schema.Columns = append(schema.Columns, table.Column{Name: "stream_count", IsCount: true})
	}
	return r.writeTable(result.Context, r.Output, schema, func(yield func(series.Rows, error) bool) {
		for aggregates, err := range result.Parts {
			rows := series.Rows{Columns: make([]series.Cells, len(schema.Columns))}
			for _, row := range aggregates {
				rows.Times = append(rows.Times, row.Time)
				values := [...]float64{float64(row.Count), row.Min, row.Mean, row.Median, row.Max, row.Spread, float64(result.StreamCounts[row.Time])}
				for column, value := range values[:len(schema.Columns)] {
					rows.Columns[column].Values = append(rows.Columns[column].Values, value)
				}
			}
			if !yield(rows, err) {
				return
			}
		}
	})
}

func (r *Request) parseQualityCheck() (check series.QualityCheck, err error) {
	if r.Parameters.Has("rate") {
		if check.Rate, err = r.parseExpectedRate(); err == nil && !(check.Rate > 0) {
			err = invalidf("rate=%.32q, expected a positive number", r.Parameters.Get("rate"))
		}
	}
	if err == nil {
		check.StoppedAfter, err = r.parseDuration("stopped_after")
	}
	return check, err
}

func (r *Request) writeQuality(ctx context.Context) error {
	plan, err := r.parseStoredPlan()
	if err != nil {
		return err
	}
	check, checkError := r.parseQualityCheck()
	limit, limitError := r.parseCount("limit", query.MaxSelectedStreams, 1, query.MaxSelectedStreams)
	if err := cmp.Or(checkError, limitError); err != nil {
		return err
	}
	reports, err := r.executor.CheckQuality(ctx, plan, check)
	if err != nil {
		return err
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "streams", MatchCount: new(len(reports)),
		Fields: []string{"name", "state", "lost_fraction", "last", "expected", "received", "flagged", "non_finite", "gap_count"}})
	for _, report := range reports[:min(len(reports), limit)] {
		record := table.Record{report.Stream.Name, string(report.State), report.LostFraction, nil,
			report.Expected, report.Received, report.Flagged, report.NonFinite, report.GapCount}
		if report.LastTime != nil {
			record[3] = table.Time(*report.LastTime)
		}
		if err := writer.Write(record); err != nil {
			return err
		}
	}
	return r.finishWithWarnings(writer)
}
