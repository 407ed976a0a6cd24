package quantity

import (
	"cmp"
	"context"
	"iter"
	"math"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/gaprule"
	"github.com/phasordb/phasordb/series"
)

const (
	// defaultMaxDistance bounds the distance across which a value is interpolated without a MaxGap.
	defaultMaxDistance = 10 * time.Second
	// maxPendingSamples bounds the samples that wait for the next sample of another stream.
	maxPendingSamples = 2 << 20
	// samplesPerBlock is the memory of a pathSummary, in samples.
	samplesPerBlock = 3
	// ResamplingBytes is the memory of maxPendingSamples.
	ResamplingBytes = 24 * maxPendingSamples
)

// Resampling converts streams to a common rate.
type Resampling struct {
	Rate Rate
	// HoldsPrevious selects the previous sample instead of linear interpolation and the low-pass filter.
	HoldsPrevious bool
	// MaxGap is the largest distance between two samples across which a value is computed.
	// With 0, it is 10 sample periods as gaprule measures them, and at most the larger of defaultMaxDistance and the period of Rate.
	MaxGap time.Duration
}

// PrepareQuantities must precede a scan of quantities with r. It fails for one that r cannot resample.
func (r *Resampling) PrepareQuantities(ctx context.Context, source Source, quantities []*Quantity) error {
	for _, q := range quantities {
		if q.hasNestedUnwrap() {
			return invalidf("quantity %.64q has unwrap() within unwrap(), whose turns rate cannot count; remove one of the calls", q.Stream.Name)
		}
	}
	if r.HoldsPrevious {
		return nil
	}
	return findOtherParts(ctx, source, quantities)
}

func (r *Resampling) getMaxDistance() int64 {
	return int64(cmp.Or(r.MaxGap, max(defaultMaxDistance, time.Duration(r.Rate.getPeriod()))))
}

// getNeighborDistance bounds the distance of the samples that decide whether a distance is a gap, and that estimate lost frames.
func (r *Resampling) getNeighborDistance() int64 {
	return max(r.getMaxDistance(), int64(2*gaprule.GapFactor*r.Rate.getPeriod()))
}

func (r *Resampling) newTrajectory() trajectory {
	return trajectory{rate: r.Rate, maxDistance: r.getMaxDistance(), radius: max(r.getMaxDistance(), int64(filterRadius*r.Rate.getPeriod()))}
}

// addMargins returns the interval of the samples that can determine a value in interval.
func (r *Resampling) addMargins(interval series.Interval, quantities []*Quantity) series.Interval {
	margin := max(r.getMaxDistance(), int64((filterRadius+gaprule.GapFactor+1)*r.Rate.getPeriod()))
	margin += min(r.getNeighborDistance(), math.MaxInt64-margin)
	hasTrajectory := func(q *Quantity) bool {
		return len(q.computedPhasors) > 0 || slices.ContainsFunc(q.inputs, (*input).hasOtherPart)
	}
	if slices.ContainsFunc(quantities, hasTrajectory) { // Beyond its radius, it needs the rest of a block, one step and a held sample.
		margin += min(r.getMaxDistance(), math.MaxInt64-margin)
		margin += min(int64(r.Rate.getPeriod())+1, math.MaxInt64-margin)
	}
	return series.Interval{
		Start: max(interval.Start, series.MinTime+margin) - margin,
		End:   min(interval.End, series.EndOfTime-margin) + margin,
	}
}

// bitFieldNamePattern matches names such as "Digital 1", "PMU_STAT" and "Status Flags".
var bitFieldNamePattern = regexp.MustCompile(`(^|[^A-Za-z])(?i:digitals?|digital ?words?|stat|status|flags)([^A-Za-z]|$)`)

// isBitField reports whether a value between two samples of stream has no meaning.
func isBitField(stream series.Stream) bool {
	if kind := stream.Tags["kind"]; kind != "" {
		return slices.Contains([]string{"status", "digital", "boolean", "time_quality"}, kind)
	}
	return stream.Tags["unit"] == "" && bitFieldNamePattern.MatchString(path.Base(stream.Name))
}

type resampler struct {
	*Resampling
	table  *inputTable
	queues []*sampleQueue
	// checks has one element for each quantity.
	checks [][]*rotationCheck
	// nextTime is the time of the next row.
	nextTime int64
	rows     series.Rows
}

// resampleRows converts batches, which have the columns of table and cover addMargins(interval).
func (r *Resampling) resampleRows(ctx context.Context, batches iter.Seq2[series.Rows, error], table *inputTable, interval series.Interval,
) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		s := r.newResampler(table, interval.Start)
		defer table.recordOmittedRows(s.queues)
		yieldRowsBefore := func(end int64) bool {
			for end = min(end, interval.End); s.nextTime < end; {
				err := admission.Run(ctx, 1, func(context.Context, int) error {
					return cmp.Or(s.computeRows(end, selectBatchRowCount(ctx, len(s.queues))), ctx.Err())
				})
				if !yield(s.rows, err) || err != nil {
					return false
				}
			}
			return true
		}
		for rows, err := range splitBatches(batches, selectBatchRowCount(ctx, len(s.queues))) {
			if err == nil {
				err = s.enqueueRows(ctx, rows)
			}
			if err != nil {
				yield(series.Rows{}, err)
				return
			}
			if !yieldRowsBefore(s.findDeterminedEnd(rows.Times[len(rows.Times)-1])) || s.nextTime >= interval.End {
				return
			}
		}
		for _, queue := range s.queues {
			queue.advanceTime(series.EndOfTime)
		}
		yieldRowsBefore(interval.End)
	}
}

// splitBatches limits each batch to maxRowCount rows.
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

func (r *Resampling) newResampler(table *inputTable, start int64) *resampler {
	s := &resampler{Resampling: r, table: table, nextTime: r.Rate.findNextTime(start)}
	for _, input := range table.inputs {
		queue := s.addQueue()
		queue.holdsPrevious = true
		if input != nil {
			queue.fullTurn = input.fullTurn
			queue.holdsPrevious = r.HoldsPrevious || isBitField(input.stream) || table.isStatus[input.stream.ID]
		}
	}
	for _, pair := range table.pairs {
		pair.trajectory = r.newTrajectory()
		s.addQueue()
		s.addQueue().fullTurn = angle.RadiansPerTurn
	}
	for range table.referenceColumns {
		queue := s.addQueue()
		queue.keepsUncertainRows = true
		// Rows that are denser than a reference show the turns better than it does.
		queue.maxDistance = min(queue.maxDistance, uint64(r.Rate.getPeriod()))
	}
	s.checks = make([][]*rotationCheck, len(table.quantities))
	for index, q := range table.quantities {
		for _, phasor := range q.listCheckedPhasors() {
			if !r.HoldsPrevious {
				s.checks[index] = append(s.checks[index], &rotationCheck{phasor, table, index, r.newTrajectory()})
			}
		}
	}
	s.rows.Columns = make([]series.Cells, len(s.queues))
	return s
}

func (s *resampler) addQueue() *sampleQueue {
	queue := &sampleQueue{rate: s.Rate, maxDistance: uint64(s.getMaxDistance()), hasMaxGap: s.MaxGap > 0, holdsPrevious: s.HoldsPrevious}
	queue.buffer.maxDistance = uint64(s.getNeighborDistance())
	s.queues = append(s.queues, queue)
	return queue
}

func (s *resampler) enqueueRows(ctx context.Context, rows series.Rows) error {
	addCells := func(column int, cells series.Cells) { s.queues[column].addCells(rows.Times, cells, s.nextTime) }
	var tasks []func()
	for column, cells := range rows.Columns {
		tasks = append(tasks, func() { addCells(column, cells) })
	}
	for _, pair := range s.table.pairs {
		tasks = append(tasks, func() {
			magnitudes, angles := pair.convertToPolar(rows)
			addCells(pair.magnitudeColumn, magnitudes)
			addCells(pair.magnitudeColumn+1, angles)
			pair.extendTrajectory(rows, s.nextTime)
		})
	}
	for index, q := range s.table.quantities {
		if len(q.unwrapCalls)+len(s.checks[index]) > 0 { // The calls of one quantity can share kernels.
			tasks = append(tasks, func() {
				for _, check := range s.checks[index] {
					check.extendTrajectory(rows, s.nextTime)
				}
				for _, call := range q.unwrapCalls {
					addCells(s.table.referenceColumns[call], call.computeReference(s.table.selectColumns(rows, index)))
				}
			})
		}
	}
	err := admission.Run(ctx, len(tasks), func(_ context.Context, index int) error {
		tasks[index]()
		return nil
	})
	if err != nil {
		return err
	}
	pendingCount := 0
	for _, queue := range s.queues {
		pendingCount += max(len(queue.samples)-len(rows.Times), 0)
	}
	for _, pair := range s.table.pairs {
		pendingCount += samplesPerBlock * max(len(pair.trajectory.blocks)-len(rows.Times), 0)
	}
	if pendingCount > maxPendingSamples {
		return series.Errorf(series.CodeTooLarge, "resampling holds %d samples during a gap of another stream, limit is %d; reduce max_gap=%v",
			pendingCount, maxPendingSamples, time.Duration(s.getMaxDistance()))
	}
	return nil
}

// findDeterminedEnd returns the time before which no sample after lastTime can change a value.
func (s *resampler) findDeterminedEnd(lastTime int64) int64 {
	end := lastTime + 1
	for _, queue := range s.queues {
		end = min(end, queue.findDeterminedEnd(lastTime))
	}
	for _, pair := range s.table.pairs {
		end = min(end, pair.trajectory.findDeterminedEnd(lastTime))
	}
	return end
}

// computeRows replaces s.rows by the next rows before end. It skips the intervals in which no stream has a value.
func (s *resampler) computeRows(end int64, maxRowCount int) error {
	s.rows = truncateRows(s.rows, 0)
	checks := slices.Concat(s.checks...)
	for s.nextTime < end && len(s.rows.Times) < maxRowCount {
		s.rows.Times = append(s.rows.Times, s.nextTime)
		earliest := end
		for index := range s.queues {
			value, isPresent, nextTime := s.queues[index].interpolateValue(s.nextTime)
			cells := &s.rows.Columns[index]
			cells.Values = append(cells.Values, value)
			cells.Present = append(cells.Present, isPresent)
			earliest = min(earliest, nextTime)
		}
		for _, pair := range s.table.pairs {
			pair.correctLastRow(s.rows, s.queues)
		}
		for _, check := range checks {
			if err := check.checkLastRow(s.rows, s.queues); err != nil {
				return err
			}
		}
		s.nextTime = s.Rate.findNextTime(earliest)
	}
	return nil
}
