package subscription

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/subscriber"
	"github.com/phasordb/phasordb/series"
)

var testStream = series.Named("a")

// runWithEachDeletion passes a function that writes 10 points, deletes them, and writes them again with the value 2.
func runWithEachDeletion(t *testing.T, test func(t *testing.T, r *testRange, rewrite func())) {
	for name, deletePoints := range map[string]func(*testRange){
		"interval": func(r *testRange) { r.deleteInterval(testStream, series.Interval{Start: 0, End: 10}) },
		"stream":   func(r *testRange) { r.deleteStream(testStream) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) {
				test(t, r, func() {
					r.write(testStream, 0, 10, 1)
					deletePoints(r)
					r.write(testStream, 0, 10, 2)
				})
			})
		})
	}
}

func TestPointsFollowARepeatedDeletionThatIsThenFlushedBeforeTheCursor(t *testing.T) {
	runWithEachDeletion(t, func(t *testing.T, r *testRange, rewrite func()) {
		m := r.newMirror(series.StreamFilter{})
		rewrite()
		commitFlush := r.beginFlush()
		m.receiveAll()
		r.forceCatchUps()
		require.True(t, m.receiveUntil(isDeletion))
		commitFlush()
		m.receiveAll()
		require.Equal(t, content{"a": makeValues(0, 10, 2)}, m.content)
	})
}

func TestPointsFollowARepeatedDeletionThatATakeoverInterrupts(t *testing.T) {
	for _, resetsSequences := range []bool{true, false} {
		runWithEachDeletion(t, func(t *testing.T, r *testRange, rewrite func()) {
			m := r.newMirror(series.StreamFilter{})
			rewrite()
			followed, takeOver := r.position, sync.OnceFunc(r.takeOver)
			m.onRequest = func(request *pb.SubscribeRequest) {
				if !resetsSequences { // The request of a client of the previous release.
					request.ResetsSequences = false
					request.Starts[0].Epochs[0], request.Starts[0].Sequence = followed.Epoch, followed.Sequence
				}
			}
			m.onResponse = func(response *pb.SubscribeResponse) {
				if isCatchUp := response.Progress == nil; isCatchUp && len(response.Changes.Mutations) > 0 {
					takeOver()
				}
			}
			time.AfterFunc(500*time.Millisecond, r.forceCatchUps)
			m.receiveAll()
			require.Equal(t, followed.Epoch+1, r.position.Epoch)
			require.Equal(t, content{"a": makeValues(0, 10, 2)}, m.content)
		})
	}
}

func TestPointsFollowAMergedDeletionThatARestoreInterrupts(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		const pointCount = 100
		m, expected := r.newMirror(series.StreamFilter{}), makeValues(0, pointCount, 1)
		r.write(testStream, 0, pointCount, 1)
		r.beginFlush()()
		require.NoError(t, r.saveRoot(t.Context(), 0))
		m.receiveAll()
		for time := int64(0); time < pointCount; time += 2 {
			r.deleteInterval(testStream, series.Interval{Start: time, End: time + 1})
			delete(expected, time)
		}
		r.beginFlush()()
		r.forceCatchUps()
		require.True(t, m.receiveUntil(isDeletion))
		require.NotContains(t, m.content["a"], int64(1), "the deletion is wider than those in the journal")
		r.restoreConfigStore()
		m.receiveAll()
		require.Equal(t, content{"a": expected}, m.content)
	})
}

func TestPointsFollowADeletionBeforeAnOmittedMarkIfARestoreInterruptsThem(t *testing.T) {
	runWithEachDeletion(t, func(t *testing.T, r *testRange, rewrite func()) {
		flushOtherStream := func() {
			r.write(series.Named("other"), 0, 1, 1)
			r.beginFlush()()
		}
		m := r.newMirror(series.StreamFilter{Prefix: testStream.Name})
		flushOtherStream()
		rewrite()
		for range 4 {
			m.receiveAll()
			flushOtherStream()
		}
		require.NoError(t, r.saveRoot(t.Context(), 0))
		time.Sleep(time.Hour)
		flushOtherStream() // It omits the marks between the first one and the cursor.
		require.True(t, m.receiveUntil(isDeletion))
		r.restoreConfigStore()
		m.receiveAll()
		require.Equal(t, content{"a": makeValues(0, 10, 2)}, m.content)
	})
}

func TestCatchUpOfAStreamWithoutAFlushedDeletionSavesNoRoot(t *testing.T) {
	runWithEachDeletion(t, func(t *testing.T, r *testRange, rewrite func()) {
		m := r.newMirror(series.StreamFilter{})
		r.write(testStream, 0, 10, 1)
		r.beginFlush()()
		rewrite()
		r.takeOver()
		m.receiveAll()
		require.Equal(t, content{"a": makeValues(0, 10, 2)}, m.content)
		require.Nil(t, r.savedRoot)
	})
}

func TestNewOwnerSkipsTheRecordsThatAConnectedSubscriberHasReceived(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		m := r.newMirror(series.StreamFilter{})
		r.write(testStream, 0, int64(r.limits.PagePoints), 1) // It is forwarded as one change.
		time.AfterFunc(500*time.Millisecond, r.takeOver)
		require.False(t, m.receiveUntil(acceptChangeNumber(2)))
	})
}

func TestShortConnectionsFinishALargeWrite(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		const pointCount = 100
		m := r.newMirror(series.StreamFilter{})
		r.write(testStream, 0, pointCount, 1)
		for range partCount {
			m.receiveUntil(acceptChangeNumber(2))
		}
		require.Equal(t, content{"a": makeValues(0, pointCount, 1)}, m.content)
	})
}

func TestShortConnectionsFinishACatchUpThroughTakeoversAndFlushes(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		const streamCount, pointCount = 5, 20
		m, expected := r.newMirror(series.StreamFilter{}), content{}
		for index := range streamCount {
			r.write(series.Named(fmt.Sprint(index)), 0, pointCount, 1)
			expected[fmt.Sprint(index)] = makeValues(0, pointCount, 1)
		}
		// Each connection keeps two responses, of which at most one is less than a full page.
		for range streamCount * pointCount / r.limits.PagePoints {
			r.takeOver()
			m.receiveUntil(acceptChangeNumber(3))
			r.beginFlush()()
		}
		require.Equal(t, expected, m.content)
	})
}

func TestInterruptedCatchUpDeliversTheLaterChangesOfEveryStream(t *testing.T) {
	for changeCount := 1; changeCount <= 8; changeCount++ {
		runWithRange(t, func(t *testing.T, r *testRange) {
			recreated, deleted, corrected := series.Named("recreated"), series.Named("deleted"), series.Named("corrected")
			m := r.newMirror(series.StreamFilter{})
			r.write(recreated, 0, 5, 1)
			m.receiveAll()
			r.deleteStream(recreated)
			r.write(deleted, 0, 16, 1)
			r.write(corrected, 0, 16, 1)
			r.beginFlush()()
			r.takeOver()
			require.True(t, m.receiveUntil(acceptChangeNumber(changeCount)))
			r.write(recreated, 5, 8, 2)
			r.deleteStream(deleted)
			r.write(corrected, 0, 16, 2)
			m.receiveAll()
			expected := content{"recreated": makeValues(5, 8, 2), "corrected": makeValues(0, 16, 2)}
			require.Equal(t, expected, m.content, "changeCount=%d", changeCount)
		})
	}
}

func TestPointsFollowTheDeletionOfAStreamThatExistsAgainWithAnotherTag(t *testing.T) {
	for name, interrupt := range map[string]func(*testRange){
		"from the log":        func(*testRange) {},
		"from pending slices": (*testRange).takeOver,
		"from the tree": func(r *testRange) {
			r.beginFlush()()
			r.takeOver()
		},
	} {
		runWithRange(t, func(t *testing.T, r *testRange) {
			m := r.newMirror(series.StreamFilter{Tags: map[string]string{"bay": "1"}})
			r.write(makeTaggedStream("a", "1"), 0, 10, 1)
			m.receiveAll()
			recreated := makeTaggedStream("a", "2")
			r.deleteStream(recreated)
			r.write(recreated, 0, 5, 2)
			interrupt(r)
			time.AfterFunc(500*time.Millisecond, func() { r.write(recreated, 5, 6, 3) })
			m.receiveAll()
			require.Equal(t, content{"a": makeValues(0, 5, 2)}, m.content, name)
		})
	}
}

func TestCatchUpDeliversEveryUnflushedPointOfASlowStream(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		r.limits = DefaultLimits
		m, expected := r.newMirror(series.StreamFilter{}), map[int64]float64{}
		r.write(testStream, 0, 1, 1)
		var points series.Points
		for index := range int64(8000) {
			points.Times, points.Values = append(points.Times, index*2e9), append(points.Values, 1)
			expected[index*2e9] = 1
		}
		r.commit(testStream, newWrite(nil, points).mutation, func(buffer *memtable.Buffer) { buffer.Append(points.Times, points.Values) })
		changes, err := r.trees.OpenChanges(t.Context(), tree.RangeState{Deltas: r.unflushed.groupByStream()}, testStream.ID, 0, series.AllTime)
		require.NoError(t, err)
		require.Less(t, changes.Interval.End, points.Times[len(points.Times)-1], "one page must not list every point")
		r.forceCatchUps()
		m.receiveAll()
		require.Equal(t, content{"a": expected}, m.content)
	})
}

func TestUnflushedDeletionReachesOnlyTheSubscribersThatSelectedTheStream(t *testing.T) {
	for _, interrupt := range []func(*testRange){func(*testRange) {}, (*testRange).takeOver} {
		runWithRange(t, func(t *testing.T, r *testRange) {
			stream := makeTaggedStream("a", "2")
			selecting, other := r.newMirror(series.StreamFilter{Tags: stream.Tags}), r.newMirror(series.StreamFilter{Tags: map[string]string{"bay": "1"}})
			r.write(stream, 0, 5, 1)
			r.deleteStreamWithMark(stream)
			r.write(makeTaggedStream("a", "3"), 0, 5, 2)
			interrupt(r)
			require.False(t, other.receiveUntil(acceptChangeNumber(1)))
			require.True(t, selecting.receiveUntil(isDeletion))
		})
	}
}

func TestFlushedDeletionReachesOnlyTheSubscribersThatSelectedTheStream(t *testing.T) {
	for bay, isSelected := range map[string]bool{"1": true, "2": true, "other": false} {
		runWithRange(t, func(t *testing.T, r *testRange) {
			for range 2 {
				r.write(makeTaggedStream("a", "1"), int64(r.flushCount)*5000, int64(r.flushCount+1)*5000, 1)
				r.beginFlush()()
			}
			m := r.newMirror(series.StreamFilter{Tags: map[string]string{"bay": bay}})
			for _, nextBay := range []string{"2", "3"} {
				r.deleteStreamWithMark(testStream)
				r.write(makeTaggedStream("a", nextBay), 0, 5000, 2)
				r.beginFlush()()
			}
			r.takeOver()
			require.Equal(t, isSelected, m.receiveUntil(isDeletion), "bay=%s", bay)
		})
	}
}

func TestSubscriptionThatExceedsTheRequestLimitFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		s, err := subscriber.Start(ctx, subscriber.Config{
			Scheduler: task.System, IDs: make([]series.StreamID, 60_000), OnFailure: func(string, *series.Error) {},
			Subscribe: func(context.Context, string, *pb.SubscribeRequest, func(*pb.SubscribeResponse) error) error {
				return series.Errorf(series.CodeUnavailable, "the connection was reset")
			},
			WatchRoutes: func() (*producer.RouteTable, <-chan struct{}) {
				return producer.NewRouteTable([]producer.Route{{Owner: &producer.Owner{Address: "node"}}}), nil
			},
		})
		require.NoError(t, err)
		_, err = s.WaitUntilStarted(ctx)
		require.True(t, series.HasCode(err, series.CodeTooLarge), "err=%v", err)
	})
}

func TestCatchUpByTagOmitsARecreatedStreamThatIsNewerThanTheCursor(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		m := r.newMirror(series.StreamFilter{Tags: map[string]string{"bay": "1"}})
		r.write(makeTaggedStream("a", "2"), 0, 1, 1)
		r.deleteStreamWithMark(testStream)
		r.write(makeTaggedStream("a", "2"), 0, 1, 2)
		r.beginFlush()()
		r.takeOver()
		m.receiveAll()
		require.Empty(t, m.content["a"])
	})
}

func TestPointsFollowARepeatedDeletionOfAStreamThatLostItsTagBeforeTheCursor(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		stream := makeTaggedStream("a", "1")
		m := r.newMirror(series.StreamFilter{Tags: stream.Tags})
		r.write(stream, 0, 5, 1)
		r.beginFlush()()
		r.deleteInterval(stream, series.Interval{Start: 0, End: 5})
		r.write(stream, 0, 5, 2)
		r.updateTags(makeTaggedStream("a", "2"))
		commitFlush := r.beginFlush()
		r.write(makeTaggedStream("b", "1"), 0, 1, 1)
		m.receiveAll()
		require.Equal(t, makeValues(0, 5, 2), m.content["a"])

		r.forceCatchUps()
		require.True(t, m.receiveUntil(isDeletion))
		commitFlush()
		m.receiveAll()
		require.Equal(t, makeValues(0, 5, 2), m.content["a"])
	})
}
