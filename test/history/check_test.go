package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/series"
)

var (
	errNotStored     = &series.Error{Code: series.CodeJournalFull}
	errIndeterminate = &series.Error{Code: series.CodeUnavailable, MayBeStored: true}
)

// makePoints takes alternating times and values.
func makePoints(pairs []int) (points series.Points) {
	for pair := range slices.Chunk(pairs, 2) {
		points.Times, points.Values = append(points.Times, int64(pair[0])), append(points.Values, float64(pair[1]))
	}
	return points
}

func makeSpan(call, end time.Duration) Span {
	return Span{Call: call * time.Second, Return: end * time.Second}
}

func makeWrite(producer string, call, end time.Duration, pairs ...int) *Write {
	return &Write{Span: makeSpan(call, end), Producer: producer, Points: makePoints(pairs)}
}

func makeDelete(producer string, call, end time.Duration) *Write {
	return &Write{Span: makeSpan(call, end), Producer: producer, Deleted: &series.Interval{Start: 0, End: 10}}
}

func makeRead(call, end time.Duration, pairs ...int) *Read {
	return &Read{Span: makeSpan(call, end), Interval: series.AllTime, Points: makePoints(pairs)}
}

func makeSnapshotRead(call, end time.Duration, pairs ...int) *Read {
	read := makeRead(call, end, pairs...)
	read.Snapshot = "report"
	return read
}

func makeWindowRead(call, end, width time.Duration, windows ...series.Window) *Read {
	return &Read{Span: makeSpan(call, end), Interval: series.Interval{End: 100}, Width: width, Windows: windows}
}

func makeWindow(start int64, count uint64, minimum, mean, maximum float64) series.Window {
	return series.Window{Start: start, Count: count, Min: minimum, Mean: mean, Max: maximum}
}

func setFailure(write *Write, failure *series.Error) *Write {
	write.Failure = failure
	return write
}

func setSingleEffect(write *Write) *Write {
	write.TakesEffectOnce = true
	return write
}

func setEpoch(write *Write, epoch uint64) *Write {
	write.Epoch = epoch
	return write
}

func TestCheckAcceptsOnlyHistoriesThatKeepTheGuarantees(t *testing.T) {
	threePoints, finalRead := makeWrite("a", 0, 1, 1, 2, 2, 4, 15, 9), makeRead(8, 9, 1, 2, 2, 4, 15, 9)
	lastWindow := makeWindow(10, 1, 9, 9, 9)
	for name, test := range map[string]struct {
		operations []any
		expected   Kind // Empty for a valid history.
	}{
		"acknowledged point is read":         {[]any{makeWrite("a", 0, 1, 1, 7), makeRead(2, 3, 1, 7)}, ""},
		"concurrent read misses a point":     {[]any{makeWrite("a", 0, 3, 1, 7), makeRead(1, 2), makeRead(4, 5, 1, 7)}, ""},
		"acknowledged point is missing":      {[]any{makeWrite("a", 0, 1, 1, 7), makeRead(2, 3)}, KindLost},
		"point is missing only for a while":  {[]any{makeWrite("a", 0, 1, 1, 7), makeRead(2, 3), makeRead(4, 5, 1, 7)}, KindLost},
		"indeterminate write appears late":   {[]any{setFailure(makeWrite("a", 0, 1, 1, 7), errIndeterminate), makeRead(2, 3), makeRead(4, 5, 1, 7)}, ""},
		"indeterminate write disappears":     {[]any{setFailure(makeWrite("a", 0, 1, 1, 7), errIndeterminate), makeRead(2, 3, 1, 7), makeRead(4, 5)}, KindLost},
		"snapshot lacks an earlier write":    {[]any{threePoints, makeSnapshotRead(2, 3), finalRead}, KindLost},
		"snapshot changes":                   {[]any{makeWrite("a", 0, 3, 1, 7), makeSnapshotRead(1, 2), makeSnapshotRead(1, 2, 1, 7), makeRead(4, 5, 1, 7)}, KindSnapshotChanged},
		"point appears twice":                {[]any{makeWrite("a", 0, 1, 1, 7), makeRead(2, 3, 1, 7, 1, 7)}, KindDuplicate},
		"value differs":                      {[]any{makeWrite("a", 0, 1, 1, 7), makeRead(2, 3, 1, 8)}, KindPhantom},
		"time was never written":             {[]any{makeWrite("a", 0, 1, 1, 7), makeRead(2, 3, 0, 7, 1, 7)}, KindPhantom},
		"point is read before its call":      {[]any{makeWrite("a", 2, 3, 1, 7), makeRead(0, 1, 1, 7), makeRead(4, 5, 1, 7)}, KindPhantom},
		"refused write is visible":           {[]any{setFailure(makeWrite("a", 0, 1, 1, 7), errNotStored), makeRead(2, 3, 1, 7)}, KindNotStored},
		"half of a write is visible":         {[]any{setFailure(makeWrite("a", 0, 1, 1, 7, 2, 8), errIndeterminate), makeRead(2, 3, 1, 7)}, KindPartial},
		"append overtakes its predecessor":   {[]any{makeWrite("a", 0, 5, 1, 7), makeWrite("a", 1, 5, 2, 8), makeRead(2, 3, 2, 8), makeRead(6, 7, 1, 7, 2, 8)}, KindOrder},
		"no final read":                      {[]any{makeRead(0, 1), makeWrite("a", 2, 3, 1, 7)}, KindUnverified},
		"permanent error":                    {[]any{setFailure(makeWrite("a", 0, 1, 1, 7), &series.Error{Code: series.CodeDataLoss}), makeRead(2, 3)}, KindNotRetryable},
		"write stalls":                       {[]any{makeWrite("a", 0, 31, 1, 7), makeRead(32, 33, 1, 7)}, KindStall},
		"read stalls":                        {[]any{makeRead(1, 32)}, KindStall},
		"write waits for an outage":          {[]any{makeWrite("a", 0, 50, 1, 7), makeSpan(1, 40), makeRead(51, 52, 1, 7)}, ""},
		"write stalls after an outage":       {[]any{makeWrite("a", 0, 71, 1, 7), makeSpan(1, 40), makeRead(72, 73, 1, 7)}, KindStall},
		"acknowledgement travels slowly":     {[]any{setEpoch(makeWrite("a", 0, 5, 1, 7), 1), setEpoch(makeWrite("b", 1, 2, 2, 8), 2), makeRead(6, 7, 1, 7, 2, 8)}, ""},
		"former owner acknowledges":          {[]any{setEpoch(makeWrite("b", 1, 2, 2, 8), 2), setEpoch(makeWrite("a", 3, 4, 1, 7), 1), makeRead(6, 7, 1, 7, 2, 8)}, KindStaleOwner},
		"earlier concurrent overwrite wins":  {[]any{makeWrite("a", 0, 3, 1, 7), makeWrite("b", 1, 2, 1, 8), makeRead(4, 5, 1, 7)}, ""},
		"overwritten value returns":          {[]any{makeWrite("a", 0, 1, 1, 7), makeWrite("b", 2, 3, 1, 8), makeRead(4, 5, 1, 7)}, KindOrder},
		"pipelined overwrites are reordered": {[]any{makeWrite("a", 0, 3, 1, 7), makeWrite("a", 1, 2, 1, 8), makeRead(4, 5, 1, 7)}, KindOrder},
		"retry follows another producer": {[]any{makeWrite("a", 0, 9, 1, 7), makeRead(1, 2, 1, 7), makeWrite("b", 3, 4, 1, 8),
			makeRead(5, 6, 1, 8), makeRead(10, 11, 1, 7)}, ""},
		"numbered write takes effect twice": {[]any{setSingleEffect(makeWrite("a", 0, 9, 1, 7)), makeRead(1, 2, 1, 7), makeWrite("b", 3, 4, 1, 8),
			makeRead(10, 11, 1, 7)}, KindOrder},
		"numbered write takes effect late": {[]any{setSingleEffect(makeWrite("a", 0, 9, 1, 7)), makeWrite("b", 3, 4, 1, 8),
			makeRead(5, 6, 1, 8), makeRead(10, 11, 1, 7)}, ""},
		"numbered deletion takes effect twice": {[]any{makeWrite("b", 0, 1, 1, 7), setSingleEffect(makeDelete("a", 2, 9)), makeRead(3, 4),
			makeWrite("b", 5, 6, 1, 8), makeRead(10, 11)}, KindOrder},
		"failed numbered write takes effect twice": {[]any{setSingleEffect(setFailure(makeWrite("a", 0, 1, 1, 7), errIndeterminate)),
			makeRead(1, 2, 1, 7), makeWrite("b", 3, 4, 1, 8), makeRead(5, 6, 1, 7)}, KindOrder},
		"failed numbered write takes effect late": {[]any{setSingleEffect(setFailure(makeWrite("a", 0, 1, 1, 7), errIndeterminate)),
			makeWrite("b", 3, 4, 1, 8), makeRead(5, 6, 1, 7), makeRead(7, 8, 1, 7)}, ""},
		"readers disagree after both returns": {[]any{makeWrite("a", 0, 2, 1, 7), makeWrite("b", 1, 2, 1, 8), makeRead(3, 4, 1, 7), makeRead(5, 6, 1, 8)}, KindOrder},
		"old value follows a pending one": {[]any{makeWrite("a", 0, 1, 1, 7), makeWrite("b", 2, 9, 1, 8), makeRead(3, 4, 1, 8),
			makeRead(5, 6, 1, 7), makeRead(10, 11, 1, 8)}, KindOrder},
		"attempt follows its acknowledgement": {[]any{makeWrite("a", 0, 1, 1, 7), makeWrite("b", 2, 3, 1, 8), makeRead(4, 5, 1, 8),
			makeRead(6, 7, 1, 7)}, KindOrder},
		"failed write follows another producer": {[]any{setFailure(makeWrite("a", 0, 1, 1, 7), errIndeterminate), makeWrite("b", 2, 3, 1, 8), makeRead(4, 5, 1, 7)}, ""},
		"failed write follows its correction":   {[]any{setFailure(makeWrite("a", 0, 1, 1, 7), errIndeterminate), makeWrite("a", 2, 3, 1, 8), makeRead(4, 5, 1, 7)}, KindOrder},
		"refused overwrite is visible":          {[]any{makeWrite("a", 0, 1, 1, 7), setFailure(makeWrite("a", 2, 3, 1, 8), errNotStored), makeRead(4, 5, 1, 8)}, KindNotStored},
		"overwritten point is missing":          {[]any{makeWrite("a", 0, 1, 1, 7), makeWrite("a", 2, 3, 1, 8), makeRead(4, 5)}, KindOrder},
		"deleted point is absent":               {[]any{makeWrite("a", 0, 1, 1, 7, 10, 8), makeDelete("b", 2, 3), makeRead(4, 5, 10, 8)}, ""},
		"deleted point returns":                 {[]any{makeWrite("a", 0, 1, 1, 7), makeDelete("b", 2, 3), makeRead(4, 5, 1, 7)}, KindOrder},
		"delete removes a later write":          {[]any{makeDelete("a", 0, 2), makeWrite("a", 1, 2, 1, 7), makeRead(4, 5)}, KindOrder},
		"refused delete takes effect":           {[]any{makeWrite("a", 0, 1, 1, 7), setFailure(makeDelete("b", 2, 3), errNotStored), makeRead(4, 5)}, KindOrder},
		"windows are exact":                     {[]any{threePoints, makeWindowRead(2, 3, 10, makeWindow(0, 2, 2, 3, 4), lastWindow), finalRead}, ""},
		"window counts a point twice":           {[]any{threePoints, makeWindowRead(2, 3, 10, makeWindow(0, 3, 2, 3, 4), lastWindow), finalRead}, KindDuplicate},
		"first window is missing":               {[]any{threePoints, makeWindowRead(2, 3, 10, lastWindow), finalRead}, KindLost},
		"last window is missing":                {[]any{threePoints, makeWindowRead(2, 3, 10, makeWindow(0, 2, 2, 3, 4)), finalRead}, KindLost},
		"mean differs":                          {[]any{threePoints, makeWindowRead(2, 3, 10, makeWindow(0, 2, 2, 3.001, 4), lastWindow), finalRead}, KindWrongWindow},
		"window is unaligned":                   {[]any{threePoints, makeWindowRead(2, 3, 10, makeWindow(1, 2, 2, 3, 4), lastWindow), finalRead}, KindWrongWindow},
		"window counts both values of a key": {[]any{makeWrite("a", 0, 1, 1, 7), makeWrite("a", 2, 3, 1, 8),
			makeWindowRead(4, 5, 1, makeWindow(1, 2, 8, 8, 8)), makeRead(6, 7, 1, 8)}, KindWrongWindow},
		"window has an overwritten value": {[]any{makeWrite("a", 0, 1, 1, 7), makeWrite("a", 2, 3, 1, 8),
			makeWindowRead(4, 5, 1, makeWindow(1, 1, 7, 7, 7)), makeRead(6, 7, 1, 8)}, KindOrder},
	} {
		t.Run(name, func(t *testing.T) {
			var history History
			for _, operation := range test.operations {
				switch typed := operation.(type) {
				case *Write:
					history.Writes = append(history.Writes, typed)
				case *Read:
					history.Reads = append(history.Reads, typed)
				case Span:
					history.Outages = append(history.Outages, typed)
				}
			}
			report := Check(&history, PromisedMaxStall)
			var expected []Kind
			if test.expected != "" {
				expected = []Kind{test.expected}
			}
			if actual := slices.Sorted(maps.Keys(report.ViolationCounts)); !slices.Equal(actual, expected) {
				t.Errorf("Check returned the violations %v, expected the kinds %v", report.Violations, expected)
			}
		})
	}
}
