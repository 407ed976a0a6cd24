package client

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/timeslice"
	"github.com/phasordb/phasordb/series"
)

// MaxJoinStreams is the largest number of streams in a Join.
const MaxJoinStreams = 4096

const (
	joinBatchCells   = 256 << 10
	minJoinBatchRows = 256
	minJoinPageBytes = 4 << 10
)

// Join yields a table with one column for each of ids, in bounded memory. A row
// has the time of the earliest remaining point, and takes the next point of
// each stream that is at most tolerance later. Every point is in exactly one
// row. The rows are valid until the next iteration. If the result is
// incomplete, the last element is an error.
func (c *Client) Join(ctx context.Context, ids []series.StreamID, interval series.Interval, tolerance time.Duration) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		j, err := c.newJoiner(ids, interval, tolerance)
		for err == nil {
			err = timeslice.Run(ctx, 1, func(ctx context.Context, _ int) error { return j.readRows(ctx) })
			if err == nil && (len(j.rows.Times) == 0 || !yield(j.rows, nil)) {
				return
			}
		}
		yield(series.Rows{}, series.AsError(err))
	}
}

// joinInput is the unread points of one stream: points, then chunks, then the cursor.
type joinInput struct {
	*cursor
	chunks []*pb.Chunk
	points series.Points
	next   int // The index of the first unread element of points.
}

type joiner struct {
	client    *Client
	inputs    []joinInput
	tolerance uint64
	rows      series.Rows
}

func (c *Client) newJoiner(ids []series.StreamID, interval series.Interval, tolerance time.Duration) (*joiner, error) {
	if len(ids) > MaxJoinStreams {
		return nil, series.Errorf(series.CodeTooLarge, "join has %d streams, limit is %d", len(ids), MaxJoinStreams)
	}
	if tolerance < 0 {
		return nil, series.Errorf(series.CodeInvalid, "tolerance=%v is negative", tolerance)
	}
	j := &joiner{client: c, tolerance: uint64(tolerance), rows: series.Rows{Columns: make([]series.Cells, len(ids))}}
	for _, current := range newCursors(ids, interval) {
		j.inputs = append(j.inputs, joinInput{cursor: current})
	}
	return j, interval.Validate()
}

// readRows replaces j.rows. They are empty at the end.
func (j *joiner) readRows(ctx context.Context) error {
	j.rows.Times = j.rows.Times[:0]
	for index, cells := range j.rows.Columns {
		j.rows.Columns[index] = series.Cells{Values: cells.Values[:0], Present: cells.Present[:0]}
	}
	for rowLimit := max(joinBatchCells/max(len(j.inputs), 1), minJoinBatchRows); len(j.rows.Times) < rowLimit; {
		// Each row takes at most one point of a stream, so rowCount rows need no refill.
		rowCount, isExhausted := rowLimit-len(j.rows.Times), true
		for index := range j.inputs {
			input := &j.inputs[index]
			if err := j.refill(ctx, input); err != nil {
				return err
			}
			if unreadCount := len(input.points.Times) - input.next; unreadCount > 0 {
				rowCount, isExhausted = min(rowCount, unreadCount), false
			}
		}
		if isExhausted {
			break
		}
		if !j.appendAlignedRows(rowCount) {
			j.appendRows(rowCount)
		}
	}
	return nil
}

// appendAlignedRows copies whole columns, if the next rowCount times of all streams are equal.
func (j *joiner) appendAlignedRows(rowCount int) bool {
	var times []int64
	for _, input := range j.inputs {
		unread := input.points.Times[input.next:]
		if len(unread) < rowCount || times != nil && !slices.Equal(times, unread[:rowCount]) {
			return false
		}
		times = unread[:rowCount]
	}
	j.rows.Times = append(j.rows.Times, times...)
	present := slices.Repeat([]bool{true}, rowCount)
	for index := range j.inputs {
		input, cells := &j.inputs[index], &j.rows.Columns[index]
		cells.Values, cells.Present = append(cells.Values, input.points.Values[input.next:][:rowCount]...), append(cells.Present, present...)
		input.next += rowCount
	}
	return true
}

func (j *joiner) appendRows(rowCount int) {
	for range rowCount {
		rowTime := series.EndOfTime
		for index := range j.inputs {
			if input := &j.inputs[index]; input.next < len(input.points.Times) {
				rowTime = min(rowTime, input.points.Times[input.next])
			}
		}
		j.rows.Times = append(j.rows.Times, rowTime)
		for index := range j.inputs {
			input, cells, value := &j.inputs[index], &j.rows.Columns[index], math.NaN()
			isPresent := input.next < len(input.points.Times) && uint64(input.points.Times[input.next]-rowTime) <= j.tolerance
			if isPresent {
				value = input.points.Values[input.next]
				input.next++
			}
			cells.Values, cells.Present = append(cells.Values, value), append(cells.Present, isPresent)
		}
	}
}

// refill leaves input without unread points only at the end of its stream.
func (j *joiner) refill(ctx context.Context, input *joinInput) (err error) {
	for input.next == len(input.points.Times) && err == nil {
		switch {
		case len(input.chunks) > 0:
			input.points, err = decodeChunks(input.chunks[:1], input.points)
			input.chunks, input.next = input.chunks[1:], 0
		case len(input.pages) > 0:
			input.chunks = input.popPage().Chunks
		case input.remainder != nil:
			err = j.fetchRound(ctx)
		default:
			return nil
		}
		if err == nil {
			err = timeslice.Yield(ctx)
		}
	}
	return err
}

// fetchRound fetches a page for every stream that has none in reserve.
func (j *joiner) fetchRound(ctx context.Context) error {
	var selected []*cursor
	for _, input := range j.inputs {
		if len(input.pages) == 0 && input.remainder != nil {
			selected = append(selected, input.cursor)
		}
	}
	timeslice.Release(ctx)
	return j.client.fetchPages(ctx, rawQuery, selected, max(roundBytes/len(j.inputs), minJoinPageBytes))
}
