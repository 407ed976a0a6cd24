package source

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/query/joinrule"
	"github.com/phasordb/phasordb/series"
)

// MaxJoinStreams is the largest number of streams in a Join.
const MaxJoinStreams = 8192

const (
	joinBatchCells   = 256 << 10
	minJoinBatchRows = 256
	minJoinPageBytes = 4 << 10
)

// Join yields a table with one column for each of ids, in bounded memory. Every
// point is in exactly one row, and points with equal times share a row. A row
// has the time of its earliest point, and spans at most tolerance. A point that
// fits in two rows is in that of its nearer neighbor. The order of ids affects
// only that of the columns. The rows are valid until the next iteration. If the
// result is incomplete, the last element is an error.
func (r Reader) Join(ctx context.Context, ids []series.StreamID, interval series.Interval, tolerance time.Duration) iter.Seq2[series.Rows, error] {
	return r.join(ctx, ids, interval, tolerance, func(*joiner) {})
}

func (r Reader) join(ctx context.Context, ids []series.StreamID, interval series.Interval, tolerance time.Duration, prepare func(*joiner),
) iter.Seq2[series.Rows, error] {
	reportRead(ctx, rawQuery, ids)
	return func(yield func(series.Rows, error) bool) {
		j, err := r.newJoiner(ids, interval, tolerance)
		if err == nil {
			prepare(j)
		}
		for err == nil {
			err = admission.Run(ctx, 1, func(ctx context.Context, _ int) error { return j.readRows(ctx) })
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

func (i *joinInput) getUnreadTimes() []int64 { return i.points.Times[i.next:] }

type joiner struct {
	reader Reader
	inputs []joinInput
	rule   joinrule.Rule
	// lookahead is the number of points of each stream that must be known beyond a row.
	lookahead int
	rows      series.Rows
	// maxRoundBytes, if not 0, lets each round double the bytes that the join has received, up to that size.
	maxRoundBytes int
}

func (r Reader) newJoiner(ids []series.StreamID, interval series.Interval, tolerance time.Duration) (*joiner, error) {
	if len(ids) > MaxJoinStreams {
		return nil, series.Errorf(series.CodeTooLarge, "join has %d streams, limit is %d", len(ids), MaxJoinStreams)
	}
	if tolerance < 0 {
		return nil, series.Errorf(series.CodeInvalid, "tolerance=%v is negative", tolerance)
	}
	j := &joiner{reader: r, rows: series.Rows{Columns: make([]series.Cells, len(ids))}}
	j.rule = joinrule.Rule{Tolerance: uint64(tolerance), Heads: make([]joinrule.Head, len(ids))}
	if tolerance > 0 {
		j.lookahead = 1
	}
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
	cellLimit := budget.ScaleBatch(ctx, joinBatchCells)
	for rowLimit := max(cellLimit/max(len(j.inputs), 1), minJoinBatchRows); len(j.rows.Times) < rowLimit; {
		// Each row takes at most one point of a stream, so rowCount rows need no refill.
		rowCount, isExhausted := rowLimit-len(j.rows.Times), true
		for index := range j.inputs {
			input := &j.inputs[index]
			if err := j.refill(ctx, input); err != nil {
				return err
			}
			if unreadCount := len(input.getUnreadTimes()); unreadCount > 0 {
				rowCount, isExhausted = min(rowCount, max(unreadCount-j.lookahead, 1)), false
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

// decodeChunk replaces the points by those of the next chunk. It keeps the
// unread point, of which there is at most one.
func (i *joinInput) decodeChunk(ctx context.Context) (err error) {
	var unread series.Point
	hasUnread := i.next < len(i.points.Times)
	if hasUnread {
		unread = series.Point{Time: i.points.Times[i.next], Value: i.points.Values[i.next]}
	}
	i.points, err = decodeChunks(ctx, i.chunks[:1], nil, i.points)
	i.chunks, i.next = i.chunks[1:], 0
	if hasUnread {
		i.points.Times = slices.Insert(i.points.Times, 0, unread.Time)
		i.points.Values = slices.Insert(i.points.Values, 0, unread.Value)
	}
	return err
}

// refill leaves input with more than j.lookahead unread points, except at the end of its stream.
func (j *joiner) refill(ctx context.Context, input *joinInput) (err error) {
	for len(input.getUnreadTimes()) <= j.lookahead && err == nil {
		switch {
		case len(input.chunks) > 0:
			err = input.decodeChunk(ctx)
		case len(input.pages) > 0:
			input.chunks = input.popPage().Chunks
		case input.remainder != nil:
			err = j.fetchRound(ctx)
		default:
			return nil
		}
		if err == nil {
			err = admission.Yield(ctx)
		}
	}
	return err
}

// fetchRound fetches a page for every stream that has none in reserve.
func (j *joiner) fetchRound(ctx context.Context) error {
	var selected []*cursor
	receivedBytes := 0
	for _, input := range j.inputs {
		receivedBytes += input.receivedBytes
		if len(input.pages) == 0 && input.remainder != nil {
			selected = append(selected, input.cursor)
		}
	}
	admission.Release(ctx)
	pageBytes := max(max(budget.ScaleBatch(ctx, roundBytes), min(receivedBytes, j.maxRoundBytes))/len(j.inputs), minJoinPageBytes)
	return j.reader.fetchPages(ctx, rawQuery, selected, pageBytes)
}
