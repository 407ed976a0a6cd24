package csvimport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// rowKey is the part of a row that says whether it overwrites the preceding one.
type rowKey struct {
	line  int // 0 if there is no row.
	time  int64
	texts []string // The cells of layout.texts.
}

// chunk is a run of whole rows, which is parsed independently of the others.
type chunk struct {
	layout      *layout
	skipInvalid bool
	text        []byte
	lineOffset  int // The number of lines before text.

	// The results of parse.
	points      []series.Points
	counts      Counts
	first, last rowKey
	err         error
	done        chan struct{}
}

// parse sets the results, and reuses the memory of earlier ones.
func (c *chunk) parse(separator rune) {
	defer close(c.done)
	for index := range c.points {
		c.points[index] = c.points[index].Slice(0, 0)
	}
	c.counts, c.first, c.last, c.err = emptyCounts, rowKey{}, rowKey{}, nil
	times := *c.layout.times // It caches the layout of the last date.
	rows := newRowReader(bytes.NewReader(c.text), separator)
	rows.lineOffset = c.lineOffset
	for key := (rowKey{}); c.err == nil; {
		next, err := rows.read()
		if errors.Is(err, io.EOF) {
			return
		}
		if c.err = err; err == nil && next.line >= c.layout.firstDataLine {
			c.err = c.appendRow(next, &times, &key)
		}
	}
}

// appendRow uses key as scratch memory.
func (c *chunk) appendRow(row row, times *timeParser, key *rowKey) error {
	if len(row.cells) > c.layout.width && slices.ContainsFunc(row.cells[c.layout.width:], isNonBlank) {
		return c.rejectOrSkip(fmt.Errorf("line %d: the row has %d cells, the header has %d", row.line, len(row.cells), c.layout.width))
	}
	timestamp, err := times.parse(row)
	if err != nil {
		return c.rejectOrSkip(fmt.Errorf("line %d: %w", row.line, err))
	}
	*key = rowKey{row.line, timestamp, key.texts[:0]}
	for _, column := range c.layout.texts {
		key.texts = append(key.texts, row.cell(column.index))
	}
	if err := c.counts.checkRepetition(c.last, *key, c.layout.texts); err != nil {
		return err
	}
	if c.first.line == 0 {
		c.first = rowKey{key.line, key.time, slices.Clone(key.texts)}
	}
	c.last, *key = *key, c.last
	c.counts.add(Counts{Rows: 1, First: timestamp, Last: timestamp})
	for index := range c.layout.values {
		column := &c.layout.values[index]
		cell := row.cell(column.index)
		if cell == "" {
			continue
		}
		value, ok, err := column.parseCell(cell, c.layout.decimalMark)
		if ok {
			c.points[index].Times = append(c.points[index].Times, timestamp)
			c.points[index].Values = append(c.points[index].Values, value)
			c.counts.Points++
		} else if err == nil && !isMissing(cell) {
			err = c.rejectOrSkip(column.describeInvalidCell(cell, c.layout.decimalMark))
		}
		if err != nil {
			return fmt.Errorf("line %d, column %q: %w", row.line, column.Name, err)
		}
	}
	return nil
}

func (c *chunk) rejectOrSkip(err error) error {
	if c.skipInvalid {
		c.counts.Invalid++
		return nil
	}
	return fmt.Errorf("%w (--skip-invalid ignores such input)", err)
}
