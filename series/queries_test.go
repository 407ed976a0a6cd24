package series

import (
	"testing"
	"time"
)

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
			t.Errorf("%+v: got %v with the width %d", example, actual, width)
		}
	}
}
