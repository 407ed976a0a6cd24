package tableimport

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/columnar"
	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/series"
)

// streamRun is the points of one stream in a chunk. Its Name is that of the stream, without the prefix.
type streamRun struct {
	Column
	key     string
	rowUnit string // From the column of units. It overrides Column.Unit.
	points  series.Points
}

func (r *streamRun) appendPoint(timestamp int64, value float64) {
	r.points.Times, r.points.Values = append(r.points.Times, timestamp), append(r.points.Values, value)
}

// chunk is a run of whole rows, which is parsed independently of the others.
type chunk struct {
	layout      *layout
	skipInvalid bool
	similarKeys SimilarKeys

	// The input is either text or cells, and follows lineOffset lines.
	text       []byte
	cells      columnar.Batch
	lineOffset int

	// The state of parse.
	parsers []timeParser // Copies, because each caches the layout of its last date.
	times   []int64      // Those of the current row, by parser.
	key     []byte
	// The index in runs of the first run of each key, by its spelling and by the result of identifyKey.
	keyOffsets, identityOffsets map[string]int

	// The results of parse.
	runs        []streamRun // For each key, one for each element of layout.values.
	batch       importer.Batch
	first, last timedRow // Set only if the layout has a guard.
	keys        []chunkKey
	warnings    []string
	err         error
	done        chan struct{}
}

// parse sets the results, and reuses the memory of earlier ones.
func (c *chunk) parse(appendRows func(*chunk) error) {
	defer close(c.done)
	c.parsers = slices.Clone(c.layout.times)
	c.times = make([]int64, len(c.parsers))
	c.keyOffsets, c.identityOffsets = make(map[string]int, len(c.keyOffsets)), make(map[string]int, len(c.keyOffsets))
	c.runs, c.keys = c.runs[:0], c.keys[:0]
	c.first, c.last = timedRow{}, timedRow{}
	c.batch, c.warnings = importer.Batch{Runs: c.batch.Runs[:0]}, nil
	c.err = appendRows(c)
	c.buildBatch()
}

// buildBatch converts c.runs to c.batch.Runs.
func (c *chunk) buildBatch() {
	c.batch.Runs = c.batch.Runs[:0]
	origin := c.layout.findOrigin()
	for _, run := range c.runs {
		c.batch.Runs = append(c.batch.Runs, importer.Run{
			Name: run.Name, Unit: cmp.Or(run.rowUnit, run.Unit), Kind: run.kind, Key: run.key, Points: run.points,
			Tags: c.layout.metadata[run.index].Tags, IsPrimary: c.layout.isExport && c.layout.metadata[run.index].Tags["side"] == "",
			HasCalibration: c.layout.isExport, HasUnknownOrigin: !c.layout.isExport, Origin: origin,
		})
	}
	for runs := range slices.Chunk(c.batch.Runs, len(c.layout.values)) {
		c.layout.tagStatusStreams(runs)
	}
}

func (c *chunk) appendTextRows(dialect dialect) error {
	rows := newRowReader(c.text, dialect)
	rows.lineCount = c.lineOffset
	hasLineEnd := bytes.HasSuffix(c.text, []byte("\n")) || bytes.HasSuffix(c.text, []byte("\r"))
	for {
		next, err := rows.read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := c.checkQuotedLines(next, rows.rowText, dialect); err != nil {
			return err
		}
		if next.line < c.layout.sample.data[0].line {
			continue
		}
		if !hasLineEnd && rows.offset == len(c.text) {
			return c.appendUnterminatedRow(next)
		}
		if err := c.appendRow(next); err != nil {
			return err
		}
	}
}

func (c *chunk) appendRow(row row) error {
	if err := c.parseTimesAndKey(row); err != nil {
		return c.handleInvalidRow(row, err)
	}
	if c.layout.mayBeTruncated(row) {
		return c.rejectOrSkip(fmt.Errorf("line %d: the row has %d of %d cells, so its last cell %.64q may be truncated; "+
			"if the file omits empty cells, pass --allow-short-rows",
			row.line, len(row.cells), len(c.layout.sample.header.cells), row.cell(len(row.cells)-1)))
	}
	for _, index := range c.layout.unnamedIndexes {
		if cell := row.cell(index); isValue(cell) && !strings.EqualFold(cell, "NaN") {
			return newUnnamedColumnError(row.line, index)
		}
	}
	if err := c.applyGuard(timedRow{row, c.times[0]}); err != nil {
		return err
	}
	c.batch.RowCount++
	offset := c.findOrAddKey(row)
	return c.appendValues(row, c.runs[offset:offset+len(c.layout.values)])
}

// parseTimesAndKey sets c.times and c.key, or returns the reason why row is not a data row.
func (c *chunk) parseTimesAndKey(row row) error {
	if width := len(c.layout.sample.header.cells); len(row.cells) > width && slices.ContainsFunc(row.cells[width:], isNonBlank) {
		return fmt.Errorf("the row has %d cells, the header has %d", len(row.cells), width)
	}
	for index := range c.parsers {
		if len(c.parsers) > 1 && c.layout.isSeriesAbsent(row, index) {
			c.times[index] = noTime
			continue
		}
		timestamp, err := c.parsers[index].parse(row)
		if err != nil {
			return err
		}
		c.times[index] = timestamp
	}
	for index := range c.layout.keys {
		if column := &c.layout.keys[index]; row.cell(column.index) == "" {
			return fmt.Errorf("the key column %q is blank", column.Name)
		}
	}
	c.key = appendKey(c.key[:0], row, c.layout.keys)
	return importer.CheckEncoding(c.key)
}

// handleInvalidRow ignores the repeated header of concatenated files.
func (c *chunk) handleInvalidRow(row row, cause error) error {
	switch sample := c.layout.sample; {
	case sample.repeatsPreamble(row):
		return nil
	case sample.resemblesHeader(row): // Skipping it would store the next rows in the wrong streams.
		return fmt.Errorf("line %d: this header differs from that on line %d; import each part as a separate file",
			row.line, sample.header.line)
	case !isTimeLike(row.cell(sample.timeIndex)) && c.parsers[0].mayChangeZone(row.joinCells()):
		return fmt.Errorf("line %d: %.64q may change the time zone; import each part as a separate file, or pass --time-zone",
			row.line, row.joinCells())
	case sample.isComment(row):
		return nil
	default:
		return c.rejectOrSkip(fmt.Errorf("line %d: %w", row.line, cause))
	}
}

func (c *chunk) applyGuard(next timedRow) error {
	if c.layout.guard == nil {
		return nil
	}
	if err := c.layout.guard.checkRow(c.last, next); err != nil {
		return err
	}
	if c.first.line == 0 {
		c.first.copyFrom(next)
	}
	c.last.copyFrom(next)
	return nil
}

// findOrAddKey returns the index in c.runs of the first run of c.key, which is the key of row.
func (c *chunk) findOrAddKey(row row) int {
	if offset := len(c.runs) - len(c.layout.values); offset >= 0 && c.runs[offset].key == string(c.key) {
		return offset
	}
	if offset, exists := c.keyOffsets[string(c.key)]; exists {
		return offset
	}
	key := string(c.key)
	offset, exists := c.registerKey(key, row.line)
	if c.keyOffsets[key] = offset; exists {
		return offset
	}
	for _, column := range c.layout.values {
		c.runs = appendEmptyRun(c.runs, key, c.layout.describeStream(column, key, row))
	}
	return offset
}

// appendEmptyRun reuses the points of the element after the end of runs.
func appendEmptyRun(runs []streamRun, key string, column Column) []streamRun {
	runs = slices.Grow(runs, 1)[:len(runs)+1]
	run := &runs[len(runs)-1]
	run.Column, run.key, run.rowUnit = column, key, ""
	run.points.Times, run.points.Values = run.points.Times[:0], run.points.Values[:0]
	return runs
}

func (c *chunk) appendValues(row row, runs []streamRun) error {
	for index := range runs {
		run := &runs[index]
		if run.hasUnitColumn {
			if err := run.applyUnit(row.cell(c.layout.unitIndex)); err != nil {
				return fmt.Errorf("line %d: %w", row.line, err)
			}
		}
		if run.isNumeric {
			if value, isPresent := c.cells.Columns[run.index].GetNumber(row.line - c.lineOffset - 1); isPresent {
				run.appendPoint(c.times[run.parserIndex], value)
			}
			continue
		}
		cell := row.cell(run.index)
		if cell == "" {
			continue
		}
		value, ok, err := run.parseCell(cell, c.layout.decimalMark)
		if err == nil {
			err = run.checkDecimalMark(cell)
		}
		if ok {
			run.appendPoint(c.times[run.parserIndex], value)
		} else if err == nil && !isMissing(cell) {
			err = c.rejectOrSkip(run.describeInvalidCell(cell, c.layout.decimalMark))
		}
		if err != nil {
			return fmt.Errorf("line %d, column %q: %w", row.line, c.layout.values[index].Name, err)
		}
	}
	return nil
}

func (c *chunk) rejectOrSkip(err error) error { return c.batch.RejectOrSkip(err, c.skipInvalid) }
