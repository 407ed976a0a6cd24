package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const filteredStreamCount = 4

type deltasByStream = map[series.StreamID][]memtable.Delta

// filteredSlice implements tree.PendingMutations for the records [first, last] of a range.
type filteredSlice struct {
	replica     *replica
	rangeIndex  uint32
	first, last uint64
}

func (s filteredSlice) makeRequest(filter *pb.SliceFilter) *pb.ReadSliceRequest {
	return &pb.ReadSliceRequest{
		Journal: uint64(journalID), Range: s.rangeIndex, Epoch: 1, Span: &pb.Span{First: s.first, Last: s.last}, Filter: filter,
	}
}

func (s filteredSlice) appendDeltas(deltas deltasByStream, response *pb.ReadSliceResponse) {
	for _, block := range response.Blocks {
		require.NoError(s.replica.fixture.t, segment.AppendDeltas(deltas, block))
	}
}

// readAll returns the input of a replay.
func (s filteredSlice) readAll() deltasByStream {
	deltas := deltasByStream{}
	require.NoError(s.replica.fixture.t, s.replica.ReadSlice(s.replica.fixture.t.Context(), s.makeRequest(nil), func(response *pb.ReadSliceResponse) error {
		s.appendDeltas(deltas, response)
		return nil
	}))
	return deltas
}

func (s filteredSlice) applyFilter(filter *pb.SliceFilter) (deltasByStream, *pb.FilterResult) {
	t := s.replica.fixture.t
	response, err := s.replica.FilterSlice(t.Context(), s.makeRequest(filter))
	require.NoError(t, err)
	deltas := deltasByStream{}
	s.appendDeltas(deltas, response)
	return deltas, response.FilterResult
}

func (s filteredSlice) ReadSection(_ context.Context, request tree.SectionRequest) ([]memtable.Delta, series.Interval, error) {
	deltas, result := s.applyFilter(&pb.SliceFilter{
		Stream: request.ID[:], Interval: pb.NewInterval(request.Interval),
		IsBackward: request.IsBackward, MaxBytes: int64(request.MaxBytes),
	})
	return deltas[request.ID], result.Interval.ToSeries(), nil
}

func (s filteredSlice) ReadIdentities(context.Context) (deltasByStream, error) {
	deltas, _ := s.applyFilter(new(pb.SliceFilter))
	return deltas, nil
}

func makePointFilter(id series.StreamID, interval series.Interval) *pb.SliceFilter {
	return &pb.SliceFilter{Stream: id[:], Interval: pb.NewInterval(interval), MaxBytes: 4 << 10}
}

func drawMutation(random *rand.Rand, time int64, firstIndex, columnCount int) *pb.Mutation {
	switch kind := random.IntN(50); {
	case kind == 0:
		return &pb.Mutation{Kind: pb.Mutation_KIND_DELETE_STREAM}
	case kind < 4:
		return &pb.Mutation{Kind: pb.Mutation_KIND_DELETE_INTERVAL, Interval: &pb.Interval{Start: time - 30, End: time}}
	case kind < 8:
		mutation := &pb.Mutation{Kind: pb.Mutation_KIND_DESCRIBE}
		for index := range columnCount {
			stream := series.Stream{ID: journaltest.GetStreamID(firstIndex + index), Name: fmt.Sprint("name", time)}
			mutation.Streams = append(mutation.Streams, pb.NewStream(stream))
		}
		return mutation
	}
	frames := batch.Frames{Times: journaltest.MakeRegularTimes(time, 1+random.IntN(20)), ColumnCount: 1}
	for range frames.Times {
		frames.Values = append(frames.Values, float64(random.IntN(100)))
	}
	return &pb.Mutation{Points: batch.Encode(frames, make([]int32, columnCount))}
}

// appendRandomSegments appends mostly ascending writes to range 0, with overwrites and deletions. It returns their end.
func (r *replica) appendRandomSegments(random *rand.Rand) uint64 {
	builder := &r.fixture.builder
	shapes := [][2]int{{0, 3}, {0, 3}, {1, 1}, {2, 2}}
	var layouts []*record.Layout
	for _, shape := range shapes {
		layouts = append(layouts, journaltest.MakeLayout(shape[0], shape[1]))
	}
	for remaining := random.IntN(60); remaining >= 0; remaining-- {
		time := 15 * int64(builder.Last())
		if random.IntN(5) == 0 {
			time = random.Int64N(time + 1)
		}
		index := random.IntN(len(shapes))
		builder.Add(layouts[index], drawMutation(random, time, shapes[index][0], shapes[index][1]))
		r.appendCommitted(builder.Cut(builder.Last(), remaining == 0 || random.IntN(6) == 0).Encode())
	}
	return builder.Last()
}

// answers has the result of every kind of query.
type answers struct {
	Stream       series.Stream
	Points       []series.Point
	Nearest      []series.Point
	Windows      [][4]float64
	Excursions   []series.Excursion
	Gaps         []series.Gap
	Completeness series.Completeness
}

func collectInto[T any](list *[]T) func(T) error {
	return func(element T) error {
		*list = append(*list, element)
		return nil
	}
}

func runQueries(t *testing.T, reader *tree.Reader, interval series.Interval) (result answers) {
	ctx := t.Context()
	require.NoError(t, reader.Raw(ctx, interval, func(points series.Points) error {
		for index, time := range points.Times {
			result.Points = append(result.Points, series.Point{Time: time, Value: points.Values[index]})
		}
		return nil
	}))
	require.NoError(t, reader.Windows(ctx, interval, 70, func(w series.Window) error {
		result.Windows = append(result.Windows, [4]float64{float64(w.Start), float64(w.Count), w.Min, w.Max})
		return nil
	}))
	require.NoError(t, reader.Excursions(ctx, interval, series.Threshold{Value: 5}, collectInto(&result.Excursions)))
	var err error
	result.Completeness, err = reader.Completeness(ctx, interval, 1e9, collectInto(&result.Gaps))
	require.NoError(t, err)
	for _, direction := range []series.Direction{series.Forward, series.Backward, series.Closest} {
		point, err := reader.Nearest(ctx, interval.End, direction)
		require.True(t, err == nil || series.HasCode(err, series.CodeNotFound), err)
		result.Nearest = append(result.Nearest, point)
	}
	return result
}

func queryStream(
	t *testing.T, trees *tree.Store, state tree.RangeState, id series.StreamID, interval series.Interval, sectionBytes int,
) answers {
	reader, err := trees.OpenStream(t.Context(), state, id)
	if series.HasCode(err, series.CodeNotFound) {
		return runQueries(t, trees.OpenEmptyStream(), interval)
	}
	require.NoError(t, err)
	result := runQueries(t, reader.WithMaxSectionBytes(sectionBytes), interval)
	result.Stream, err = reader.Stream(t.Context())
	require.True(t, err == nil || series.HasCode(err, series.CodeNotFound), err)
	return result
}

func TestQueriesOfAFilteredSliceEqualThoseAfterItsReplay(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		f, replicas := newFixture(t, 1)
		r, trees := replicas[0], tree.NewStore(memory.New(), 1<<20)
		flushed := r.appendRandomSegments(random)
		r.appendRandomSegments(random)
		r.maintain() // The later segments have no files.
		end := r.appendRandomSegments(random)
		last := end + 1
		r.appendCommitted(f.makeRecord(true))
		if seed%2 == 0 {
			last = r.appendRandomSegments(random)
		}
		update := tree.RangeUpdate{RangeState: tree.RangeState{Deltas: filteredSlice{r, 0, 1, flushed}.readAll()}}
		roots, err := trees.Flush(t.Context(), "test", []tree.RangeUpdate{update})
		require.NoError(t, err)
		replayed := tree.RangeState{Root: roots[0], Deltas: filteredSlice{r, 0, flushed + 1, last}.readAll()}
		pending := tree.RangeState{
			Root: roots[0], Pending: filteredSlice{r, 0, flushed + 1, end}, Deltas: filteredSlice{r, 0, end + 1, last}.readAll(),
		}
		for index := range 2 * (filteredStreamCount + 1) {
			id, sectionBytes := journaltest.GetStreamID(index/2), 1<<random.IntN(14)
			start := random.Int64N(15*int64(last)) - 100
			interval := series.Interval{Start: start, End: start + random.Int64N(1<<random.IntN(13))}
			require.Equal(t, queryStream(t, trees, replayed, id, interval, sectionBytes),
				queryStream(t, trees, pending, id, interval, sectionBytes), "seed=%d interval=%v", seed, interval)
		}
		acceptAll := func(series.Stream) bool { return true }
		expected, err := trees.ListStreams(t.Context(), replayed, acceptAll)
		require.NoError(t, err)
		actual, err := trees.ListStreams(t.Context(), pending, acceptAll)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "seed=%d", seed)
	}
}

func TestFreedSegmentIsEmptyOnlyForARangeThatHasNotFlushedIt(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r, id := replicas[0], series.IDFromName("stream")
	requireResult := func(slice filteredSlice, expected pb.FilterResult_Status, expectedDeltaCount int) {
		t.Helper()
		deltas, result := slice.applyFilter(makePointFilter(id, series.AllTime))
		require.Equal(t, expected, result.Status)
		require.Len(t, deltas[id], expectedDeltaCount)
	}
	r.appendCommitted(f.makeRecord(true, 0), f.makeRecord(true, 0, 1))
	f.release(0, 1)
	requireResult(filteredSlice{r, 0, 1, 2}, pb.FilterResult_STATUS_COMPLETE, 2)
	r.requireSegments("2")
	requireResult(filteredSlice{r, 0, 1, 2}, pb.FilterResult_STATUS_RELEASED, 0)
	requireResult(filteredSlice{r, 0, 2, 2}, pb.FilterResult_STATUS_COMPLETE, 1)
	requireResult(filteredSlice{r, 1, 1, 2}, pb.FilterResult_STATUS_COMPLETE, 1)

	f.release(0, 2)
	f.release(1, 2)
	f.changeState(func(state *cluster.State) { delete(state.Journals, journalID) })
	requireResult(filteredSlice{r, 1, 1, 2}, pb.FilterResult_STATUS_RELEASED, 0)
}

func TestFilterReadsOnlyTheBlocksThatItNeeds(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r, id := replicas[0], series.IDFromName("stream")
	r.appendCommitted(f.makeRecord(true, 0), f.makeRecord(true, 0), f.makeRecord(true, 0))
	r.maintain()
	r.restart()
	r.flipLastBit(r.listFiles("segment-")[1])
	slice := filteredSlice{r, 0, 1, 3}
	for _, filter := range []*pb.SliceFilter{{}, makePointFilter(id, series.Interval{Start: 3, End: 9})} {
		deltas, _ := slice.applyFilter(filter)
		require.Len(t, deltas[id], 1)
	}
	deltas, _ := slice.applyFilter(makePointFilter(series.IDFromName("other"), series.AllTime))
	require.Empty(t, deltas)
	_, err := r.FilterSlice(t.Context(), slice.makeRequest(makePointFilter(id, series.AllTime)))
	require.ErrorContains(t, err, "cannot read")
	_, err = r.FilterSlice(t.Context(), filteredSlice{r, 0, 3, 4}.makeRequest(new(pb.SliceFilter)))
	require.ErrorContains(t, err, "lacks the segment of record 4")
}

func TestFilteredResultIsBounded(t *testing.T) {
	const deletionCount = 20_000
	for step, expected := range []pb.FilterResult_Status{pb.FilterResult_STATUS_TOO_LARGE, pb.FilterResult_STATUS_COMPLETE} {
		f, replicas := newFixture(t, 1)
		layout, id := journaltest.MakeLayout(0, 1), journaltest.GetStreamID(0)
		for index := range deletionCount {
			f.builder.Add(layout, journaltest.MakeDeletion(int64(step*index)))
		}
		replicas[0].appendCommitted(f.builder.Cut(0, true).Encode())
		deltas, result := filteredSlice{replicas[0], 0, 1, 1}.applyFilter(makePointFilter(id, series.Interval{End: deletionCount}))
		require.Equal(t, expected, result.Status)
		if expected == pb.FilterResult_STATUS_COMPLETE {
			require.EqualValues(t, 17, result.Interval.End)
			require.Len(t, deltas[id][0].Deletions(), 17)
		}
	}
}
