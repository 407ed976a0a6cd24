package quantity

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/series"
)

const (
	// kernelRowCount keeps the intermediate results of an expression in the processor's cache.
	kernelRowCount = 256
	maxBatchCells  = 256 << 10
)

// Reader scans quantities. It joins their inputs, excludes samples by their status, evaluates, and then resamples.
type Reader struct {
	Source Source
	// Tolerance pairs the inputs of each quantity, and then the results.
	Tolerance time.Duration
	// JoinsResultsExactly limits Tolerance to the inputs of each quantity.
	JoinsResultsExactly bool
	// StatusMask excludes each sample whose status word has one of its bits.
	StatusMask uint32
	// Resampling is nil for the stored times.
	Resampling *Resampling
	// excludesAsNaN turns an excluded sample into NaN instead of removing it.
	excludesAsNaN bool
	// ObserveUncertainFlags, if not nil, receives the name of a status stream that may flag samples which kept statistics include. Calls can be concurrent.
	ObserveUncertainFlags func(statusName string)
}

// ScanRows yields a table with one column for each of quantities, in bounded memory. The rows are valid
// until the next iteration. If the result is incomplete, the last element is an error.
func (r Reader) ScanRows(ctx context.Context, quantities []*Quantity, interval series.Interval) iter.Seq2[series.Rows, error] {
	if r.Resampling != nil {
		return r.scanResampledRows(ctx, quantities, interval)
	}
	return func(yield func(series.Rows, error) bool) {
		table := newInputTable(quantities, interval)
		for rows, err := range r.scanStoredRows(ctx, table, interval) {
			if !yield(rows, err) || err != nil {
				return
			}
		}
		if err := table.checkAlignment(); err != nil {
			yield(series.Rows{}, err)
		}
	}
}

// scanStoredRows yields the quantities of table at the stored times, and records their alignments.
func (r Reader) scanStoredRows(ctx context.Context, table *inputTable, interval series.Interval) iter.Seq2[series.Rows, error] {
	if r.Tolerance > 0 {
		return r.scanPairedRows(ctx, table, interval)
	}
	return func(yield func(series.Rows, error) bool) {
		quantities := table.quantities
		results := series.Rows{Columns: make([]series.Cells, len(quantities))}
		batchRowCount := selectBatchRowCount(ctx, len(quantities))
		for rows, err := range r.Source.Join(ctx, table.ids, interval, 0) {
			if err == nil {
				table.recordAlignment(rows)
				r.excludeSamples(table, rows)
			}
			for start := 0; start < len(rows.Times) && err == nil; start += batchRowCount {
				end := min(start+batchRowCount, len(rows.Times))
				results.Times = append(results.Times[:0], rows.Times[start:end]...)
				err = admission.Run(ctx, len(quantities), func(_ context.Context, index int) error {
					quantities[index].evaluateRows(table.selectColumns(rows, index), start, end, &results.Columns[index])
					return nil
				})
				if err == nil && !yield(removeEmptyRows(results), nil) {
					return
				}
			}
			if err != nil {
				yield(series.Rows{}, err)
				return
			}
		}
	}
}

// ScanPoints is ScanRows for one quantity. A part may be empty.
func (r Reader) ScanPoints(ctx context.Context, q *Quantity, interval series.Interval) iter.Seq2[series.Points, error] {
	return selectOnlyColumn(r.ScanRows(ctx, []*Quantity{q}, interval))
}

func selectOnlyColumn(batches iter.Seq2[series.Rows, error]) iter.Seq2[series.Points, error] {
	return func(yield func(series.Points, error) bool) {
		for rows, err := range batches {
			points := series.Points{Times: rows.Times}
			if err == nil {
				points.Values = rows.Columns[0].Values
			}
			if !yield(points, err) {
				return
			}
		}
	}
}

func selectBatchRowCount(ctx context.Context, columnCount int) int {
	return max(budget.ScaleBatch(ctx, maxBatchCells)/columnCount, kernelRowCount)
}

// excludeSamples keeps the status words themselves, and each sample in a row without one.
func (r Reader) excludeSamples(table *inputTable, rows series.Rows) {
	for index, input := range table.inputs {
		if r.StatusMask == 0 || input == nil || !input.hasStatus() || table.isStatus[input.stream.ID] {
			continue
		}
		cells, statuses := rows.Columns[index], rows.Columns[table.indexes[columnKey{id: input.status.ID}]]
		for row, status := range statuses.Values {
			if status != 0 && statuses.Present[row] && series.IsFlagged(status, r.StatusMask) || rows.Times[row] >= input.liveEnd {
				cells.Values[row] = math.NaN()
				cells.Present[row] = cells.Present[row] && r.excludesAsNaN
			}
		}
	}
}

// evaluateRows replaces result by the values of q in the rows [start, end) of its inputs.
func (q *Quantity) evaluateRows(inputs []series.Cells, start, end int, result *series.Cells) {
	result.Values = slices.Grow(result.Values[:0], end-start)
	columns := make([][]float64, len(inputs))
	for first := start; first < end; first += kernelRowCount {
		for index, cells := range inputs {
			columns[index] = cells.Values[first:min(first+kernelRowCount, end)]
		}
		result.Values = append(result.Values, q.result.computeReals(columns)...)
	}
	result.Present = slices.Grow(result.Present[:0], end-start)[:end-start]
	isComplete := !slices.ContainsFunc(inputs, func(cells series.Cells) bool { return slices.Contains(cells.Present[start:end], false) })
	for row := range result.Present {
		if result.Present[row] = isComplete || q.hasInputs(inputs, start+row); !result.Present[row] {
			result.Values[row] = math.NaN()
		}
	}
}

// removeEmptyRows removes the rows in which every cell is absent. It modifies its argument.
func removeEmptyRows(rows series.Rows) series.Rows {
	if !slices.Contains(rows.Columns[0].Present, false) {
		return rows
	}
	keptCount := 0
	for row, rowTime := range rows.Times {
		if !slices.ContainsFunc(rows.Columns, func(cells series.Cells) bool { return cells.Present[row] }) {
			continue
		}
		rows.Times[keptCount] = rowTime
		for _, cells := range rows.Columns {
			cells.Values[keptCount], cells.Present[keptCount] = cells.Values[row], cells.Present[row]
		}
		keptCount++
	}
	return truncateRows(rows, keptCount)
}

// truncateRows returns the first rowCount rows. It modifies the columns of its argument.
func truncateRows(rows series.Rows, rowCount int) series.Rows {
	rows.Times = rows.Times[:rowCount]
	for index, cells := range rows.Columns {
		rows.Columns[index] = series.Cells{Values: cells.Values[:rowCount], Present: cells.Present[:rowCount]}
	}
	return rows
}
