package quantity

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/query/joinrule"
	"github.com/phasordb/phasordb/series"
)

// cellsPerQueuedPoint is the memory of a queuedPoint and of its cell, in cells.
const cellsPerQueuedPoint = 4

// queuedPoint keeps its position in a row even if it is excluded, so that its partners are not paired with its neighbors.
type queuedPoint struct {
	series.Point
	isExcluded bool
}

// pairingQueue joins columns of points, which arrive in batches, with a tolerance.
type pairingQueue struct {
	rule    joinrule.Rule
	columns [][]queuedPoint
}

func newPairingQueue(columnCount int, tolerance time.Duration) *pairingQueue {
	rule := joinrule.Rule{Tolerance: uint64(tolerance), Heads: make([]joinrule.Head, columnCount)}
	return &pairingQueue{rule: rule, columns: make([][]queuedPoint, columnCount)}
}

// addCells adds the rows for which isStored is set to a column. Those that are absent from cells are excluded.
func (p *pairingQueue) addCells(column int, times []int64, cells series.Cells, isStored []bool) {
	for row, rowTime := range times {
		if isStored[row] {
			p.columns[column] = append(p.columns[column], queuedPoint{series.Point{Time: rowTime, Value: cells.Values[row]}, !cells.Present[row]})
		}
	}
}

// loadHeads returns the time of the next row, or series.EndOfTime.
func (p *pairingQueue) loadHeads() int64 {
	rowTime := series.EndOfTime
	for index, points := range p.columns {
		times := [2]int64{series.EndOfTime, series.EndOfTime}
		for position := range min(len(points), len(times)) {
			times[position] = points[position].Time
		}
		p.rule.Heads[index] = joinrule.Head{First: times[0], Second: times[1]}
		rowTime = min(rowTime, times[0])
	}
	return rowTime
}

// takeRows removes up to maxRowCount rows that no point after knownTime can change. In stored, excluded points are present.
func (p *pairingQueue) takeRows(knownTime int64, maxRowCount int) (rows series.Rows, stored []series.Cells) {
	rows.Columns, stored = make([]series.Cells, len(p.columns)), make([]series.Cells, len(p.columns))
	for len(rows.Times) < maxRowCount {
		rowTime := p.loadHeads()
		if rowTime == series.EndOfTime || len(p.columns) > 1 && !p.rule.IsDetermined(rowTime, knownTime) {
			break
		}
		rows.Times = append(rows.Times, rowTime)
		rowEnd := p.rule.FindRowEnd(rowTime)
		for index, head := range p.rule.Heads {
			point := queuedPoint{series.Point{Value: math.NaN()}, true}
			if head.First < rowEnd {
				point, p.columns[index] = p.columns[index][0], p.columns[index][1:]
			}
			cells := &rows.Columns[index]
			cells.Values, cells.Present = append(cells.Values, point.Value), append(cells.Present, !point.isExcluded)
			stored[index].Present = append(stored[index].Present, head.First < rowEnd)
		}
	}
	return rows, stored
}

// compactColumns frees the memory of the removed points, and returns the number of the others.
func (p *pairingQueue) compactColumns() (pointCount int) {
	for index, points := range p.columns {
		p.columns[index] = append([]queuedPoint(nil), points...)
		pointCount += len(points)
	}
	return pointCount
}

// pairedScan pairs the inputs of each quantity separately, so that no other column can change its points.
type pairedScan struct {
	reader  Reader
	table   *inputTable
	inputs  []*pairingQueue // One for each quantity.
	results *pairingQueue
	// knownTime is the time up to which the stored rows have been added.
	knownTime int64
}

func (r Reader) newPairedScan(table *inputTable) *pairedScan {
	s := &pairedScan{reader: r, table: table, results: newPairingQueue(len(table.quantities), r.Tolerance)}
	if r.JoinsResultsExactly {
		s.results = newPairingQueue(len(table.quantities), 0)
	}
	for _, q := range table.quantities {
		s.inputs = append(s.inputs, newPairingQueue(len(q.inputs), r.Tolerance))
	}
	return s
}

// scanPairedRows is scanStoredRows with a Tolerance.
func (r Reader) scanPairedRows(ctx context.Context, table *inputTable, interval series.Interval) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		table.pairing = r.newPairedScan(table)
		table.pairing.scanRows(ctx, interval)(yield)
	}
}

// scanAhead yields the rows that s has not yielded, for the quantities at indexes, which are those of group. It reads
// the stored rows before end, and leaves s unchanged. It requires JoinsResultsExactly.
func (s *pairedScan) scanAhead(ctx context.Context, group *inputTable, indexes []int, end int64) iter.Seq2[series.Rows, error] {
	copied := s.reader.newPairedScan(group)
	for position, index := range indexes {
		copied.results.columns[position] = slices.Clone(s.results.columns[index])
		for column, points := range s.inputs[index].columns {
			copied.inputs[position].columns[column] = slices.Clone(points)
		}
	}
	return copied.scanRows(ctx, series.Interval{Start: min(s.knownTime, end-1) + 1, End: end})
}

func (s *pairedScan) scanRows(ctx context.Context, interval series.Interval) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		columnCount := len(s.inputs)
		for _, queue := range s.inputs {
			columnCount += len(queue.columns)
		}
		batchRowCount := selectBatchRowCount(ctx, cellsPerQueuedPoint*columnCount)
		for rows, err := range splitBatches(s.reader.Source.Join(ctx, s.table.ids, interval, 0), batchRowCount) {
			if err != nil {
				yield(series.Rows{}, err)
				return
			}
			if !s.yieldResults(ctx, rows, rows.Times[len(rows.Times)-1], yield) {
				return
			}
		}
		s.yieldResults(ctx, series.Rows{Columns: make([]series.Cells, len(s.table.ids))}, series.EndOfTime, yield)
	}
}

// yieldResults adds the stored rows up to knownTime, and yields the results that they determine. It reports whether the scan continues.
func (s *pairedScan) yieldResults(ctx context.Context, rows series.Rows, knownTime int64, yield func(series.Rows, error) bool) bool {
	s.knownTime = knownTime
	resultsKnownTime, err := s.evaluateBatch(ctx, rows, knownTime)
	for err == nil {
		var results series.Rows
		err = admission.Run(ctx, 1, func(context.Context, int) error {
			results, _ = s.results.takeRows(resultsKnownTime, selectBatchRowCount(ctx, len(s.inputs)))
			return nil
		})
		if err == nil && len(results.Times) == 0 {
			return true
		}
		if err == nil && !yield(results, nil) {
			return false
		}
	}
	yield(series.Rows{}, err)
	return false
}

// evaluateBatch adds to s.results, and returns the time up to which all results are known.
func (s *pairedScan) evaluateBatch(ctx context.Context, rows series.Rows, knownTime int64) (int64, error) {
	if pendingCount := s.results.compactColumns(); pendingCount > maxPendingSamples {
		return 0, series.Errorf(series.CodeTooLarge, "the join holds %d samples during a gap of another stream, limit is %d; reduce tolerance=%v",
			pendingCount, maxPendingSamples, s.reader.Tolerance)
	}
	stored := series.Rows{Columns: make([]series.Cells, len(rows.Columns))}
	for index, cells := range rows.Columns {
		stored.Columns[index].Present = slices.Clone(cells.Present)
	}
	s.reader.excludeSamples(s.table, rows)
	err := admission.Run(ctx, len(s.inputs), func(_ context.Context, index int) error {
		q, queue, storedInputs := s.table.quantities[index], s.inputs[index], s.table.selectColumns(stored, index)
		for column, cells := range s.table.selectColumns(rows, index) {
			queue.addCells(column, rows.Times, cells, storedInputs[column].Present)
		}
		paired, storedInputs := queue.takeRows(knownTime, math.MaxInt)
		queue.compactColumns()
		s.table.alignments[index].addRows(q, paired.Times, storedInputs)
		var result series.Cells
		q.evaluateRows(paired.Columns, 0, len(paired.Times), &result)
		s.results.addCells(index, paired.Times, result, result.Present)
		return nil
	})
	if err != nil {
		return 0, err
	}
	resultsKnownTime := knownTime
	for _, queue := range s.inputs {
		if rowTime := queue.loadHeads(); rowTime != series.EndOfTime {
			resultsKnownTime = min(resultsKnownTime, max(rowTime, math.MinInt64+1)-1)
		}
	}
	return resultsKnownTime, nil
}
