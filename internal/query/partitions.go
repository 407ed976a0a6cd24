package query

import (
	"context"
	"math"
	"net/url"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

const (
	// DefaultPartitionRows gives a table of 160 MB in memory.
	DefaultPartitionRows = 8_000_000
	// MaxPartitionCount bounds the size of a plan.
	MaxPartitionCount = 100_000
	// The rows of up to sampledStreamCount streams are counted for each part of a selection. Their mean stands for the others.
	sampledStreamCount = 1024
	// maxPartitionStreams leaves room for streams that are created after the plan.
	maxPartitionStreams = MaxSelectedStreams / 2
	// The query of a partition lists its streams, unless a filter selects them. All lists together have about
	// targetListedBytes, and one has at most maxListedBytes, which is half of what a server accepts in a URL.
	targetListedBytes = 16 << 20
	maxListedBytes    = 512 << 10
)

// Partition is the selected streams of some ranges, in an interval.
type Partition struct {
	// Ranges is valid only for a selection with a filter.
	Ranges   source.RangeSpan
	Interval series.Interval
	// Streams has those that were selected when the partition was planned. Consecutive partitions that differ only in time share it.
	Streams           []series.Stream
	EstimatedRowCount uint64
}

// rangeLoad is what a selection has in one range, or in a part of it.
type rangeLoad struct {
	streams  []series.Stream
	rowCount float64
	// listedRowCounts and listedBytes are set only for listed streams. They are the rows of each, and the size of all names in a URL.
	listedRowCounts []float64
	listedBytes     int
}

func measureListedName(name string) int { return len("&stream=") + len(url.QueryEscape(name)) }

// PlanPartitions divides the points, or the windows, that plan selects into disjoint partitions of about rowCount rows. They cover
// every range, unless the result is empty. A stream is divided in time only if its range is too large, and then between its windows.
func (e *Executor) PlanPartitions(ctx context.Context, plan *Plan, rowCount int) ([]Partition, error) {
	loads, extent := make([]rangeLoad, e.Reader.RangeCount()), series.Interval{Start: series.EndOfTime, End: series.MinTime}
	e.Reader.UsesStatistics = plan.Windows != nil && !plan.isAnalysis()
	err := e.VisitSelection(plan.Selection, func(selection Selection) error {
		part := *plan
		part.Selection = selection
		streams, err := e.SelectData(ctx, &part)
		if err != nil {
			return err
		}
		covered, err := e.limitToRows(ctx, plan, series.ListIDs(streams))
		if err == nil && covered.Start < covered.End {
			extent = series.Interval{Start: min(extent.Start, covered.Start), End: max(extent.End, covered.End)}
		}
		if err == nil {
			err = e.addLoads(ctx, plan, streams, covered, loads)
		}
		return err
	})
	if err != nil || extent.Start >= extent.End {
		return nil, err
	}
	step := uint64(1)
	if plan.Windows != nil {
		if step = uint64(plan.Windows.Width); plan.Bounds.OmitsStart { // The windows are anchored at the Unix epoch.
			extent.Start -= (extent.Start%int64(step) + int64(step)) % int64(step)
		}
	}
	partitions, err := divideLoads(loads, extent, step, float64(rowCount))
	if err != nil {
		return nil, err
	}
	return e.balanceTimes(ctx, plan, partitions, step)
}

// limitToRows replaces each omitted bound of plan by that of the rows of ids. A resampled row can precede the first point, or follow the last.
func (e *Executor) limitToRows(ctx context.Context, plan *Plan, ids []series.StreamID) (series.Interval, error) {
	bounds := plan.Bounds
	bounds.Interval = plan.Resampling.AddRadius(bounds.Interval)
	covered, err := e.limitToData(ctx, ids, bounds)
	if covered.Start < covered.End {
		covered = plan.Resampling.AddRadius(covered)
	}
	start := max(covered.Start, plan.Bounds.Start)
	return series.Interval{Start: start, End: max(min(covered.End, plan.Bounds.End), start)}, err
}

// sampleStreams returns up to maxCount of streams, which are stride apart.
func sampleStreams(streams []series.Stream, maxCount int) (sampled []series.StreamID, stride int) {
	stride = len(streams)/maxCount + 1
	stride += 1 - stride%2 // The names of a device's channels repeat with an even period more often than with an odd one.
	for index := 0; index < len(streams); index += stride {
		sampled = append(sampled, streams[index].ID)
	}
	return sampled, stride
}

func (e *Executor) addLoads(ctx context.Context, plan *Plan, streams []series.Stream, interval series.Interval, loads []rangeLoad) error {
	sampled, stride := sampleStreams(streams, sampledStreamCount)
	grid := quantity.CoverInterval(interval)
	totals, err := e.Reader.WithArithmeticMeans().WindowsMany(ctx, sampled, grid.Interval, grid.Width)
	if err != nil {
		return err
	}
	maxRowCount, duration := math.Inf(1), measureDuration(interval)
	if plan.Windows != nil {
		maxRowCount = math.Ceil(duration / float64(plan.Windows.Width))
	}
	counts, meanCount := make([]float64, len(sampled)), 0.0
	for index, windows := range totals {
		for _, window := range windows {
			counts[index] = min(counts[index]+float64(window.Count+window.NonFinite), maxRowCount)
		}
		meanCount += counts[index] / float64(len(sampled))
	}
	for index, stream := range streams {
		load, rowCount := &loads[series.RangeOf(stream.ID, len(loads))], meanCount
		if index%stride == 0 {
			rowCount = counts[index/stride]
		}
		if plan.Selection.Filter != nil && e.Memory != nil {
			stream = series.Stream{ID: stream.ID} // The memory of its metadata is released.
		}
		if plan.Selection.Filter == nil {
			load.listedRowCounts, load.listedBytes = append(load.listedRowCounts, rowCount), load.listedBytes+measureListedName(stream.Name)
		}
		load.streams, load.rowCount = append(load.streams, stream), load.rowCount+rowCount
	}
	return nil
}

// splitLongLists divides the loads whose lists are so long that each slice of time cannot repeat them. It returns the size of the longest list to permit.
func splitLongLists(loads []rangeLoad, targetRowCount float64) (parts []rangeLoad, limitBytes int) {
	partitionCount := 1.0
	for _, load := range loads {
		partitionCount += load.rowCount / targetRowCount
	}
	limitBytes = min(int(targetListedBytes/partitionCount), maxListedBytes)
	for _, load := range loads {
		if load.listedBytes <= limitBytes {
			parts = append(parts, load)
			continue
		}
		var part rangeLoad
		for index, stream := range load.streams {
			nameBytes := measureListedName(stream.Name)
			if len(part.streams) > 0 && part.listedBytes+nameBytes > limitBytes {
				parts, part = append(parts, part), rangeLoad{}
			}
			part = rangeLoad{streams: append(part.streams, stream), rowCount: part.rowCount + load.listedRowCounts[index], listedBytes: part.listedBytes + nameBytes}
		}
		parts = append(parts, part)
	}
	return parts, limitBytes
}

// divideLoads cuts interval only at multiples of step from its start.
func divideLoads(loads []rangeLoad, interval series.Interval, step uint64, targetRowCount float64) (partitions []Partition, _ error) {
	stepCount := (uint64(interval.End-interval.Start)-1)/step + 1
	loads, listLimitBytes := splitLongLists(loads, targetRowCount)
	for start, end := 0, 0; start < len(loads); start = end {
		var total rangeLoad
		for ; end < len(loads); end++ {
			next := loads[end]
			isFull := total.rowCount+next.rowCount > targetRowCount || len(total.streams)+len(next.streams) > maxPartitionStreams ||
				total.listedBytes+next.listedBytes > listLimitBytes
			if isFull && len(total.streams) > 0 && len(next.streams) > 0 {
				break
			}
			total = rangeLoad{streams: append(total.streams, next.streams...), rowCount: total.rowCount + next.rowCount, listedBytes: total.listedBytes + next.listedBytes}
		}
		sliceCount := min(max(math.Ceil(total.rowCount/targetRowCount), 1), float64(stepCount))
		if float64(len(partitions))+sliceCount > MaxPartitionCount {
			return nil, series.Errorf(series.CodeTooLarge, "the scan needs more than %d partitions of %.0f rows; use larger ones, fewer streams or a shorter interval",
				MaxPartitionCount, targetRowCount)
		}
		sliceSteps := (stepCount-1)/uint64(sliceCount) + 1
		for index := uint64(0); index < uint64(sliceCount) && index*sliceSteps < stepCount && len(total.streams) > 0; index++ {
			slice := series.Interval{Start: interval.Start + int64(index*sliceSteps*step), End: interval.End}
			if sliceSteps < stepCount-index*sliceSteps {
				slice.End = slice.Start + int64(sliceSteps*step)
			}
			partitions = append(partitions, Partition{source.RangeSpan{Start: start, End: end}, slice, total.streams, uint64(total.rowCount / sliceCount)})
		}
	}
	return partitions, nil
}
