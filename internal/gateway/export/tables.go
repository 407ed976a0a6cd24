package export

import (
	"cmp"
	"context"
	"io"
	"iter"
	"math"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

var windowColumns = []table.Column{
	{Name: "count", IsCount: true}, {Name: "min"}, {Name: "mean"}, {Name: "max"}, {Name: "stddev"}, {Name: "non_finite", IsCount: true},
	{Name: "flagged", IsCount: true}, // Only with count_flagged.
}

// streamTables is a result with one table for each stream.
type streamTables struct {
	query.Result[series.Part[series.Rows]]
	plan   *query.Plan
	schema table.Schema
}

func (r *Request) writeRaw(ctx context.Context) error {
	return r.writeSingle(ctx, r.parseRawPlan, r.openRaw)
}

func (r *Request) writeWindows(ctx context.Context) error {
	return r.writeSingle(ctx, r.parseWindowPlan, r.openWindows)
}

func (r *Request) parseRawPlan() (*query.Plan, error) {
	plan, err := r.parsePlan()
	if err == nil && r.IsCommand {
		plan.Status.CountsFlagged = true
	}
	return plan, err
}

func (r *Request) openRaw(ctx context.Context, plan *query.Plan) (streamTables, error) {
	result, err := r.executor.ScanPoints(ctx, plan)
	column := table.Column{Name: "value"}
	if r.Format.Name == "json" {
		column.Name = "values"
	}
	schema := table.Schema{Columns: []table.Column{column}, IntegerTimes: r.hasIntegerTimes()}
	return streamTables{query.ConvertParts(result, series.Points.ToRows), plan, schema}, err
}

func listWindowColumns(plan *query.Plan) []table.Column {
	if plan.Status.CountsFlagged {
		return windowColumns
	}
	return windowColumns[:len(windowColumns)-1]
}

func (r *Request) openWindows(ctx context.Context, plan *query.Plan) (streamTables, error) {
	result, err := r.executor.ScanWindows(ctx, plan)
	schema := table.Schema{Columns: listWindowColumns(plan), IntegerTimes: r.hasIntegerTimes()}
	if plan.Windows.MaxCount > 0 {
		schema.WindowWidth = int64(result.Width)
	}
	return streamTables{query.ConvertParts(result.Result, func(windows []quantity.FilteredWindow) series.Rows {
		return toWindowRows(windows, len(schema.Columns), plan.KeepsFlaggedSamples())
	}), plan, schema}, err
}

// toWindowRows returns the first columnCount of windowColumns. It omits a window whose counts in those are all 0.
func toWindowRows(windows []quantity.FilteredWindow, columnCount int, keepsFlagged bool) series.Rows {
	rows := series.Rows{Times: make([]int64, 0, len(windows)), Columns: make([]series.Cells, columnCount)}
	for column := range rows.Columns {
		rows.Columns[column].Values = make([]float64, 0, len(windows))
	}
	for _, filtered := range windows {
		window := filtered.Window
		if keepsFlagged {
			window = *filtered.Stored
		}
		if window.Count+window.NonFinite == 0 && columnCount < len(windowColumns) {
			continue
		}
		rows.Times = append(rows.Times, window.Start)
		values := [...]float64{float64(window.Count), window.Min, window.Mean, window.Max, window.StdDev, float64(window.NonFinite), float64(filtered.ExcludedCount)}
		for column, value := range values[:columnCount] {
			rows.Columns[column].Values = append(rows.Columns[column].Values, value)
		}
	}
	return rows
}

type (
	planParser  func() (*query.Plan, error)
	tableOpener func(context.Context, *query.Plan) (streamTables, error)
)

func openTables(ctx context.Context, parse planParser, open tableOpener) (streamTables, error) {
	plan, err := parse()
	if err != nil {
		return streamTables{}, err
	}
	return open(ctx, plan)
}

func (r *Request) writeSingle(ctx context.Context, parse planParser, open tableOpener) error {
	result, err := openTables(ctx, parse, open)
	if err != nil {
		return err
	}
	if len(result.Streams) > 1 {
		return invalidf("%d streams are selected, expected one; /v1/batch/raw, /v1/batch/windows and /v1/join read several", len(result.Streams))
	}
	if r.Format.Name != "json" && len(result.Streams) == 1 {
		if result.schema.Columns, err = r.describeValueColumns(ctx, result); err != nil {
			return err
		}
	}
	return r.writeTable(ctx, r.Output, result.schema, func(yield func(series.Rows, error) bool) {
		result.Parts(func(part series.Part[series.Rows], err error) bool { return yield(part.Data, err) })
	})
}

func (r *Request) writeTable(ctx context.Context, output io.Writer, schema table.Schema, batches iter.Seq2[series.Rows, error]) error {
	writer := r.Format.NewWriter(output, schema)
	defer writer.Release()
	for rows, err := range batches {
		if err == nil && len(rows.Times) > 0 {
			err = writer.Write(ctx, rows)
		}
		if err != nil {
			return err
		}
	}
	return writer.Finish()
}

func (r *Request) writeJoin(ctx context.Context) error {
	triggerTime, err := r.parseTrigger()
	if err != nil {
		return err
	}
	plan, err := r.parsePlan()
	if err != nil {
		return err
	}
	plan.Selection.MustExist, plan.Status.CountsFlagged = true, true
	result, err := r.executor.Join(ctx, plan)
	if err != nil {
		return err
	}
	schema := table.Schema{IsJoin: true, IntegerTimes: r.hasIntegerTimes(), TriggerTime: triggerTime}
	for index, stream := range result.Streams {
		column := describeColumn(stream)
		column.IsComputed = index >= len(result.Streams)-len(plan.Quantities)
		if r.Format.Name == "comtrade" {
			if column.Multiplier, column.Offset, err = quantity.FindLinearCalibration(stream); err != nil {
				return err
			}
		}
		schema.Columns = append(schema.Columns, column)
	}
	return r.writeTable(result.Context, r.Output, schema, result.Parts)
}

// parseTrigger returns nil if the request has no trigger time.
func (r *Request) parseTrigger() (*int64, error) {
	text, err := r.convertTime("trigger")
	if err != nil || text == "" {
		return nil, err
	}
	if r.Format.Name != "comtrade" {
		return nil, invalidf("trigger=%.32q with format=%s: only comtrade has a trigger time", text, r.Format.Name)
	}
	triggerTime, err := textformat.ParseTime(text, time.Now())
	if err != nil {
		return nil, invalidf("trigger: %v", err)
	}
	return &triggerTime, nil
}

func describeColumn(stream series.Stream) table.Column {
	const digitalWordBits = 16
	tags := stream.Tags
	column := table.NewColumn(stream)
	column.Station, column.NominalFrequency = tags["station"], parsePositiveTag(tags["nominal_frequency"])
	if tags["side"] == "secondary" {
		column.TransformerRatio = cmp.Or(parsePositiveTag(tags["ratio"]), 1)
	}
	switch tags["kind"] {
	case "boolean":
		column.BitNames = []string{""}
	case "digital":
		for bit := range digitalWordBits {
			column.BitNames = append(column.BitNames, tags["bit"+strconv.Itoa(bit)])
		}
	}
	return column
}

// describeValueColumns returns the columns of result, which have the values of one stream or their statistics, with its unit and its calibration.
func (r *Request) describeValueColumns(ctx context.Context, result streamTables) (channels []table.Column, err error) {
	streams, columns := result.Streams, result.schema.Columns
	if !r.Parameters.Has("quantity") && (r.Format.Name != "csv" || r.IsCommand) { // Only a CSV file has metadata.
		if streams, err = r.executor.DescribeStreams(ctx, result.plan.Selection, streams); query.IgnoreDamagedMetadata(err) != nil {
			return nil, err
		}
	}
	values := describeColumn(streams[0])
	if r.Format.Name == "comtrade" {
		if values.Multiplier, values.Offset, err = quantity.FindLinearCalibration(streams[0]); err != nil {
			return nil, err
		}
	}
	if len(columns) > 1 { // A statistic of digital words is analog.
		values.BitNames, values.Tags = nil, nil
	}
	for _, column := range columns {
		channel := values
		if column.IsCount {
			channel = table.Column{IsCount: true, Station: values.Station, NominalFrequency: values.NominalFrequency}
		} else if column.Name == "stddev" {
			channel.Multiplier, channel.Offset = math.Abs(values.Multiplier), 0
		}
		channel.Name = column.Name
		channels = append(channels, channel)
	}
	return channels, nil
}

// parsePositiveTag returns 0 unless text is a finite, positive number.
func parsePositiveTag(text string) float64 {
	if number, ok := textformat.ParseFloat(text); ok && number > 0 && !math.IsInf(number, 0) {
		return number
	}
	return 0
}
