package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// Consecutive flagged words that are up to maxFlaggedStep apart share an interval.
	maxFlaggedStep      = 250 * time.Millisecond
	maxFlaggedIntervals = 256
)

// flaggedTimes covers the times at which an alarm has seen a flagged word, with disjoint intervals in time order.
// They stay flagged for correctionDelay after their words are replaced, because a correction replaces a word and its filler at different moments.
type flaggedTimes []series.Interval

// addWords adds the flagged ones of words, and forgets the intervals that end before start, and the oldest beyond maxFlaggedIntervals.
func (f *flaggedTimes) addWords(words series.Points, start int64) {
	intervals, followsFlag := *f, false
	for index, wordTime := range words.Times {
		isFlagged := isFlaggedWord(words.Values[index])
		if isFlagged && followsFlag && wordTime-words.Times[index-1] <= int64(maxFlaggedStep) {
			intervals[len(intervals)-1].End = wordTime + 1
		} else if isFlagged {
			intervals = append(intervals, series.Interval{Start: wordTime, End: wordTime + 1})
		}
		followsFlag = isFlagged
	}
	slices.SortFunc(intervals, func(first, second series.Interval) int { return cmp.Compare(first.Start, second.Start) })
	kept := intervals[:0]
	for _, interval := range intervals {
		if last := len(kept) - 1; last >= 0 && interval.Start <= kept[last].End {
			kept[last] = uniteIntervals(kept[last], interval)
		} else if interval.End > start {
			kept = append(kept, interval)
		}
	}
	*f = kept[max(0, len(kept)-maxFlaggedIntervals):]
}

func (f *flaggedTimes) remove(removed series.Interval) { (*intervalSet)(f).remove(removed) }

func (f flaggedTimes) contains(wordTime int64) bool {
	index, _ := slices.BinarySearchFunc(f, wordTime+1, func(interval series.Interval, end int64) int { return cmp.Compare(interval.End, end) })
	return index < len(f) && f[index].Start <= wordTime
}

func isFlaggedWord(word float64) bool {
	return word != 0 && series.IsFlagged(word, series.BadStatusMask)
}
