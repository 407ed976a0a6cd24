package fleetreads

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// maxCheckedPoints bounds the points from which the statistics of windows are recomputed. All counts are checked.
const maxCheckedPoints = 50_000_000

// Query is a workload.FleetRead with its streams.
type Query struct {
	workload.FleetRead
	history              *History
	indexes              []int
	ids                  []series.StreamID
	interval             series.Interval
	firstFrame, endFrame int64
}

// NewQuery selects the streams of description.
func (h *History) NewQuery(description workload.FleetRead) *Query {
	end := description.Offset + description.Span
	q := &Query{
		FleetRead: description, history: h, firstFrame: countFrames(description.Offset), endFrame: countFrames(end),
		interval: series.Interval{Start: startTime + int64(description.Offset), End: startTime + int64(end)},
	}
	if q.Kind == workload.ReadLatest {
		q.firstFrame, q.endFrame = countFrames(h.Span)-1, countFrames(h.Span)
	}
	for index := 0; index < h.Streams && (q.Streams == 0 || len(q.ids) < q.Streams); index++ {
		if q.Kind != workload.ReadSags || isVoltage(index) {
			q.indexes, q.ids = append(q.indexes, index), append(q.ids, h.getStream(index).ID)
		}
	}
	return q
}

// CountStreams returns the number of selected streams.
func (q *Query) CountStreams() int { return len(q.ids) }

// Run returns once the client has the whole answer. check compares it with the history.
func (q *Query) Run(ctx context.Context, connection *client.Client, python *PythonClient) (check func() error, err error) {
	if q.Python {
		return q.runInPython(python)
	}
	switch q.Kind {
	case workload.ReadRaw:
		results, err := connection.RawMany(ctx, q.ids, q.interval)
		return newCheck(q, results, q.checkPoints), err
	case workload.ReadSags:
		results, err := connection.Excursions(ctx, q.ids, q.interval, series.Threshold{Value: 0.9 * nominalVoltage, Below: true})
		return newCheck(q, results, q.checkSags), err
	case workload.ReadLatest:
		results, err := connection.Latest(ctx, q.ids)
		return newCheck(q, results, q.checkLatest), err
	case workload.ReadCompleteness:
		results, err := connection.Completeness(ctx, q.ids, q.interval, rateHz, 1)
		return newCheck(q, results, q.checkCompleteness), err
	default:
		results, err := connection.WithArithmeticMeans().WindowsMany(ctx, q.ids, q.interval, time.Duration(q.Width))
		return newCheck(q, results, q.checkWindows), err
	}
}

func newCheck[Result any](q *Query, results []Result, isCorrect func(index int, actual Result) bool) func() error {
	return func() error {
		if len(results) != len(q.indexes) {
			return fmt.Errorf("read %q has %d results for %d streams", q.Name, len(results), len(q.indexes))
		}
		for position, index := range q.indexes {
			if !isCorrect(index, results[position]) {
				return fmt.Errorf("read %q has a wrong answer for stream %q: %.300s", q.Name, q.history.getStream(index).Name, fmt.Sprint(results[position]))
			}
		}
		return nil
	}
}

func (q *Query) computeValues(index int, firstFrame, endFrame int64) []float64 {
	values := make([]float64, endFrame-firstFrame)
	q.history.fillValues(index, firstFrame, values)
	return values
}

func (q *Query) checkPoints(index int, actual series.Points) bool {
	for offset, actualTime := range actual.Times {
		if actualTime != getTime(q.firstFrame+int64(offset)) {
			return false
		}
	}
	return slices.Equal(actual.Values, q.computeValues(index, q.firstFrame, q.endFrame))
}

func (q *Query) checkSags(index int, actual []series.Excursion) bool {
	return slices.Equal(actual, q.listSags(index))
}

func (q *Query) listSags(index int) (expected []series.Excursion) {
	for period := range q.endFrame/countFrames(q.history.SagPeriod) + 1 {
		start, isSeen := q.history.findSag(index, period)
		if first, end := max(start, q.firstFrame), min(start+sagFrameCount, q.endFrame); isSeen && first < end {
			extreme := slices.Min(q.computeValues(index, first, end))
			expected = append(expected, series.Excursion{First: getTime(first), Last: getTime(end - 1), Count: uint64(end - first), Extreme: extreme})
		}
	}
	return expected
}

func (q *Query) checkLatest(index int, actual *series.Point) bool {
	return actual != nil && *actual == series.Point{Time: getTime(q.firstFrame), Value: q.computeValues(index, q.firstFrame, q.endFrame)[0]}
}

func (q *Query) checkCompleteness(_ int, actual series.CompletenessReport) bool {
	count := uint64(q.endFrame - q.firstFrame)
	return actual.Completeness == series.Completeness{Expected: count, Received: count}
}

func (q *Query) checkWindows(index int, actual []series.Window) bool {
	stride := int(int64(len(q.ids))*(q.endFrame-q.firstFrame)/maxCheckedPoints)*workload.ChannelsPerDevice + 1
	for position, window := range actual {
		offset := q.Offset + workload.Duration(position)*q.Width
		first, end := countFrames(offset), min(countFrames(offset+q.Width), q.endFrame)
		if window.Start != startTime+int64(offset) || int64(window.Count) != end-first {
			return false
		}
		if index%stride != 0 {
			continue
		}
		values, sum := q.computeValues(index, first, end), 0.0
		for _, value := range values {
			sum += value
		}
		if window.Min != slices.Min(values) || window.Max != slices.Max(values) || math.Abs(window.Mean-sum/float64(len(values))) > 1e-6 {
			return false
		}
	}
	return len(actual) == int((q.Span+q.Width-1)/q.Width)
}
