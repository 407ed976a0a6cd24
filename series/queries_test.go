package series

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestSortStreamsKeepsTheFirstStreams(t *testing.T) {
	for _, limit := range []int{1, 7, 100} {
		var streams []Stream
		for _, number := range rand.Perm(100) {
			streams = append(streams, Stream{Name: fmt.Sprintf("%02d", number)})
		}
		expected := slices.SortedFunc(slices.Values(streams), CompareStreams)[:limit]
		if actual := SortStreams(streams, limit); slices.CompareFunc(actual, expected, CompareStreams) != 0 {
			t.Errorf("limit=%d: actual %v, expected %v", limit, actual, expected)
		}
	}
}

func TestAlignWindows(t *testing.T) {
	for _, example := range []struct {
		interval, expected Interval
		maxCount           int
		expectedWidth      time.Duration
	}{
		{Interval{0, 16}, Interval{0, 16}, 4, 4},
		{Interval{1, 17}, Interval{0, 24}, 4, 8},
		{Interval{-3, 2}, Interval{-4, 4}, 2, 4},
		{Interval{5, 5}, Interval{5, 5}, 2, 1},
		{AllTime, AllTime, 8, 1 << 61},
	} {
		if actual, width := example.interval.AlignWindows(example.maxCount); actual != example.expected || width != example.expectedWidth {
			t.Errorf("%+v: actual %v with the width %d", example, actual, width)
		}
	}
}

func TestLongSubstringIsNotConvertedForEachStream(t *testing.T) {
	filter, stream := StreamFilter{Contains: strings.Repeat("A", 1<<20)}, Named("a")
	if actual := testing.AllocsPerRun(1, func() { filter.Matches(stream) }); actual > 0 {
		t.Errorf("Matches made %v allocations, expected none", actual)
	}
	if kelvin := (StreamFilter{Contains: "\u212a"}); !kelvin.Matches(Named("k")) {
		t.Error("a substring with more bytes than the name does not match, although its lower case does")
	}
}
