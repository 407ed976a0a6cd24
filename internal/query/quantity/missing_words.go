package quantity

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// timeDigests has the number and the digest of the times of each stream in one interval.
type timeDigests map[series.StreamID]summary.WindowDigest

// countMissingWords returns how many of samples have no word at least. If isDecided is not set, only their times can tell whether there are any.
func countMissingWords(samples, words summary.WindowDigest) (count uint64, isDecided bool) {
	switch {
	case samples.Count > words.Count:
		return samples.Count - words.Count, true
	case samples.Count < words.Count:
		return 0, samples.Count == 0
	case samples.Digest == 0 || words.Digest == 0 || samples.Digest == words.Digest: // Expired points have no times.
		return 0, true
	default:
		return 1, true
	}
}

// findMissingWords returns a warning for each status stream that lacks the word of a sample of one of inputs, in the part of interval before
// getEnd of that input, as during an import or after a deletion of words. Those samples count as unflagged.
func (r Reader) findMissingWords(ctx context.Context, inputs []*input, interval series.Interval, getEnd func(*input) int64) (warnings []series.Warning, err error) {
	sharedEnd := findSharedEnd(inputs, getEnd)
	if interval.End = min(interval.End, sharedEnd); interval.Start >= interval.End {
		return nil, nil
	}
	search := newWordSearch(r, len(inputs))
	if len(inputs) >= MinListedCount { // For fewer, one round trip is faster.
		hours := series.Interval{Start: rollup.AlignDown(interval.Start, int64(time.Hour)), End: min(rollup.AlignAfter(interval.End-1, int64(time.Hour)), sharedEnd)}
		if inputs, err = r.selectDifferingInputs(ctx, inputs, hours); err != nil {
			return nil, err
		}
	}
	digests, err := r.fetchDigests(ctx, inputs, interval)
	if err != nil {
		return nil, err
	}
	type comparisonKey struct {
		statusID series.StreamID
		samples  summary.WindowDigest
		end      int64
	}
	var undecided, undigested []wordComparison
	isListed := map[comparisonKey]bool{}
	for _, checked := range inputs {
		samples, words, end := digests[checked.stream.ID], digests[checked.status.ID], min(interval.End, getEnd(checked))
		key := comparisonKey{checked.status.ID, samples, end}
		comparison := wordComparison{input: checked, interval: series.Interval{Start: interval.Start, End: end}, pointCount: samples.Count + words.Count}
		if count, isDecided := countMissingWords(samples, words); isDecided && (count == 0 || end == interval.End) {
			search.missingCounts[checked] = count
			if count == 0 && samples.Count > 0 && (samples.Digest == 0 || words.Digest == 0) && end > interval.Start {
				undigested = append(undigested, comparison)
			}
		} else if end > interval.Start && (samples.Digest == 0 || !isListed[key]) { // The channels of a device usually have the same times.
			isListed[key] = true
			undecided = append(undecided, comparison)
		}
	}
	if err := search.compareTimes(ctx, undecided); err != nil {
		return nil, err
	}
	if err := search.compareEqualCounts(ctx, undigested); err != nil {
		return nil, err
	}
	return listMissingWordWarnings(inputs, search), nil
}

func listMissingWordWarnings(inputs []*input, search *wordSearch) (warnings []series.Warning) {
	missingCounts, unverifiedNames := map[series.StreamID]uint64{}, map[series.StreamID]string{}
	for _, checked := range inputs {
		missingCounts[checked.status.ID] = max(missingCounts[checked.status.ID], search.missingCounts[checked])
		if search.isUnverified[checked] {
			unverifiedNames[checked.status.ID] = checked.stream.Name
		}
	}
	for _, status := range listStatusStreams(&Quantity{inputs: inputs}) {
		warning := series.Warning{Code: series.WarningFlaggedSamples, Name: status.Name, Count: missingCounts[status.ID]}
		if name, isUnverified := unverifiedNames[status.ID]; warning.Count > 0 {
			warning.Message = fmt.Sprintf("the result may include flagged samples: %s has no status words for at least %d of them", status.Name, warning.Count)
		} else if isUnverified {
			warning.Message = fmt.Sprintf("the result may include flagged samples: %s has fewer samples than %s has words, "+
				"and their times have expired or are too many to compare", name, status.Name)
		} else {
			continue
		}
		warnings = append(warnings, warning)
	}
	return warnings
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

// selectDifferingInputs omits the inputs that have exactly the times of their words in hours. The digests of whole hours need no leaves.
func (r Reader) selectDifferingInputs(ctx context.Context, inputs []*input, hours series.Interval) ([]*input, error) {
	digests, err := r.fetchDigests(ctx, inputs, hours)
	if series.HasCode(err, series.CodeInvalid) || series.HasCode(err, series.CodeDataLoss) { // Kept statistics or damage outside the queried interval.
		return inputs, nil
	}
	return slices.DeleteFunc(slices.Clone(inputs), func(i *input) bool {
		samples := digests[i.stream.ID]
		return samples.Count == 0 || samples.Digest != 0 && samples.Digest == digests[i.status.ID].Digest
	}), err
}

// listSampleAndWordIDs returns the distinct streams of inputs and their status streams.
func listSampleAndWordIDs(inputs []*input) (ids []series.StreamID) {
	for _, input := range inputs {
		ids = append(ids, input.stream.ID, input.status.ID)
	}
	return compactIDs(ids)
}

// fetchDigests returns those of inputs and of their status streams.
func (r Reader) fetchDigests(ctx context.Context, inputs []*input, interval series.Interval) (timeDigests, error) {
	if len(inputs) == 0 {
		return timeDigests{}, nil
	}
	ids, grid := listSampleAndWordIDs(inputs), CoverInterval(interval)
	windows, err := r.Source.DigestTimes(ctx, ids, grid.Interval, grid.Width)
	digests := make(timeDigests, len(ids))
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
	return digests, err
}
