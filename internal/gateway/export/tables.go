package export

import (
	"cmp"
	"context"
	"io"
	"iter"
	"math"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// maxJoinedStreams leaves room for the status stream of each.
const maxJoinedStreams = client.MaxJoinStreams / 2

var windowColumns = []table.Column{
	{Name: "count", IsCount: true}, {Name: "min"}, {Name: "mean"}, {Name: "max"}, {Name: "stddev"}, {Name: "non_finite", IsCount: true},
	{Name: "flagged", IsCount: true}, // Only with count_flagged.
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

func convertParts[T, Result any](parts iter.Seq2[client.Part[T], error], convert func(T) Result) iter.Seq2[client.Part[Result], error] {
	return func(yield func(client.Part[Result], error) bool) {
		for part, err := range parts {
			if !yield(client.Part[Result]{StreamIndex: part.StreamIndex, Data: convert(part.Data)}, err) {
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
	if r.Parameters.Has("count_flagged") && r.Parameters.Get("count_flagged") != "true" {
		return streamTables{}, invalidf("count_flagged=%.32q, expected true", r.Parameters.Get("count_flagged"))
	}
	if r.IsCommand || r.Parameters.Has("count_flagged") {
		if err := r.reportStoredFlags(ctx, data); err != nil {
			return streamTables{}, err
		}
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

// reportStoredFlags warns about the flagged samples in the columns of data that keep them by default.
func (r *Request) reportStoredFlags(ctx context.Context, data dataset) error {
	switch {
	case r.keepsFlaggedSamples():
		return nil
	case r.keepsStoredColumns():
		return r.reportIncludedFlags(ctx, data.streams[:len(data.streams)-len(r.Parameters["quantity"])], data.interval)
	case data.reader.StatusMask == 0:
		return r.reportIncludedFlags(ctx, data.streams, data.interval)
	default:
		return nil
	}
}

func (r *Request) openWindows(ctx context.Context) (streamTables, error) {
	countsFlagged := r.Parameters.Has("count_flagged")
	if countsFlagged && (r.Parameters.Get("count_flagged") != "true" || !r.summarizesStoredPoints()) {
		return streamTables{}, invalidf("count_flagged=%.32q, expected true, without quantity, rate or mean=circular", r.Parameters.Get("count_flagged"))
	}
	data, err := r.selectDataset(ctx, r.Format.Name == "comtrade")
	if err != nil {
		return streamTables{}, err
	}
	mean, err := r.parseMean(data)
	if err != nil {
		return streamTables{}, err
	}
	ids := series.ListIDs(data.streams)
	if r.isAnalysis() {
		ids = data.listInputIDs()
	}
	interval, width, err := r.chooseWindows(ctx, ids, data.interval)
	if err == nil {
		ctx, err = r.reserveScan(ctx, data.streams)
	}
	if err != nil {
		return streamTables{}, err
	}
	grid := quantity.WindowGrid{Interval: interval, Width: width}
	summaries := r.startSummaries(ctx, data, grid, mean)
	if data, err = r.prepareWindows(ctx, data, interval); err == nil {
		err = r.checkScan(ctx, &data)
	}
	if err != nil {
		return streamTables{}, err
	}
	schema := table.Schema{Columns: windowColumns[:len(windowColumns)-1], IntegerTimes: r.hasIntegerTimes()}
	if countsFlagged {
		schema.Columns = windowColumns
	}
	if r.Parameters.Has("max_windows") {
		schema.WindowWidth = int64(width)
	}
	keepsFlagged := r.keepsFlaggedSamples()
	parts := convertParts(r.scanWindows(ctx, summaries, data, grid, mean), func(windows []quantity.FilteredWindow) series.Rows {
		return toWindowRows(windows, len(schema.Columns), keepsFlagged)
	})
	return streamTables{data.streams, schema, parts, budget.ScaleBatch(ctx, maxGroupRows)}, nil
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

func (r *Request) writeSingle(ctx context.Context, open func(context.Context) (streamTables, error)) error {
	result, err := open(ctx)
	if err != nil {
		return err
	}
	if len(result.streams) > 1 {
		return invalidf("%d streams are selected, expected one; /v1/batch/raw, /v1/batch/windows and /v1/join read several", len(result.streams))
	}
	if r.Format.Name != "json" && len(result.streams) == 1 {
		if result.schema.Columns, err = r.describeValueColumns(ctx, result.streams, result.schema.Columns); err != nil {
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
	if streamCount := max(len(data.streams), quantity.CountInputStreams(data.quantities)); streamCount > maxJoinedStreams {
		return series.Errorf(series.CodeTooLarge, "%d streams are selected, the limit of a join is %d", streamCount, maxJoinedStreams)
	}
	if err := r.reserveMemory(ctx, max(len(data.streams), len(data.listInputIDs()))*joinedStreamBytes); err != nil {
		return err
	}
	ctx, err = r.beginScan(ctx, &data)
	if err != nil {
		return err
	}
	if err := r.reportStoredFlags(ctx, data); err != nil {
		return err
	}
	schema := table.Schema{IsJoin: true, IntegerTimes: r.hasIntegerTimes(), TriggerTime: triggerTime}
	for index, stream := range data.streams {
		column := describeColumn(stream)
		column.IsComputed = index >= len(data.streams)-len(r.Parameters["quantity"])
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

// describeValueColumns returns columns, which have the values of one stream or their statistics, with its unit and its calibration.
func (r *Request) describeValueColumns(ctx context.Context, streams []series.Stream, columns []table.Column) (channels []table.Column, err error) {
	if !r.Parameters.Has("quantity") && (r.Format.Name != "csv" || r.IsCommand) { // Only a CSV file has metadata.
		if streams, err = r.describeStreams(ctx, r.Client, streams); ignoreDamagedMetadata(err) != nil {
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
