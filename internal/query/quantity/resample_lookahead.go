package quantity

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// lookaheadGroupSize bounds the memory of the second join of a resampling.
const lookaheadGroupSize = 128

// advanceLaggingQueues reads ahead in the quantities that are in a gap or slow, so that the others need not hold their samples until those continue.
// That at least halves the time span of the pending rows. unread is the rest of the scan of table.
// Without a Tolerance, the quantities must not have evaluated any of it.
func (r Reader) advanceLaggingQueues(ctx context.Context, s *resampler, table *inputTable, unread series.Interval) error {
	middle := s.findDeterminedEnd()/2 + (max(unread.Start, series.MinTime+s.getRadius())-s.getRadius())/2
	var lagging []int
	for index, queue := range s.queues {
		if queue.determinedEnd < middle {
			lagging = append(lagging, index)
		}
	}
	unread.End = min(unread.End, s.addMargins(series.Interval{Start: unread.Start, End: unread.Start}).End)
	for indexes := range slices.Chunk(lagging, lookaheadGroupSize) {
		if err := r.advanceQueues(ctx, s, table, indexes, unread); err != nil {
			return err
		}
	}
	return nil
}

// advanceQueues adds the samples of ahead to the queues at indexes, and stops for each once its rows before ahead are determined.
func (r Reader) advanceQueues(ctx context.Context, s *resampler, table *inputTable, indexes []int, ahead series.Interval) error {
	var quantities []*Quantity
	var queues []*sampleQueue
	for _, index := range indexes {
		quantities, queues = append(quantities, table.quantities[index]), append(queues, s.queues[index])
	}
	defer saveTurnCounts(quantities)()
	isLagging := func(queue *sampleQueue) bool { return queue.determinedEnd < ahead.Start }
	group := newInputTable(quantities, ahead)
	group.isStatus = table.isStatus
	batches := r.scanStoredRows(ctx, group, ahead)
	if table.pairing != nil { // The scan includes the partners of the samples at the end of ahead, and their rivals.
		batches = table.pairing.scanAhead(ctx, group, indexes, widenInterval(widenInterval(ahead, int64(r.Tolerance)), int64(r.Tolerance)).End)
	}
	for rows, err := range splitBatches(batches, kernelRowCount) {
		if err != nil {
			return err
		}
		rowCount, _ := slices.BinarySearch(rows.Times, ahead.End)
		for index, queue := range queues {
			if rowCount > 0 && isLagging(queue) {
				queue.addCells(rows.Times[:rowCount], rows.Columns[index], s.nextTime)
			}
		}
		if !slices.ContainsFunc(queues, isLagging) {
			return nil
		}
	}
	for _, queue := range queues {
		if isLagging(queue) && ahead.End > queue.unreadStart {
			queue.advanceTime(ahead.End - 1)
		}
	}
	return nil
}
