package quantity

import (
	"context"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/series"
)

// A query waits up to statusTimeout for a status stream that is up to maxStatusLag behind samples that are up to maxLiveAge old.
const (
	maxLiveAge         = time.Minute
	maxStatusLag       = time.Second
	statusTimeout      = 250 * time.Millisecond
	statusPollInterval = 5 * time.Millisecond
)

// WaitForStatusWords precedes CountExcluded and a scan of interval. A frame reaches the owners of its streams at different times,
// so filler could be read before its status word. The scan therefore omits the samples that arrive ahead of their words after
// this call, and the call waits briefly for the words of the others. It returns a warning for each status stream that still lacks some, or lacks older ones.
func (r Reader) WaitForStatusWords(ctx context.Context, quantities []*Quantity, interval series.Interval) (warnings []series.Warning, _ error) {
	scheduler := r.Source.GetScheduler()
	liveStart := scheduler.Now().Add(-maxLiveAge).UnixNano()
	requested := interval
	if r.Resampling != nil {
		interval = r.Resampling.addMargins(interval)
	}
	var filtered, inputs []*input
	var ids []series.StreamID
	for _, q := range quantities {
		for _, input := range q.inputs {
			if !input.getColumnKey().isFiltered {
				continue
			}
			if filtered = append(filtered, input); interval.End > liveStart {
				inputs, ids = append(inputs, input), append(ids, input.stream.ID, input.status.ID)
			}
		}
	}
	ends := map[series.StreamID]int64{}
	if err := r.fetchEnds(ctx, ids, ends); err != nil {
		return nil, err
	}
	requiredEnds := map[series.StreamID]int64{} // By status stream.
	for _, input := range inputs {
		if end := min(ends[input.stream.ID], interval.End); end > max(liveStart, interval.Start) {
			requiredEnds[input.status.ID] = max(requiredEnds[input.status.ID], end)
		}
	}
	for deadline := scheduler.Now().Add(statusTimeout); scheduler.Now().Before(deadline); {
		ids = nil
		for id, requiredEnd := range requiredEnds {
			if ends[id] < requiredEnd && ends[id] >= requiredEnd-int64(maxStatusLag) {
				ids = append(ids, id)
			}
		}
		if len(ids) == 0 {
			break
		}
		scheduler.Sleep(ctx, statusPollInterval)
		if err := r.fetchEnds(ctx, ids, ends); err != nil {
			return nil, err
		}
	}
	for _, input := range inputs {
		input.liveEnd = max(liveStart, requiredEnds[input.status.ID], ends[input.status.ID])
	}
	warnings, err := r.findMissingWords(ctx, filtered, requested, func(checked *input) int64 { // Later samples and words may be on their way.
		if requiredEnds[checked.status.ID] == 0 {
			return liveStart
		}
		return max(liveStart, min(ends[checked.stream.ID], ends[checked.status.ID]))
	})
	if err != nil {
		return nil, err
	}
	for _, status := range listStatusStreams(&Quantity{inputs: inputs}) {
		if requiredEnd, isLive := requiredEnds[status.ID]; isLive && ends[status.ID] < requiredEnd {
			message := fmt.Sprintf("the result may include flagged samples: %s has no status words for the newest ones yet", status.Name)
			warnings = append(warnings, series.Warning{Code: series.WarningFlaggedSamples, Name: status.Name, Message: message})
		}
	}
	return warnings, nil
}

// fetchEnds stores in ends the time after the latest point of each of ids, which can repeat.
func (r Reader) fetchEnds(ctx context.Context, ids []series.StreamID, ends map[series.StreamID]int64) error {
	if len(ids) == 0 {
		return nil
	}
	ids = compactIDs(ids)
	fetched, err := r.Source.Ends(ctx, ids)
	for index, end := range fetched {
		ends[ids[index]] = end
	}
	return err
}

// LimitInterval returns the part of interval that a scan of a stored stream covers after WaitForStatusWords.
func (q *Quantity) LimitInterval(interval series.Interval) series.Interval {
	interval.End = max(min(interval.End, q.inputs[0].liveEnd), interval.Start)
	return interval
}
