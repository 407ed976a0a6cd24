package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestCheckRequiresThatChangesCoverTheLaterWrites(t *testing.T) {
	deleted, written := series.Interval{End: 10}, series.Interval{Start: 20, End: 21}
	for name, test := range map[string]struct {
		since         Span
		intervals     []series.Interval
		expectedCount int
	}{
		"both changes":            {makeSpan(0, 1), []series.Interval{deleted, written}, 0},
		"a missing write":         {makeSpan(0, 1), []series.Interval{deleted}, 1},
		"a part of the deletion":  {makeSpan(0, 1), []series.Interval{{End: 9}, written}, 1},
		"a concurrent write":      {makeSpan(2, 3), []series.Interval{deleted}, 0},
		"a change without writes": {makeSpan(6, 7), []series.Interval{written}, 1},
	} {
		history := &History{
			Writes:        []*Write{makeWrite("a", 2, 3, 20, 2), makeDelete("a", 4, 5)},
			ChangeQueries: []*ChangeQuery{{Span: makeSpan(8, 9), Since: test.since, Intervals: test.intervals}},
		}
		require.Equal(t, test.expectedCount, Check(history, 0).ViolationCounts[KindWrongChanges], name)
	}
}
