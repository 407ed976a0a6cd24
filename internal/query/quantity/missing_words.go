package quantity

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/phasordb/phasordb/series"
)

// findMissingWords returns a warning for each status stream that has fewer words in interval than one of inputs has samples,
// as during an import or after a deletion of words. Those samples count as unflagged.
func (r Reader) findMissingWords(ctx context.Context, inputs []*input, interval series.Interval) (warnings []series.Warning, _ error) {
	if len(inputs) == 0 || interval.Start >= interval.End {
		return nil, nil
	}
	statuses, counts := listStatusStreams(&Quantity{inputs: inputs}), map[series.StreamID]uint64{}
	ids := series.ListIDs(statuses)
	if len(inputs) >= MinListedCount { // For fewer, one round trip is faster.
		if err := r.fetchCounts(ctx, ids, interval, counts); err != nil {
			return nil, err
		}
		ids, inputs = nil, slices.DeleteFunc(slices.Clone(inputs), func(i *input) bool { return i.fillsInterval(counts[i.status.ID], interval) })
	}
	for _, input := range inputs {
		ids = append(ids, input.stream.ID)
	}
	if err := r.fetchCounts(ctx, ids, interval, counts); err != nil {
		return nil, err
	}
	missingCounts := map[series.StreamID]uint64{}
	for _, input := range inputs {
		sampleCount := counts[input.stream.ID]
		missingCounts[input.status.ID] = max(missingCounts[input.status.ID], sampleCount-min(counts[input.status.ID], sampleCount))
	}
	for _, status := range statuses {
		if count := missingCounts[status.ID]; count > 0 {
			message := fmt.Sprintf("the result may include flagged samples: %s has no status words for at least %d of them", status.Name, count)
			warnings = append(warnings, series.Warning{Code: series.WarningFlaggedSamples, Name: status.Name, Count: count, Message: message})
		}
	}
	return warnings, nil
}

// fillsInterval reports whether wordCount words cover all of interval at the tag rate of i.
func (i *input) fillsInterval(wordCount uint64, interval series.Interval) bool {
	rateHz, err := strconv.ParseFloat(i.stream.Tags["rate"], 64)
	return err == nil && rateHz > 0 && float64(wordCount+1) > rateHz*float64(uint64(interval.End-interval.Start))/1e9
}

// fetchCounts stores in counts the number of points in interval of each of ids, which can repeat.
func (r Reader) fetchCounts(ctx context.Context, ids []series.StreamID, interval series.Interval, counts map[series.StreamID]uint64) error {
	if len(ids) == 0 {
		return nil
	}
	ids, grid := compactIDs(ids), CoverInterval(interval)
	windows, err := r.Source.WindowsMany(ctx, ids, grid.Interval, grid.Width)
	for index := range windows {
		counts[ids[index]] = 0
		for _, window := range windows[index] {
			counts[ids[index]] += countPoints(window)
		}
	}
	return err
}
