package client

import (
	"slices"

	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// Run is a sequence of points of one stream.
type Run struct {
	Stream series.Stream
	Points series.Points
}

func (r *Run) validate() error {
	if err := r.Stream.Validate(); err != nil {
		return err
	}
	if timeCount, valueCount := len(r.Points.Times), len(r.Points.Values); timeCount != valueCount {
		return series.Errorf(series.CodeInvalid, "stream %q has %d times and %d values", r.Stream.Name, timeCount, valueCount)
	}
	return batch.ValidateTimes(r.Points.Times)
}

// mergeRuns concatenates the runs of each stream ID in order, because only one mutation is atomic.
// A stream has the name and tags of its first run with points. The argument is not modified.
func mergeRuns(runs []Run) ([]Run, error) {
	if len(runs) < 2 {
		return runs, nil
	}
	merged := make([]Run, 0, len(runs))
	indexes := make(map[series.StreamID]int, len(runs))
	for _, run := range runs {
		if len(run.Points.Times) == 0 {
			continue
		}
		if index, isRepeated := indexes[run.Stream.ID]; isRepeated {
			if other := merged[index].Stream; other.Name != run.Stream.Name && other.BaseName() != run.Stream.BaseName() {
				return nil, ownids.NewSharedIDError(run.Stream, other.BaseName())
			}
			points := &merged[index].Points
			points.Times = append(points.Times, run.Points.Times...)
			points.Values = append(points.Values, run.Points.Values...)
			continue
		}
		// Without spare capacity, an append cannot overwrite the caller's memory.
		run.Points = series.Points{Times: slices.Clip(run.Points.Times), Values: slices.Clip(run.Points.Values)}
		indexes[run.Stream.ID] = len(merged)
		merged = append(merged, run)
	}
	return merged, nil
}
