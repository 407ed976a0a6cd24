package query

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

func TestMedianEqualsThatOfASort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		values, distinctCount := make([]float64, 1+random.IntN(40)), 1+random.IntN(50)
		for index := range values {
			values[index] = float64(random.IntN(distinctCount))
		}
		sorted := slices.Sorted(slices.Values(values))
		require.Equal(t, (sorted[len(sorted)/2]+sorted[(len(sorted)-1)/2])/2, quantity.FindMedian(values), sorted)
	}
}

func TestEventsJoinExcursionsThroughOthers(t *testing.T) {
	streams := []series.Stream{series.Named("a"), series.Named("b")}
	newExcursion := func(streamIndex int, first, last int64, extreme float64) foundExcursion {
		return foundExcursion{series.Excursion{First: first, Last: last, Count: 1, Extreme: extreme}, streamIndex, 1}
	}
	found := []foundExcursion{newExcursion(0, 1, 2, 12), newExcursion(0, 5, 6, 20), newExcursion(0, 8, 8, 11), newExcursion(1, 2, 5, 15), newExcursion(1, 7, 7, 11)}
	events := groupEvents(found, streams, &series.EventSearch{Threshold: series.Threshold{Value: 10}})
	require.Len(t, events, 3)
	require.Equal(t, series.Event{Interval: series.Interval{Start: 1, End: 7}, Streams: []series.EventStream{
		{Stream: streams[0], Excursion: series.Excursion{First: 1, Last: 6, Count: 2, Extreme: 20}, Nominal: 1, Depth: 1},
		{Stream: streams[1], Excursion: series.Excursion{First: 2, Last: 5, Count: 1, Extreme: 15}, Nominal: 1, Depth: 0.5},
	}}, events[0])
}

func TestPartitionsCoverEachRangeAndTimeOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		loads := make([]rangeLoad, 1+random.IntN(8))
		for index := range loads {
			if index == len(loads)/2 || random.IntN(2) == 0 {
				loads[index] = rangeLoad{streams: make([]series.Stream, 1), rowCount: float64(random.IntN(100))}
			}
		}
		interval, step := series.Interval{Start: -random.Int64N(50), End: 1 + random.Int64N(50)}, 1+random.Uint64N(9)
		if random.IntN(4) == 0 {
			interval = series.AllTime
		}
		partitions, err := divideLoads(loads, interval, step, float64(1+random.IntN(60)))
		require.NoError(t, err)
		nextRange, nextTime := 0, interval.Start
		for _, partition := range partitions {
			require.Equal(t, []int64{int64(nextRange), nextTime}, []int64{int64(partition.Ranges.Start), partition.Interval.Start})
			require.Less(t, nextTime, partition.Interval.End)
			require.Zero(t, uint64(nextTime-interval.Start)%step)
			if nextTime = partition.Interval.End; nextTime == interval.End {
				nextRange, nextTime = partition.Ranges.End, interval.Start
			}
		}
		require.Equal(t, len(loads), nextRange)
	}
}

func TestPartitionsOfListedStreamsHaveBoundedLists(t *testing.T) {
	for _, c := range []struct{ streamCount, rowCount, partitionRows int }{{1500, 2400, 50}, {25_000, 1, DefaultPartitionRows}} {
		var load rangeLoad
		for index := range c.streamCount {
			stream := series.Named(fmt.Sprintf("north-substation-7::feeder-%d/pmu/channel.magnitude", index))
			load.streams, load.listedRowCounts = append(load.streams, stream), append(load.listedRowCounts, float64(c.rowCount))
			load.rowCount, load.listedBytes = load.rowCount+float64(c.rowCount), load.listedBytes+measureListedName(stream.Name)
		}
		partitions, err := divideLoads([]rangeLoad{load}, series.Interval{End: 1e9}, 1, float64(c.partitionRows))
		require.NoError(t, err)
		totalBytes, nextTimes := 0, map[series.StreamID]int64{}
		for _, partition := range partitions {
			listBytes := 0
			for _, stream := range partition.Streams {
				require.Equal(t, nextTimes[stream.ID], partition.Interval.Start)
				nextTimes[stream.ID], listBytes = partition.Interval.End, listBytes+measureListedName(stream.Name)
			}
			totalBytes += listBytes
			require.LessOrEqual(t, listBytes, maxListedBytes)
			require.LessOrEqual(t, totalBytes, targetListedBytes+load.listedBytes)
			require.LessOrEqual(t, partition.EstimatedRowCount, uint64(c.partitionRows))
		}
		for _, stream := range load.streams {
			require.EqualValues(t, 1e9, nextTimes[stream.ID])
		}
	}
}

// listingRouter has a list of streams for each range.
type listingRouter [][]*pb.Stream

func (r listingRouter) RangeCount() int                  { return len(r) }
func (listingRouter) GetFormerNames() formernames.Record { return formernames.None }

func (r listingRouter) CallOwners(ctx context.Context, call source.Call) error {
	return call.Send(ctx, listingOwner{streams: r}, call.ListIndexes())
}

type listingOwner struct {
	source.Owner // It is nil.
	streams      listingRouter
}

func (o listingOwner) ListStreams(_ context.Context, request *pb.ListStreamsRequest) (*pb.ListStreamsResponse, error) {
	response := &pb.ListStreamsResponse{SupportsComparisons: true}
	for _, index := range request.Ranges {
		for _, stream := range o.streams[index] {
			if stream.Name > request.After.GetName() {
				response.Streams = append(response.Streams, stream)
			}
		}
	}
	response.MatchCount, response.Streams = uint64(len(response.Streams)), response.Streams[:min(len(response.Streams), int(request.Limit))]
	return response, nil
}

func TestSelectionAboveTheLimitIsVisitedInParts(t *testing.T) {
	t.Run("ManyRanges", func(t *testing.T) { testSelectionAboveTheLimit(t, 7) })
	t.Run("OneRange", func(t *testing.T) { testSelectionAboveTheLimit(t, 1) })
}

func testSelectionAboveTheLimit(t *testing.T, rangeCount int) {
	const streamCount = MaxSelectedStreams + 1
	router := make(listingRouter, rangeCount)
	for index := range streamCount {
		router[index%len(router)] = append(router[index%len(router)], pb.NewStream(series.Named(fmt.Sprintf("%06d", index))))
	}
	executor, isSelected := Executor{Reader: source.NewReader(task.System, router)}, map[series.StreamID]bool{}
	selectedCount := 0
	require.NoError(t, executor.VisitSelection(Selection{Filter: new(series.StreamFilter)}, func(part Selection) error {
		streams, err := executor.SelectStreams(t.Context(), part)
		for _, stream := range streams {
			isSelected[stream.ID], selectedCount = true, selectedCount+1
		}
		return err
	}))
	require.Equal(t, []int{streamCount, streamCount}, []int{len(isSelected), selectedCount})
}

func TestQualityListsAStreamBelowItsRate(t *testing.T) {
	for received, expected := range map[uint64]series.QualityState{500: series.QualityGaps, 599: ""} {
		var report series.QualityReport
		report.Expected, report.Received = 600, received
		classifyQuality(&report, false)
		require.Equal(t, expected, report.State, received)
	}
}

// A join would hold the rows of all these streams during a gap in one.
func TestResampledAggregateOfManyStreamsIsSliced(t *testing.T) {
	data := dataset{plan: &Plan{Resampling: new(quantity.Resampling)}, streams: make([]series.Stream, 3000)}
	require.True(t, needsSlices(data))
}
