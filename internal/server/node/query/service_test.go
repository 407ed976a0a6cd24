package query_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/server/node/query"
	"github.com/phasordb/phasordb/series"
)

// generatePoints returns incompressible values at the multiples of period.
func generatePoints(seed uint64, count int, period int64) (points series.Points) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range int64(count) {
		points.Times, points.Values = append(points.Times, index*period), append(points.Values, random.NormFloat64())
	}
	return points
}

func checkPoints(t *testing.T, actual, expected series.Points) {
	t.Helper()
	hasSameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
	if !slices.Equal(actual.Times, expected.Times) || !slices.EqualFunc(actual.Values, expected.Values, hasSameBits) {
		t.Fatalf("actual %d points that differ from the expected %d", len(actual.Times), len(expected.Times))
	}
}

// breakCalls cuts off every third reply in its middle, and moves the range.
func breakCalls(f *fixture) (callCount *atomic.Int32) {
	callCount = new(atomic.Int32)
	f.setIntercept(func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if callCount.Add(1)%3 != 2 {
			next.ServeHTTP(response, request)
			return
		}
		recorded := httptest.NewRecorder()
		next.ServeHTTP(recorded, request)
		response.Header().Set("Content-Type", "application/proto")
		response.Header().Set("Content-Length", strconv.Itoa(recorded.Body.Len()+1))
		_, _ = response.Write(recorded.Body.Next(recorded.Body.Len() / 2))
		f.moveRange()
	})
	return callCount
}

func TestRawOfManyPagesIsExactWhileRepliesBreakAndTheRangeMoves(t *testing.T) {
	f := newFixture(t)
	var ids []series.StreamID
	var expected []series.Points
	for index, count := range append([]int{1_200_000, 0, 1, 100_000}, slices.Repeat([]int{6000}, 200)...) {
		expected = append(expected, generatePoints(uint64(index), count, 10))
		ids = append(ids, f.write(series.Named(strconv.Itoa(index)), expected[index]))
	}
	f.flush(t)
	for _, row := range []int{0, 5000, 1_199_999} { // Unflushed corrections inside stored leaves.
		expected[0].Values[row] = math.Float64frombits(0xfff8000000000abc)
		f.write(series.Named("0"), expected[0].Slice(row, row+1))
	}
	ids, expected = append(ids, series.IDFromName("unknown")), append(expected, series.Points{})
	callCount := breakCalls(f)

	actual, err := f.client.RawMany(t.Context(), ids, series.AllTime)
	if err != nil || callCount.Load() < 6 {
		t.Fatalf("RawMany returned %v after %d calls, expected several pages and retries", err, callCount.Load())
	}
	scanned := make([]series.Points, len(ids))
	for part, err := range f.client.ScanRaw(t.Context(), ids, series.AllTime) {
		if err != nil {
			t.Fatal(err)
		}
		target := &scanned[part.StreamIndex]
		target.Times, target.Values = append(target.Times, part.Data.Times...), append(target.Values, part.Data.Values...)
	}
	for index := range ids {
		checkPoints(t, actual[index], expected[index])
		checkPoints(t, scanned[index], expected[index])
	}
	inner, err := f.client.Raw(t.Context(), ids[0], series.Interval{Start: 15, End: 70_000})
	if err != nil {
		t.Fatal(err)
	}
	checkPoints(t, inner, expected[0].Slice(2, 7000))
}

func TestCallerWithoutTheCodecGetsColumns(t *testing.T) {
	f := newFixture(t)
	expected := generatePoints(1, 20_000, 10)
	id := f.write(series.Named("a"), expected)
	f.flush(t)
	service := pbconnect.NewQueryServiceClient(http.DefaultClient, "http://"+f.addresses[0])
	target := &pb.QueryRequest_Target{Stream: id[:], Interval: pb.NewInterval(series.AllTime)}
	for target.Interval != nil {
		response, err := service.Query(t.Context(), &pb.QueryRequest{Targets: []*pb.QueryRequest_Target{target}, PageBytes: 10_000, Kind: &pb.QueryRequest_Raw_{Raw: &pb.QueryRequest_Raw{}}})
		if err != nil {
			t.Fatal(err)
		}
		chunk := response.Pages[0].Chunks[0]
		actual := series.Points{Times: make([]int64, chunk.Count), Values: make([]float64, chunk.Count)}
		chunk.CopyColumns(actual)
		checkPoints(t, actual, expected.Slice(0, int(chunk.Count)))
		expected, target.Interval = expected.Slice(int(chunk.Count), len(expected.Times)), response.Pages[0].Remainder
	}
	checkPoints(t, series.Points{}, expected)
}

func TestWindowsAndExcursionsContinueAcrossPages(t *testing.T) {
	f := newFixture(t)
	points := generatePoints(1, 12_000, 10)
	ids := slices.Repeat([]series.StreamID{f.write(series.Named("a"), points)}, 128) // Many targets make the pages small.
	breakCalls(f)
	windows, err := f.client.WindowsMany(t.Context(), ids, series.Interval{Start: -5, End: series.EndOfTime}, 30)
	if err != nil || len(windows[127]) != 4000 {
		t.Fatalf("WindowsMany returned %v, expected 4000 windows", err)
	}
	for index, window := range windows[127] {
		if values := points.Values[3*index:][:3]; window.Start != int64(30*index-5) || window.Count != 3 || window.Min != slices.Min(values) {
			t.Fatalf("window %d is %+v, expected the statistics of %v", index, window, values)
		}
	}
	var expected []series.Excursion
	for index, value := range points.Values {
		if value <= 0 {
			continue
		}
		if index == 0 || points.Values[index-1] <= 0 {
			expected = append(expected, series.Excursion{First: points.Times[index]})
		}
		open := &expected[len(expected)-1]
		open.Last, open.Count, open.Extreme = points.Times[index], open.Count+1, max(open.Extreme, value)
	}
	for _, threshold := range []series.Threshold{{}, {UsesStoredValues: true}} {
		if actual, err := f.client.Excursions(t.Context(), ids, series.AllTime, threshold); err != nil || !slices.Equal(actual[127], expected) {
			t.Fatalf("Excursions returned %v, or a result that differs from the expected %d", err, len(expected))
		}
	}
}

func TestJoinPutsEveryPointInOneRow(t *testing.T) {
	f := newFixture(t)
	var ids []series.StreamID
	var expected []series.Points
	for index := range 100 { // The first two streams need several pages.
		points := generatePoints(uint64(index), []int{30_000, 15_000, 0, 20}[min(index, 3)], int64(100*(index+1)))
		for row := range points.Times {
			points.Times[row] += int64(index % 4)
		}
		ids, expected = append(ids, f.write(series.Named(strconv.Itoa(index)), points)), append(expected, points)
	}
	breakCalls(f)
	actual, rowCount := make([]series.Points, len(ids)), 0
	for rows, err := range f.client.Join(t.Context(), ids, series.AllTime, 3) {
		if err != nil {
			t.Fatal(err)
		}
		rowCount += len(rows.Times)
		for column, cells := range rows.Columns {
			for row, rowTime := range rows.Times {
				if cells.IsPresent(row) {
					actual[column].Times = append(actual[column].Times, rowTime+int64(column%4))
					actual[column].Values = append(actual[column].Values, cells.Values[row])
				}
			}
		}
	}
	if rowCount != 30_000 {
		t.Errorf("actual %d rows, expected 30000", rowCount)
	}
	for index := range ids {
		checkPoints(t, actual[index], expected[index])
	}
}

func TestJoinOfAlignedStreamsWithOneMissingPoint(t *testing.T) {
	f := newFixture(t)
	points := generatePoints(1, 5000, 10)
	ids := []series.StreamID{f.write(series.Named("a"), points), f.write(series.Named("b"), points.Slice(0, 3000))}
	f.write(series.Named("b"), points.Slice(3001, 5000))
	pageCount := 0
	for rows, err := range f.client.Join(t.Context(), ids, series.AllTime, 0) {
		pageCount++
		if err != nil || slices.Index(rows.Columns[1].Present, false) != 3000 {
			t.Fatalf("Join returned %v, or another absent cell than that of row 3000", err)
		}
		rows.Columns[1].Values[3000] = points.Values[3000]
		checkPoints(t, series.Points{Times: rows.Times, Values: rows.Columns[0].Values}, points)
		checkPoints(t, series.Points{Times: rows.Times, Values: rows.Columns[1].Values}, points)
	}
	if pageCount != 1 {
		t.Errorf("Join returned %d pages, expected 1", pageCount)
	}
}

func TestQueryLeavesAPausedOwnerWhenTheRangeMoves(t *testing.T) {
	f := newFixture(t)
	id := f.write(series.Named("a"), generatePoints(1, 3, 10))
	f.setIntercept(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		f.setIntercept(nil)
		f.moveRange()
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	})
	if points, err := f.client.Raw(t.Context(), id, series.AllTime); err != nil || len(points.Times) != 3 {
		t.Errorf("Raw returned %v, %v, expected 3 points", points, err)
	}
}

func TestScanEndsWithAnErrorWhenALaterPageIsUnavailable(t *testing.T) {
	f := newFixture(t)
	ids := slices.Repeat([]series.StreamID{f.write(series.Named("a"), generatePoints(1, 50_000, 10))}, 128)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.setIntercept(func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		f.setIntercept(func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
			response.WriteHeader(http.StatusServiceUnavailable)
			time.AfterFunc(50*time.Millisecond, cancel)
		})
		next.ServeHTTP(response, request)
	})
	var pointCount int
	var last error
	for part, err := range f.client.ScanRaw(ctx, ids, series.AllTime) {
		pointCount, last = pointCount+len(part.Data.Times), err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if pointCount == 0 || !series.HasCode(last, series.CodeUnavailable) || f.snapshotCount != 0 {
		t.Errorf("actual %d points, then %v, with %d snapshots held; expected points, an error and no snapshot", pointCount, last, f.snapshotCount)
	}
}

func TestFindStreamsFiltersAndPages(t *testing.T) {
	f := newFixture(t)
	var expected []series.Stream
	for index := range 30 {
		stream := series.Named(fmt.Sprintf("site-%d/Channel-%02d", index%2, index))
		stream.Tags = map[string]string{"phase": strconv.Itoa(index % 3)}
		if f.write(stream, series.Points{}); index%6 == 0 {
			expected = append(expected, stream)
		}
	}
	filter := series.StreamFilter{Prefix: "site-0/", Contains: "cHANNEL", Tags: map[string]string{"phase": "0"}}
	for ; len(expected) > 0; expected = expected[min(2, len(expected)):] {
		actual, matchCount, err := f.client.FindStreams(t.Context(), filter, 2)
		if err != nil || matchCount != len(expected) || !reflect.DeepEqual(actual, expected[:min(2, len(expected))]) {
			t.Fatalf("FindStreams(%+v) = %v, %d, %v, expected the start of %v", filter, actual, matchCount, err, expected)
		}
		filter.After = actual[len(actual)-1]
	}
}

func TestInvalidQueriesFailWithoutRetry(t *testing.T) {
	f := newFixture(t)
	ids := []series.StreamID{series.IDFromName("unknown")}
	_, inverted := f.client.Raw(t.Context(), ids[0], series.Interval{Start: 1})
	_, zeroWidth := f.client.Windows(t.Context(), ids[0], series.AllTime, 0)
	_, nanThreshold := f.client.Excursions(t.Context(), ids, series.AllTime, series.Threshold{Value: math.NaN()})
	_, zeroRate := f.client.Completeness(t.Context(), ids, series.AllTime, 0, 1)
	_, badDirection := f.client.Nearest(t.Context(), ids, 0, 7)
	for index, err := range []error{inverted, zeroWidth, nanThreshold, zeroRate, badDirection} {
		if !series.HasCode(err, series.CodeInvalid) {
			t.Errorf("query %d returned %v, expected the code invalid", index, err)
		}
	}
}

func TestResponsesAreSmallWhileManyLargeOnesAreUnsent(t *testing.T) {
	f := newFixture(t)
	id := f.write(series.Named("a"), generatePoints(1, 50_000, 10))
	request := &pb.QueryRequest{Kind: &pb.QueryRequest_Raw_{Raw: &pb.QueryRequest_Raw{}},
		Targets: []*pb.QueryRequest_Target{{Stream: id[:], Interval: pb.NewInterval(series.AllTime)}}}
	synctest.Test(t, func(t *testing.T) {
		service := query.NewService(&fixtureNode{fixture: f}, nil, f.store, singleOwner{})
		countCompleteResponses := func(ctx context.Context) (completeCount int) {
			for range 20 {
				response, err := service.Query(addCaller(ctx), request)
				if err != nil {
					t.Fatal(err)
				}
				if response.Pages[0].Remainder == nil {
					completeCount++
				}
			}
			return completeCount
		}
		sending, finishSending := context.WithCancel(t.Context())
		first := countCompleteResponses(sending)
		finishSending()
		synctest.Wait()
		afterSend := countCompleteResponses(t.Context())
		time.Sleep(time.Minute)
		if whileUnsent := countCompleteResponses(t.Context()); first != 16 || afterSend != 16 || whileUnsent != 0 {
			t.Errorf("%d, %d and %d of 20 responses were complete, expected 16, 16 and 0", first, afterSend, whileUnsent)
		}
	})
}
