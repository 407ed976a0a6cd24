package subscriber

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

const testClusterID = 7

// makeResponse returns a write of 1,000 points, whose values and stamp are number.
func makeResponse(number int64) *pb.SubscribeResponse {
	frames := batch.Frames{ColumnCount: 1}
	for time := range int64(1000) {
		frames.Times, frames.Values = append(frames.Times, time), append(frames.Values, float64(number))
	}
	return &pb.SubscribeResponse{
		Changes: &pb.WriteRequest{
			Layouts:   []*pb.Layout{{Columns: []*pb.Column{{Stream: pb.NewStream(series.Named("a"))}}}},
			Mutations: []*pb.Mutation{{Points: batch.Encode(frames, []int32{0})}},
		},
		JoinedRanges: []uint32{0}, JoinedEpochs: []uint64{1}, Progress: &pb.Stamp{EpochSum: 1, Time: number},
	}
}

func TestQueueIsBoundedAndEachCursorCoversOnlyTakenChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentCount atomic.Int64
		s, err := Start(t.Context(), Config{
			Scheduler: task.System, ClusterID: testClusterID, Cursor: formatCursor(testClusterID, Cursor{Stamp: stamp.Stamp{EpochSum: 1}}),
			WatchRoutes: func() (*producer.RouteTable, <-chan struct{}) {
				return producer.NewRouteTable([]producer.Route{{Owner: &producer.Owner{Address: "node"}}}), nil
			},
			Subscribe: func(_ context.Context, _ string, _ *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error) (err error) {
				for err == nil {
					err = consume(makeResponse(sentCount.Add(1)))
				}
				return err
			},
		})
		require.NoError(t, err)
		synctest.Wait()
		require.Less(t, sentCount.Load()*1000, int64(maxQueueBytes), "each response has more than 1,000 bytes")

		var takenCount int64
		for range 10 {
			next, err := s.Next(t.Context())
			require.NoError(t, err)
			for _, change := range next.Changes {
				takenCount++
				require.EqualValues(t, takenCount, change.Values[0])
			}
			cursor, err := ParseCursor(testClusterID, next.Cursor)
			require.NoError(t, err)
			require.Equal(t, takenCount, cursor.Stamp.Time)
		}
	})
}

func TestCursorIsShortAndRejectsOtherText(t *testing.T) {
	expected := Cursor{Stamp: stamp.Stamp{EpochSum: 1 << 63, Time: series.EndOfTime}}
	cursor := formatCursor(testClusterID, expected)
	require.LessOrEqual(t, len(cursor), 42)
	actual, err := ParseCursor(testClusterID, cursor)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	for _, invalid := range []string{"?", cursor[1:], cursor[:20] + "x" + cursor[21:], formatCursor(testClusterID+1, expected)} {
		_, err := ParseCursor(testClusterID, invalid)
		require.True(t, series.HasCode(err, series.CodeInvalid), "ParseCursor(%q) returned %v", invalid, err)
	}
}

// makeConfig describes a new subscription to a node that sends the results of makeResponse up to lastNumber.
func makeConfig(lastNumber int64) Config {
	return Config{
		Scheduler: task.System, ClusterID: testClusterID,
		WatchRoutes: func() (*producer.RouteTable, <-chan struct{}) {
			return producer.NewRouteTable([]producer.Route{{Owner: &producer.Owner{Address: "node"}}}), nil
		},
		Subscribe: func(ctx context.Context, _ string, request *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error) error {
			for number := request.Starts[0].After.GetTime() + 1; number <= lastNumber; number++ {
				if err := consume(makeResponse(number)); err != nil {
					return err
				}
			}
			<-ctx.Done()
			return ctx.Err()
		},
	}
}

func TestNoChangePrecedesTheFirstCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := Start(t.Context(), makeConfig(3))
		require.NoError(t, err)
		synctest.Wait()
		actual, err := s.WaitUntilStarted(t.Context())
		require.NoError(t, err)
		require.Equal(t, formatCursor(testClusterID, Cursor{Stamp: stamp.Stamp{EpochSum: 1, Time: 3}}), actual)
		next, err := s.Next(t.Context())
		require.NoError(t, err)
		require.Empty(t, next.Changes)
	})
}

func TestStalledSubscriptionFailsAtItsMemoryLimitUnlessItUsesASmallQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errLimit := series.Errorf(series.CodeOverloaded, "no memory")
		limited := budget.WithLimit(t.Context(), func(sizeBytes int64) error {
			if sizeBytes > maxQueueBytes/2 {
				return errLimit
			}
			return nil
		})
		for ctx, expected := range map[context.Context]error{limited: errLimit, budget.WithShortage(limited): nil} {
			s, err := Start(ctx, makeConfig(math.MaxInt64))
			require.NoError(t, err)
			synctest.Wait()
			_, actual := s.Next(t.Context())
			require.Equal(t, expected, actual)
		}
	})
}

func TestSubscriptionStartsIfOneRangeExceedsTheQueueBeforeAnotherJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const joinNumber = maxQueueBytes / 1000
		config := makeConfig(0)
		config.WatchRoutes = func() (*producer.RouteTable, <-chan struct{}) {
			route := producer.Route{Owner: &producer.Owner{Address: "node"}}
			return producer.NewRouteTable([]producer.Route{route, route}), nil
		}
		config.Subscribe = func(_ context.Context, _ string, request *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error) (err error) {
			for number := request.Starts[0].After.GetTime() + 1; err == nil; number++ {
				response := makeResponse(number)
				if number >= joinNumber {
					response.JoinedRanges, response.JoinedEpochs = []uint32{0, 1}, []uint64{1, 1}
				}
				err = consume(response)
			}
			return err
		}
		s, err := Start(t.Context(), config)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), maxSilenceTimeout)
		defer cancel()
		firstCursor, err := s.WaitUntilStarted(ctx)
		require.NoError(t, err)

		cursor, err := ParseCursor(testClusterID, firstCursor)
		require.NoError(t, err)
		synctest.Wait()
		next, err := s.Next(ctx)
		require.NoError(t, err)
		require.EqualValues(t, cursor.Stamp.Time+1, next.Changes[0].Values[0])
	})
}
