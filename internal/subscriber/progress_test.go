package subscriber

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/stamp"
)

// joinRanges acts as a node on which the ranges at the stamp present are live, and 8 others catch up in each delay.
func joinRanges(ctx context.Context, request *pb.SubscribeRequest, present *pb.Stamp, delay time.Duration,
	consume func(*pb.SubscribeResponse) error,
) error {
	var joining, behind []uint32
	for _, start := range request.Starts {
		if start.After.EpochSum == present.EpochSum {
			joining = start.Ranges
		} else {
			behind = start.Ranges
		}
	}
	for ctx.Err() == nil {
		epochs := make([]uint64, len(joining))
		if err := consume(&pb.SubscribeResponse{JoinedRanges: joining, JoinedEpochs: epochs, Progress: present, PermitsVersion3: true}); err != nil {
			return err
		}
		task.System.Sleep(ctx, delay)
		count := min(len(behind), 8)
		joining, behind = behind[:count], behind[count:]
	}
	return ctx.Err()
}

func TestCursorOfALargeClusterIsBoundedAndAdvancesWithEachConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rangeCount, connectionDuration = 8192, 600 * time.Millisecond
		// One node is far ahead of the other, and their ranges are interleaved, so their progress does not fit.
		delays := map[string]time.Duration{"0": time.Millisecond, "1": 5 * time.Millisecond}
		random, routes := rand.New(rand.NewPCG(1, 1)), make([]producer.Route, rangeCount)
		for index := range routes {
			routes[index].Owner = &producer.Owner{Address: fmt.Sprint(random.IntN(len(delays)))}
		}
		present, previous := &pb.Stamp{EpochSum: 2}, Cursor{Stamp: stamp.Stamp{EpochSum: 1}}
		config := Config{
			Scheduler: task.System, ClusterID: testClusterID, Cursor: formatCursor(testClusterID, previous),
			WatchRoutes: func() (*producer.RouteTable, <-chan struct{}) { return producer.NewRouteTable(routes), nil },
			Subscribe: func(ctx context.Context, address string, request *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error) error {
				return joinRanges(ctx, request, present, delays[address], consume)
			},
		}
		longestLength := 0
		for connectionCount := 0; previous.Stamp.EpochSum < present.EpochSum; connectionCount++ {
			require.Less(t, connectionCount, 8, "the slower node needs the time of 5 connections")
			ctx, cancel := context.WithTimeout(t.Context(), connectionDuration+time.Microsecond)
			s, err := Start(ctx, config)
			require.NoError(t, err)
			for batch, err := s.Next(ctx); err == nil; batch, err = s.Next(ctx) {
				cursor, err := ParseCursor(testClusterID, batch.Cursor)
				require.NoError(t, err)
				for index := range uint32(rangeCount) {
					require.False(t, cursor.getPosition(index).after.Before(previous.getPosition(index).after))
				}
				config.Cursor, previous, longestLength = batch.Cursor, cursor, max(longestLength, len(batch.Cursor))
			}
			cancel()
		}
		require.Greater(t, longestLength, fullDetailBytes)
		require.LessOrEqual(t, longestLength, maxCursorLength)
		require.Nil(t, previous.detail)
	})
}

func TestCursorRecordsTheRangesThatAreAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		route := producer.Route{Owner: &producer.Owner{Address: "node"}}
		response := &pb.SubscribeResponse{
			JoinedRanges: []uint32{0}, JoinedEpochs: []uint64{1}, Progress: &pb.Stamp{EpochSum: 2},
		}
		s, err := Start(t.Context(), Config{
			Scheduler: task.System, ClusterID: testClusterID, Cursor: formatCursor(testClusterID, Cursor{Stamp: stamp.Stamp{EpochSum: 1}}),
			WatchRoutes: func() (*producer.RouteTable, <-chan struct{}) {
				return producer.NewRouteTable([]producer.Route{route, route}), nil
			},
			Subscribe: func(ctx context.Context, _ string, _ *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error) error {
				err := consume(response)
				<-ctx.Done()
				return err
			},
		})
		require.NoError(t, err)
		batch, err := s.Next(t.Context())
		require.NoError(t, err)
		cursor, err := ParseCursor(testClusterID, batch.Cursor)
		require.NoError(t, err)
		require.NotNil(t, cursor.detail)
	})
}

func TestFullCursorRecordsAPrefixInWhichLiveAndWaitingRangesAlternate(t *testing.T) {
	const rangeCount, prefixCount = 8192, 8000
	oldest, waiting, live := stamp.Stamp{EpochSum: 1}, stamp.Stamp{EpochSum: 2}, stamp.Stamp{EpochSum: 3}
	s := &Subscriber{cursor: Cursor{Stamp: oldest}, links: map[string]*link{"node": {hasLiveRange: true, progress: live}}}
	for index := range uint32(rangeCount) {
		reached := oldest
		if index%2 == 1 {
			reached = live
		} else if index < prefixCount {
			reached = waiting
		}
		s.ranges = append(s.ranges, &rangeState{index: index, received: position{after: reached}})
	}
	s.updateDetail()
	require.Equal(t, waiting, s.cursor.getPosition(prefixCount-2).after)
	require.Equal(t, oldest, s.cursor.getPosition(prefixCount).after)
}

func TestCursorOfALargeClusterIsNotRebuiltForEachPageOfACatchUp(t *testing.T) {
	const rangeCount, pageCount, pageBytes = 16384, 1000, 10 << 10
	s := &Subscriber{cursor: Cursor{Stamp: stamp.Stamp{EpochSum: 1}}}
	for index := range uint32(rangeCount) {
		s.ranges = append(s.ranges, &rangeState{index: index})
	}
	details := map[*cursorDetail]bool{}
	for page := range int64(pageCount) {
		s.ranges[0].received.catchUp = &catchUp{stamp: stamp.Stamp{EpochSum: 2}, time: page}
		s.hasUnrecordedCatchUp = true
		s.unrecordedBytes += pageBytes
		s.advanceCursor(new(link))
		details[s.cursor.detail] = true
		require.GreaterOrEqual(t, s.cursor.getPosition(0).catchUp.time, (page-1)/2)
	}
	require.Less(t, len(details), pageCount/50)
}
