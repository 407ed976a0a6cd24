package export

import (
	"cmp"
	"context"
	"io"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

var windowColumns = []table.Column{
	{Name: "count", IsCount: true}, {Name: "min"}, {Name: "mean"}, {Name: "max"}, {Name: "stddev"}, {Name: "non_finite", IsCount: true},
}

// streamTables is a result with one table for each stream.
type streamTables struct {
	streams []series.Stream
	schema  table.Schema
	parts   iter.Seq2[client.Part[series.Rows], error]
	// groupRowCount is at most maxGroupRows.
	groupRowCount int
}

func (r *Request) writeRaw(ctx context.Context) error { return r.writeSingle(ctx, r.openRaw) }

func (r *Request) writeWindows(ctx context.Context) error { return r.writeSingle(ctx, r.openWindows) }

func (r *Request) writeRawBatch(ctx context.Context) error { return r.writeBatch(ctx, r.openRaw) }

func (r *Request) writeWindowsBatch(ctx context.Context) error {
	return r.writeBatch(ctx, r.openWindows)
}

func convertParts[T any](parts iter.Seq2[client.Part[T], error], convert func(T) series.Rows) iter.Seq2[client.Part[series.Rows], error] {
	return func(yield func(client.Part[series.Rows], error) bool) {
		for part, err := range parts {
			if !yield(client.Part[series.Rows]{StreamIndex: part.StreamIndex, Data: convert(part.Data)}, err) {
				return
			}
		}
	}
}

func (r *Request) openRaw(ctx context.Context) (streamTables, error) {
	data, err := r.selectDataset(ctx, r.Format.Name == "comtrade")
	if err != nil {
		return streamTables{}, err
	}
	ctx, err = r.beginScan(ctx, &data)
	if err != nil {
		return streamTables{}, err
	}
	column := table.Column{Name: "value"}
	if r.Format.Name == "json" {
		column.Name = "values"
	}
	parts := convertParts(r.scanPoints(ctx, data), func(points series.Points) series.Rows {
		return series.Rows{Times: points.Times, Columns: []series.Cells{{Values: points.Values}}}
	})
	schema := table.Schema{Columns: []table.Column{column}, IntegerTimes: r.hasIntegerTimes()}
	return streamTables{data.streams, schema, parts, budget.ScaleBatch(ctx, maxGroupRows)}, nil
}

func (r *Request) openWindows(ctx context.Context) (streamTables, error) {
	data, err := r.selectDataset(ctx, r.Format.Name == "comtrade")
	if err != nil {
		return streamTables{}, err
	}
	ctx, err = r.beginScan(ctx, &data)
	if err != nil {
		return streamTables{}, err
	}
	mean, err := r.parseMean(data)
	if err != nil {
		return streamTables{}, err
	}
	interval, width, err := r.chooseWindows(ctx, data.listInputIDs(), data.interval)
	schema := table.Schema{Columns: windowColumns, IntegerTimes: r.hasIntegerTimes()}
	if r.Parameters.Has("max_windows") {
		schema.WindowWidth = int64(width)
	}
	parts := convertParts(r.scanWindows(ctx, data, quantity.WindowGrid{Interval: interval, Width: width}, mean), toWindowRows)
	return streamTables{data.streams, schema, parts, budget.ScaleBatch(ctx, maxGroupRows)}, err
}

func (r *Request) chooseWindows(ctx context.Context, ids []series.StreamID, interval series.Interval) (series.Interval, time.Duration, error) {
	if r.Parameters.Has("width") == r.Parameters.Has("max_windows") {
		return interval, 0, invalidf("expected exactly one of the parameters width and max_windows")
	}
	if r.Parameters.Has("width") {
		width, err := r.parseDuration("width")
		if err == nil && width == 0 {
			err = invalidf("width=%.32q, expected a positive duration", r.Parameters.Get("width"))
		}
		if err == nil && r.Parameters.Get("start") == "" { // Anchor the windows at the Unix epoch.
			interval.Start = min(series.MinTime/int64(width)*int64(width), interval.End)
		}
		return interval, width, err
	}
	maxCount, err := r.parseCount("max_windows", 0, 1, math.MaxInt32)
	if err == nil {
		interval, err = r.limitToData(ctx, ids, interval)
	}
	interval, width := interval.AlignWindows(maxCount)
	return interval, width, err
}

func toWindowRows(windows []series.Window) series.Rows {
	rows := series.Rows{Times: make([]int64, len(windows)), Columns: make([]series.Cells, len(windowColumns))}
	for column := range rows.Columns {
		rows.Columns[column].Values = make([]float64, len(windows))
	}
	for row, window := range windows {
		rows.Times[row] = window.Start
		for column, value := range [...]float64{float64(window.Count), window.Min, window.Mean, window.Max, window.StdDev, float64(window.NonFinite)} {
			rows.Columns[column].Values[row] = value
		}
	}
	return rows
}

func (r *Request) writeSingle(ctx context.Context, open func(context.Context) (streamTables, error)) error {
	result, err := open(ctx)
	if err != nil {
		return err
	}
	if len(result.streams) > 1 {
		return invalidf("%d streams are selected, expected one; /v1/batch/raw, /v1/batch/windows and /v1/join read several", len(result.streams))
	}
	if r.Format.Name == "comtrade" {
		if result.schema.Columns, err = describeChannels(result.streams[0], result.schema.Columns); err != nil {
			return err
		}
	}
	return r.writeTable(ctx, r.Output, result.schema, func(yield func(series.Rows, error) bool) {
		result.parts(func(part client.Part[series.Rows], err error) bool { return yield(part.Data, err) })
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
	data, err := r.selectDataset(ctx, true)
	if err != nil {
		return err
	}
	streamCount := max(len(data.streams), len(data.listInputIDs()))
	if streamCount > client.MaxJoinStreams {
		return series.Errorf(series.CodeTooLarge, "%d streams are selected, the limit of a join is %d", streamCount, client.MaxJoinStreams)
	}
	if err := r.reserveMemory(ctx, streamCount*joinedStreamBytes); err != nil {
		return err
	}
	ctx, err = r.beginScan(ctx, &data)
	if err != nil {
		return err
	}
	schema := table.Schema{IsJoin: true, IntegerTimes: r.hasIntegerTimes(), TriggerTime: triggerTime}
	for _, stream := range data.streams {
		column := describeColumn(stream)
		if r.Format.Name == "comtrade" {
			if column.Multiplier, column.Offset, err = quantity.FindLinearCalibration(stream); err != nil {
				return err
			}
		}
		schema.Columns = append(schema.Columns, column)
	}
	return r.writeTable(ctx, r.Output, schema, r.scanRows(ctx, data))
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
	column := table.Column{
		Name: stream.Name, Unit: tags["unit"], Station: tags["station"], NominalFrequency: parsePositiveTag(tags["nominal_frequency"]),
	}
	column.Tags = maps.Clone(tags)
	maps.DeleteFunc(column.Tags, func(key, _ string) bool { return !slices.Contains(table.ValueTagKeys, key) })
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

// describeChannels returns columns, which have the values of stream or their statistics, with the properties that COMTRADE declares.
func describeChannels(stream series.Stream, columns []table.Column) (channels []table.Column, err error) {
	values := describeColumn(stream)
	if values.Multiplier, values.Offset, err = quantity.FindLinearCalibration(stream); err != nil {
		return nil, err
	}
	if len(columns) > 1 { // A statistic of digital words is analog.
		values.BitNames = nil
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
