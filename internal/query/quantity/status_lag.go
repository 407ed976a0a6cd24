package quantity

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// A query waits up to statusTimeout for a status stream that is up to maxStatusLag behind samples that are up to maxLiveAge old.
const (
	maxLiveAge         = time.Minute
	maxStatusLag       = time.Second
	statusTimeout      = 250 * time.Millisecond
	statusPollInterval = 5 * time.Millisecond
)

// WaitForStatusWords precedes a scan of interval. A frame reaches the owners of its streams at different times, so the newest filler
// of a flagged device could be read before its status word. The scan therefore omits the samples of such a device that are newer than
// its latest at this call, and the call waits briefly for the words of the others.
func (r Reader) WaitForStatusWords(ctx context.Context, quantities []*Quantity, interval series.Interval, excluded ExcludedCounts) error {
	liveStart := time.Now().Add(-maxLiveAge).UnixNano()
	var inputs []*input
	for _, q := range quantities {
		for _, input := range q.inputs {
			if interval.End > liveStart && input.getColumnKey().isFiltered && excluded[input.status.ID] > 0 {
				inputs = append(inputs, input)
			}
		}
	}
	ends, err := r.fetchEnds(ctx, inputs, func(i *input) series.StreamID { return i.stream.ID })
	if err != nil {
		return err
	}
	inputs = slices.DeleteFunc(inputs, func(i *input) bool { return ends[i.stream.ID] <= liveStart })
	for _, input := range inputs {
		input.liveEnd = ends[input.stream.ID]
	}
	for deadline := time.Now().Add(statusTimeout); ; task.System.Sleep(ctx, statusPollInterval) {
		ends, err := r.fetchEnds(ctx, inputs, func(i *input) series.StreamID { return i.status.ID })
		inputs = slices.DeleteFunc(inputs, func(i *input) bool {
			end := min(i.liveEnd, interval.End)
			return ends[i.status.ID] >= end || ends[i.status.ID] < end-int64(maxStatusLag)
		})
		if err != nil || len(inputs) == 0 || !time.Now().Before(deadline) {
			return err
		}
	}
}

// fetchEnds returns the time after the latest point of the stream that selectID gives for each of inputs.
func (r Reader) fetchEnds(ctx context.Context, inputs []*input, selectID func(*input) series.StreamID) (map[series.StreamID]int64, error) {
	ends := map[series.StreamID]int64{}
	var ids []series.StreamID
	for _, input := range inputs {
		if _, isListed := ends[selectID(input)]; !isListed {
			ends[selectID(input)], ids = series.MinTime, append(ids, selectID(input))
		}
	}
	if len(ids) == 0 {
		return ends, nil
	}
	points, err := r.Source.Latest(ctx, ids)
	for index, point := range points {
		if point != nil {
			ends[ids[index]] = point.Time + 1
		}
	}
	return ends, err
}

// LimitInterval returns the part of interval that a scan of a stored stream covers after WaitForStatusWords.
func (q *Quantity) LimitInterval(interval series.Interval) series.Interval {
	interval.End = max(min(interval.End, q.inputs[0].liveEnd), interval.Start)
	return interval
}
