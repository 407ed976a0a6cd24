package quantity

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/internal/storage/gaprule"
	"github.com/phasordb/phasordb/series"
)

const (
	// defaultMaxDistance bounds the distance across which a value is interpolated without a MaxGap.
	defaultMaxDistance = 10 * time.Second
	// maxPendingSamples bounds the samples that wait for the next sample of another stream.
	maxPendingSamples = 2 << 20
	// ResamplingBytes is the memory of maxPendingSamples.
	ResamplingBytes = 24 * maxPendingSamples
)

// Method is the function that gives a row its value from the samples around it.
type Method int

// The methods. docs/quantities.md defines them.
const (
	MethodAuto Method = iota // The result of aliasFilter, or else MethodMean for a row with at least two samples, or else MethodLinear.
	MethodMean
	MethodLowPass
	MethodLinear
	MethodPrevious
)

// Resampling converts quantities to a common rate.
//
// Invariant: a quantity is computed only at the times of its stored samples, and a row depends only on those values.
type Resampling struct {
	Rate   Rate
	Method Method
	// MaxGap is the largest distance between two samples across which a value is computed.
	// With 0, it is 10 sample periods as gaprule measures them, and at most the larger of defaultMaxDistance and the period of Rate.
	MaxGap time.Duration
	// maxPendingCount, if not 0, replaces maxPendingSamples.
	maxPendingCount int
}

// CheckQuantities fails for a quantity that the Method would distort.
func (r *Resampling) CheckQuantities(quantities []*Quantity) error {
	for _, q := range quantities {
		if r.Method != MethodAuto && r.Method != MethodPrevious && q.isRectangularPart() {
			return invalidf("%.64q is a part of a rectangular phasor, which any combination of samples shortens while it rotates; "+
				"pass interpolation=previous, or select the magnitude() and the angle() of the phasor", q.Stream.Name)
		}
	}
	return nil
}

// selectMethod returns MethodPrevious if a combination of samples of q has no meaning.
func (r *Resampling) selectMethod(q *Quantity, statusIDs map[series.StreamID]bool) Method {
	if !q.hasMeasurement(statusIDs) || q.isRectangularPart() {
		return MethodPrevious
	}
	return r.Method
}

// hasMeasurement reports whether an input of q is neither a bit field nor one of the status streams statusIDs.
func (q *Quantity) hasMeasurement(statusIDs map[series.StreamID]bool) bool {
	return slices.ContainsFunc(q.inputs, func(i *input) bool { return !isBitField(i.stream) && !statusIDs[i.stream.ID] })
}

// isRectangularPart reports whether q is the real or the imaginary part of a phasor, or a sum of such parts.
func (q *Quantity) isRectangularPart() bool {
	return slices.ContainsFunc(q.result.summands, func(i *input) bool {
		kind := i.stream.Tags["kind"]
		return kind == "real" || kind == "imaginary" || FindOtherPart(i.stream.Name) != ""
	})
}

// isBitField reports whether a value between two samples of stream has no meaning.
func isBitField(stream series.Stream) bool {
	if kind := stream.Tags["kind"]; kind != "" {
		return slices.Contains([]string{"status", "digital", "boolean", "time_quality", "alarm"}, kind)
	}
	return stream.Tags["unit"] == "" && textformat.IsBitFieldName(statusname.GetLastPart(stream))
}

func (r *Resampling) getMaxDistance() int64 {
	return int64(cmp.Or(r.MaxGap, max(defaultMaxDistance, time.Duration(r.Rate.getPeriod()))))
}

// getNeighborDistance bounds the distance of the samples that decide whether a distance is a gap.
func (r *Resampling) getNeighborDistance() int64 {
	return max(r.getMaxDistance(), int64(2*gaprule.GapFactor*r.Rate.getPeriod()))
}

// getRadius bounds the distance between a row and the samples that it combines, apart from its two neighbors.
func (r *Resampling) getRadius() int64 {
	if r.Method == MethodLowPass || r.Method == MethodAuto {
		return int64(filterRadius*r.Rate.getPeriod()) + maxTimeError
	}
	return r.getMeanRadius()
}

func (r *Resampling) getMeanRadius() int64 { return int64(r.Rate.getPeriod()/2) + 1 + maxTimeError }

// addMargins returns the interval of the samples that can determine a value in interval.
func (r *Resampling) addMargins(interval series.Interval) series.Interval {
	margin := r.getRadius()
	margin += min(r.getMaxDistance(), math.MaxInt64-margin)
	margin += min(r.getNeighborDistance(), math.MaxInt64-margin)
	return widenInterval(interval, margin)
}

// AddRadius widens interval by the largest distance of a row from the first or the last sample of its stream. r can be nil.
func (r *Resampling) AddRadius(interval series.Interval) series.Interval {
	if r == nil {
		return interval
	}
	return widenInterval(interval, r.getMeanRadius())
}

func widenInterval(interval series.Interval, margin int64) series.Interval {
	return series.Interval{
		Start: max(interval.Start, series.MinTime+margin) - margin,
		End:   min(interval.End, series.EndOfTime-margin) + margin,
	}
}

// GetInputInterval returns the interval of the samples that can determine the result in interval.
func (r Reader) GetInputInterval(interval series.Interval) series.Interval {
	if r.Resampling == nil {
		return interval
	}
	return r.Resampling.addMargins(interval)
}

// scanResampledRows is ScanRows with a Resampling.
func (r Reader) scanResampledRows(ctx context.Context, quantities []*Quantity, interval series.Interval) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		r.JoinsResultsExactly = true
		scanned, table := r.Resampling.addMargins(interval), newInputTable(quantities, interval)
		if err := r.subtractMarginTurns(ctx, quantities, series.Interval{Start: scanned.Start, End: min(interval.Start, series.EndOfTime-1) + 1}); err != nil {
			yield(series.Rows{}, err)
			return
		}
		s, batchRowCount := r.Resampling.newResampler(table, interval.Start), selectBatchRowCount(ctx, len(quantities))
		yieldRowsBefore := func(end int64) bool {
			for end = min(end, interval.End); s.nextTime < end; {
				err := admission.Run(ctx, 1, func(context.Context, int) error {
					s.computeRows(end, batchRowCount)
					return ctx.Err()
				})
				if !yield(removeEmptyRows(s.rows), err) || err != nil {
					return false
				}
			}
			return true
		}
		var evaluatedTime int64
		evaluated := func(yield func(series.Rows, error) bool) {
			r.scanStoredRows(ctx, table, scanned)(func(rows series.Rows, err error) bool {
				if len(rows.Times) > 0 {
					evaluatedTime = rows.Times[len(rows.Times)-1]
				}
				return yield(rows, err)
			})
		}
		for rows, err := range splitBatches(evaluated, batchRowCount) {
			if err == nil {
				err = s.enqueueRows(ctx, rows)
			}
			if err == nil && rows.Times[len(rows.Times)-1] == evaluatedTime && s.countPendingSamples(len(rows.Times)) > cmp.Or(s.maxPendingCount, maxPendingSamples) {
				err = r.advanceLaggingQueues(ctx, s, table, series.Interval{Start: evaluatedTime + 1, End: scanned.End})
			}
			if err != nil {
				yield(series.Rows{}, err)
				return
			}
			end := s.findDeterminedEnd()
			if !yieldRowsBefore(end) {
				return
			}
			if end >= interval.End {
				break
			}
		}
		for _, queue := range s.queues {
			queue.advanceTime(series.EndOfTime)
		}
		if !yieldRowsBefore(interval.End) {
			return
		}
		for index, q := range quantities {
			q.unfilteredCount = s.queues[index].unfilteredCount
		}
		if err := table.checkAlignment(); err != nil {
			yield(series.Rows{}, err)
		}
	}
}

// splitBatches limits each batch to maxRowCount rows, and omits the empty ones.
func splitBatches(batches iter.Seq2[series.Rows, error], maxRowCount int) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		for rows, err := range batches {
			if err != nil {
				yield(series.Rows{}, err)
				return
			}
			for start := 0; start < len(rows.Times); start += maxRowCount {
				end := min(start+maxRowCount, len(rows.Times))
				batch := series.Rows{Times: rows.Times[start:end]}
				for _, cells := range rows.Columns {
					batch.Columns = append(batch.Columns, series.Cells{Values: cells.Values[start:end], Present: cells.Present[start:end]})
				}
				if !yield(batch, nil) {
					return
				}
			}
		}
	}
}

// resampler merges the rows of one sampleQueue for each quantity.
type resampler struct {
	*Resampling
	queues []*sampleQueue
	// nextTime is the time of the next row.
	nextTime int64
	rows     series.Rows
}

func (r *Resampling) newResampler(table *inputTable, start int64) *resampler {
	s := &resampler{Resampling: r, nextTime: r.Rate.findNextTime(start)}
	for _, q := range table.quantities {
		s.queues = append(s.queues, r.newSampleQueue(q, r.selectMethod(q, table.isStatus)))
	}
	s.rows.Columns = make([]series.Cells, len(s.queues))
	return s
}

func (s *resampler) enqueueRows(ctx context.Context, rows series.Rows) error {
	return admission.Run(ctx, len(s.queues), func(_ context.Context, index int) error {
		s.queues[index].addCells(rows.Times, rows.Columns[index], s.nextTime)
		return nil
	})
}

// countPendingSamples returns what the queues hold beyond their last batch.
func (s *resampler) countPendingSamples(batchRowCount int) (count int) {
	for _, queue := range s.queues {
		count += max(len(queue.samples)+len(queue.filtered)-2*batchRowCount, 0)
	}
	return count
}

// findDeterminedEnd returns the time before which no further sample can change a row.
func (s *resampler) findDeterminedEnd() int64 {
	end := series.EndOfTime
	for _, queue := range s.queues {
		end = min(end, queue.determinedEnd)
	}
	return end
}

// computeRows replaces s.rows by the next rows before end. It skips the intervals in which no quantity has a value.
func (s *resampler) computeRows(end int64, maxRowCount int) {
	s.rows = truncateRows(s.rows, 0)
	for s.nextTime < end && len(s.rows.Times) < maxRowCount {
		s.rows.Times = append(s.rows.Times, s.nextTime)
		earliest := end
		for index, queue := range s.queues {
			value, isPresent, nextTime := queue.takeValue(s.nextTime)
			cells := &s.rows.Columns[index]
			cells.Values = append(cells.Values, value)
			cells.Present = append(cells.Present, isPresent)
			earliest = min(earliest, nextTime)
		}
		s.nextTime = s.Rate.findNextTime(earliest)
	}
}
