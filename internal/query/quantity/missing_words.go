package quantity

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// A query checks up to maxSingleChecks streams by themselves, and reads the times of one only up to maxComparedWords.
	maxSingleChecks        = 64
	maxComparedWords       = 1 << 16
	singleCheckConcurrency = 8
)

// timeDigests has the number and the digest of the times of each stream in one interval.
type timeDigests map[series.StreamID]summary.WindowDigest

// countMissingWords returns how many samples of i have no word at least. If isExact is not set, only their times can tell whether there are any.
func (d timeDigests) countMissingWords(i *input) (count uint64, isExact bool) {
	samples, words := d[i.stream.ID], d[i.status.ID]
	switch {
	case samples.Count > words.Count:
		return samples.Count - words.Count, true
	case samples.Digest == 0 || words.Digest == 0 || samples.Digest == words.Digest: // Expired points have no times.
		return 0, true
	case samples.Count == words.Count:
		return 1, true
	}
	return 0, words.Count > maxComparedWords
}

// findMissingWords returns a warning for each status stream that lacks the word of a sample of one of inputs, in the part of interval before
// getEnd of that input, as during an import or after a deletion of words. Those samples count as unflagged.
func (r Reader) findMissingWords(ctx context.Context, inputs []*input, interval series.Interval, getEnd func(*input) int64) (warnings []series.Warning, _ error) {
	if interval.End = min(interval.End, findSharedEnd(inputs, getEnd)); interval.Start >= interval.End {
		return nil, nil
	}
	statuses, digests := listStatusStreams(&Quantity{inputs: inputs}), timeDigests{}
	ids := series.ListIDs(statuses)
	if len(inputs) >= MinListedCount { // For fewer, one round trip is faster.
		if err := r.fetchDigests(ctx, ids, interval, digests); err != nil {
			return nil, err
		}
		ids, inputs = nil, slices.DeleteFunc(slices.Clone(inputs), func(i *input) bool { return i.fillsInterval(digests[i.status.ID].Count, interval) })
	}
	for _, input := range inputs {
		ids = append(ids, input.stream.ID)
	}
	if err := r.fetchDigests(ctx, ids, interval, digests); err != nil {
		return nil, err
	}
	missingCounts := map[series.StreamID]uint64{}
	var undecided []*input
	for _, input := range inputs {
		count, isExact := digests.countMissingWords(input)
		if (!isExact || count > 0 && getEnd(input) < interval.End) && len(undecided) < maxSingleChecks {
			undecided = append(undecided, input)
		} else {
			missingCounts[input.status.ID] = max(missingCounts[input.status.ID], count)
		}
	}
	counts := make([]uint64, len(undecided))
	err := r.Source.GetScheduler().ForEach(ctx, len(undecided), singleCheckConcurrency, func(ctx context.Context, index int) (err error) {
		counts[index], err = r.checkSingleInput(ctx, undecided[index], series.Interval{Start: interval.Start, End: min(interval.End, getEnd(undecided[index]))})
		return err
	})
	if err != nil {
		return nil, err
	}
	for index, input := range undecided {
		missingCounts[input.status.ID] = max(missingCounts[input.status.ID], counts[index])
	}
	for _, status := range statuses {
		if count := missingCounts[status.ID]; count > 0 {
			message := fmt.Sprintf("the result may include flagged samples: %s has no status words for at least %d of them", status.Name, count)
			warnings = append(warnings, series.Warning{Code: series.WarningFlaggedSamples, Name: status.Name, Count: count, Message: message})
		}
	}
	return warnings, nil
}

// findSharedEnd returns the earliest end among the inputs that are within maxStatusLag of the latest, so that frames on their way need no single checks.
func findSharedEnd(inputs []*input, getEnd func(*input) int64) int64 {
	latest := series.MinTime
	for _, input := range inputs {
		latest = max(latest, getEnd(input))
	}
	shared := latest
	for _, input := range inputs {
		if end := getEnd(input); end >= latest-int64(maxStatusLag) {
			shared = min(shared, end)
		}
	}
	return shared
}

// checkSingleInput returns how many samples of checked in interval have no word at least.
func (r Reader) checkSingleInput(ctx context.Context, checked *input, interval series.Interval) (uint64, error) {
	if interval.Start >= interval.End {
		return 0, nil
	}
	ids, digests := []series.StreamID{checked.stream.ID, checked.status.ID}, timeDigests{}
	err := r.fetchDigests(ctx, slices.Clone(ids), interval, digests)
	count, isExact := digests.countMissingWords(checked)
	if err != nil || isExact {
		return count, err
	}
	for rows, err := range r.Source.Join(ctx, ids, interval, 0) {
		if err != nil {
			return 0, err
		}
		for _, hasWord := range rows.Columns[1].Present {
			if !hasWord {
				count++
			}
		}
	}
	return count, nil
}

// fillsInterval reports whether wordCount words cover all of interval at the tag rate of i. More words show that the tag is too low.
func (i *input) fillsInterval(wordCount uint64, interval series.Interval) bool {
	rateHz, err := strconv.ParseFloat(i.stream.Tags["rate"], 64)
	return err == nil && rateHz > 0 && math.Abs(float64(wordCount)-rateHz*float64(uint64(interval.End-interval.Start))/1e9) < 1
}

// fetchDigests stores in digests that of each of ids, which can repeat.
func (r Reader) fetchDigests(ctx context.Context, ids []series.StreamID, interval series.Interval, digests timeDigests) error {
	if len(ids) == 0 {
		return nil
	}
	ids, grid := compactIDs(ids), CoverInterval(interval)
	windows, err := r.Source.DigestTimes(ctx, ids, grid.Interval, grid.Width)
	for index := range windows {
		var total summary.WindowDigest
		for position, window := range windows[index] {
			if position > 0 {
				window.Count, window.Digest = total.Count+window.Count, total.Digest.Add(window.Digest)
			}
			total = window
		}
		digests[ids[index]] = total
	}
	return err
}
