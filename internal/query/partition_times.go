package query

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

const (
	// A profile divides an interval into profileWindowCount windows. They are even if none has over maxUnevenness times the mean density.
	profileWindowCount = 8
	maxUnevenness      = 1.25
	// A profile has at least minProfiledCount streams, and minUnevenProfiledCount if those are uneven.
	minProfiledCount       = 2
	minUnevenProfiledCount = 16
	// maxConcurrentProfiles bounds the requests of a plan.
	maxConcurrentProfiles = 16
)

// timeLoad is an interval in which rows are about evenly spaced.
type timeLoad struct {
	series.Interval
	rowCount float64
}

// rowProfiler finds the times of the rows of some streams from the summaries of a sample of them.
type rowProfiler struct {
	reader source.Reader
	ids    []series.StreamID
	// step divides the distance of each bound from the start. With hasWindows, a stream has at most one row in each.
	step       uint64
	hasWindows bool
	// maxRowCount is the number of rows of ids up to which an interval is not divided.
	maxRowCount float64
}

// balanceTimes moves the bounds between partitions that differ only in time, so that they have similar numbers of rows.
func (e *Executor) balanceTimes(ctx context.Context, plan *Plan, partitions []Partition, step uint64) ([]Partition, error) {
	var groups [][]Partition
	for index, partition := range partitions {
		if index == 0 || partition.Streams[0].ID != partitions[index-1].Streams[0].ID {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], partition)
	}
	err := e.Reader.GetScheduler().ForEach(ctx, len(groups), maxConcurrentProfiles, func(ctx context.Context, index int) error {
		group := groups[index]
		if len(group) == 1 {
			return nil
		}
		profiler := rowProfiler{reader: e.Reader.WithArithmeticMeans(), step: step, hasWindows: plan.Windows != nil}
		whole := series.Interval{Start: group[0].Interval.Start, End: group[len(group)-1].Interval.End}
		// A small sample suffices to show that the equal times of the group are right.
		for _, sampleCount := range []int{minProfiledCount, minUnevenProfiledCount} {
			profiler.ids, _ = sampleStreams(group[0].Streams, max(sampledStreamCount/len(groups), sampleCount))
			loads, err := profiler.measureLoads(ctx, whole, len(group))
			if err != nil || len(loads) == 1 && loads[0].Interval == whole {
				groups[index] = group
				return err
			}
			if len(loads) > 0 {
				groups[index] = cutAtQuantiles(group, loads, step)
			}
			if len(profiler.ids) >= min(len(group[0].Streams), minUnevenProfiledCount) {
				break
			}
		}
		return nil
	})
	return slices.Concat(groups...), err
}

func sumRows(loads []timeLoad) (rowCount float64) {
	for _, load := range loads {
		rowCount += load.rowCount
	}
	return rowCount
}

func measureDuration(interval series.Interval) float64 {
	return float64(uint64(interval.End - interval.Start))
}

// measureLoads returns the loads of interval, in enough detail to cut it into sliceCount slices.
func (p *rowProfiler) measureLoads(ctx context.Context, interval series.Interval, sliceCount int) ([]timeLoad, error) {
	parts, err := p.countRows(ctx, interval)
	if err != nil {
		return nil, err
	}
	p.maxRowCount = sumRows(parts) / float64(sliceCount) / 2
	return p.refineParts(ctx, interval, parts)
}

// countRows divides interval into windows, and returns those that have rows.
func (p *rowProfiler) countRows(ctx context.Context, interval series.Interval) ([]timeLoad, error) {
	width := ((uint64(interval.End-interval.Start)-1)/p.step/profileWindowCount + 1) * p.step
	windowsByStream, err := p.reader.WindowsMany(ctx, p.ids, interval, time.Duration(width))
	parts := make([]timeLoad, profileWindowCount)
	for _, window := range slices.Concat(windowsByStream...) {
		part, rowCount := &parts[uint64(window.Start-interval.Start)/width], float64(window.Count+window.NonFinite)
		part.Interval = series.Interval{Start: window.Start, End: window.Start + int64(min(width, uint64(interval.End-window.Start)))}
		if p.hasWindows {
			rowCount = min(rowCount, math.Ceil(measureDuration(part.Interval)/float64(p.step)))
		}
		part.rowCount += rowCount
	}
	return slices.DeleteFunc(parts, func(part timeLoad) bool { return part.rowCount == 0 }), err
}

// refineParts returns the loads of interval, whose result of countRows is parts. If those are even, and so is the first of them
// at each finer level, all of interval counts as even. So the usual plan needs few requests, whatever the number of its partitions.
func (p *rowProfiler) refineParts(ctx context.Context, interval series.Interval, parts []timeLoad) (loads []timeLoad, _ error) {
	whole := timeLoad{interval, sumRows(parts)}
	isEven := !slices.ContainsFunc(parts, func(part timeLoad) bool {
		return part.rowCount/measureDuration(part.Interval) > maxUnevenness*whole.rowCount/measureDuration(interval)
	})
	for index, part := range parts {
		refined := parts[index : index+1]
		if part.rowCount > p.maxRowCount && uint64(part.End-part.Start) > p.step {
			finer, err := p.countRows(ctx, part.Interval)
			if err == nil {
				refined, err = p.refineParts(ctx, part.Interval, finer)
			}
			if err != nil {
				return nil, err
			}
		}
		if index == 0 && isEven && len(refined) == 1 && refined[0].Interval == part.Interval {
			return []timeLoad{whole}, nil
		}
		loads = append(loads, refined...)
	}
	return loads, nil
}

// cutAtQuantiles returns up to as many partitions as group has, which cover its interval and have equal shares of loads.
func cutAtQuantiles(group []Partition, loads []timeLoad, step uint64) (partitions []Partition) {
	next, end := group[0], group[len(group)-1].Interval.End
	share, precedingCount, cutCount := sumRows(loads)/float64(len(group)), 0.0, 0
	addPartition := func(bound int64, shareIndex int) {
		next.Interval.End, next.EstimatedRowCount = bound, group[0].EstimatedRowCount*uint64(shareIndex-cutCount)
		partitions, next.Interval.Start, cutCount = append(partitions, next), bound, shareIndex
	}
	index := 1
	for _, load := range loads {
		for ; index < len(group) && share*float64(index) <= precedingCount+load.rowCount; index++ {
			stepCount := math.Ceil(measureDuration(load.Interval) / float64(step))
			offset := math.Round(stepCount*(share*float64(index)-precedingCount)/load.rowCount) * float64(step)
			bound := load.End
			if offset < measureDuration(load.Interval) {
				bound = load.Start + int64(min(uint64(offset)+step/2, uint64(load.End-load.Start))/step*step)
			}
			if bound > next.Interval.Start && bound < end {
				addPartition(bound, index)
			}
		}
		precedingCount += load.rowCount
	}
	addPartition(end, len(group))
	return partitions
}
