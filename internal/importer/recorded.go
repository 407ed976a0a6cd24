package importer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// maxComparedGap bounds the stored points that are read between two times of a run.
const maxComparedGap = int64(time.Minute)

// checkRecordedRuns returns an error if one of runs that has IsRecorded would replace a stored point by another value.
func (t *streamTable) checkRecordedRuns(ctx context.Context, runs []Run) error {
	if t.SkipStreamCheck {
		return nil
	}
	runs = slices.DeleteFunc(slices.Clone(runs), func(run Run) bool { return !run.IsRecorded || !t.isStored[run.Name] })
	for len(runs) > 0 {
		count := slices.IndexFunc(runs, func(run Run) bool { return !slices.Equal(run.Points.Times, runs[0].Points.Times) })
		if count < 0 {
			count = len(runs)
		}
		if err := t.compareWithStoredPoints(ctx, runs[:count]); err != nil {
			return err
		}
		runs = runs[count:]
	}
	return nil
}

// compareWithStoredPoints takes runs that have the same times, in any order.
func (t *streamTable) compareWithStoredPoints(ctx context.Context, runs []Run) error {
	ids := make([]series.StreamID, len(runs))
	for index, run := range runs {
		ids[index] = t.byRunName[run.Name].ID
	}
	indexesByTime := map[int64]int{}
	for index, timestamp := range runs[0].Points.Times {
		indexesByTime[timestamp] = index
	}
	for _, interval := range listCoveringIntervals(runs[0].Points.Times) {
		for part, err := range t.ScanPoints(ctx, ids, interval) {
			if err != nil {
				return fmt.Errorf("read the points of %d streams: %w", len(ids), err)
			}
			run := runs[part.StreamIndex]
			for storedIndex, timestamp := range part.Data.Times {
				index, exists := indexesByTime[timestamp]
				if stored := part.Data.Values[storedIndex]; exists && math.Float64bits(stored) != math.Float64bits(run.Points.Values[index]) {
					return fmt.Errorf("stream %q has the value %v at %s, and the file has %v, as after a step of the device's clock; "+
						"pass another --prefix, or --skip-stream-check to replace the stored points",
						t.Prefix+run.Name, stored, textformat.AppendTime(nil, timestamp), run.Points.Values[index])
				}
			}
		}
	}
	return nil
}

func listCoveringIntervals(times []int64) (intervals []series.Interval) {
	for _, timestamp := range slices.Sorted(slices.Values(times)) {
		if len(intervals) == 0 || timestamp-intervals[len(intervals)-1].End > maxComparedGap {
			intervals = append(intervals, series.Interval{Start: timestamp})
		}
		intervals[len(intervals)-1].End = timestamp + 1
	}
	return intervals
}
