package subscription

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

var runStreams = []series.Stream{series.Named("a"), series.Named("b"), series.Named("c")}

// writeRun commits one mutation of the run with a rank from 1, which is also each of its values.
func (r *testRange) writeRun(streams []series.Stream, rank int, times []int64) {
	run, values := series.MakeRunID(int64(rank), 0), slices.Repeat([]float64{float64(rank)}, len(times)*len(streams))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.position.Sequence++
	var ids []series.StreamID
	for _, stream := range streams {
		var buffer memtable.Buffer
		buffer.AppendRun(run, times, values[:len(times)])
		r.unflushed, ids = append(r.unflushed, testRecord{r.position, stream.ID, buffer.Take()}), append(ids, stream.ID)
	}
	block := batch.Encode(batch.Frames{Times: times, Values: values, ColumnCount: len(ids)}, []int32{0, 1, 2}[:len(ids)])
	mutation := &pb.Mutation{Kind: pb.Mutation_KIND_RUN_POINTS, Run: run[:], Points: block}
	r.log.Append([]writebuffer.Mutation{{Mutation: mutation, Columns: new(writebuffer.Set).Bind(nil, ids)}})
}

func (r *testRange) setStreamSnapshotDelay(delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streamSnapshotDelay = delay
}

// runMirror applies the responses of one live session.
type runMirror struct {
	content       content
	layouts       map[uint64]*pb.Layout
	pointCount    int
	afterResponse atomic.Pointer[func(*pb.SubscribeResponse)]
}

func (r *testRange) startRunMirror(ctx context.Context) *runMirror {
	m := &runMirror{content: content{}, layouts: map[uint64]*pb.Layout{}}
	for _, stream := range runStreams {
		r.write(stream, -2, -1, 0)
		m.content[stream.Name] = map[int64]float64{}
	}
	r.startSession(ctx, func(response *pb.SubscribeResponse) {
		for _, layout := range response.Changes.Layouts {
			m.layouts[layout.Id] = layout
		}
		for _, mutation := range response.Changes.Mutations {
			m.applyMutation(r.t, mutation)
		}
		if afterResponse := m.afterResponse.Load(); afterResponse != nil {
			(*afterResponse)(response)
		}
	})
	return m
}

func (m *runMirror) applyMutation(t *testing.T, mutation *pb.Mutation) {
	columns := m.layouts[mutation.Layout].Columns
	for index, column := range columns {
		values, deleted := m.content[column.Stream.Name], mutation.Interval.ToSeries()
		switch mutation.Kind {
		case pb.Mutation_KIND_DELETE_INTERVAL:
			maps.DeleteFunc(values, func(time int64, _ float64) bool { return deleted.Start <= time && time < deleted.End })
		case pb.Mutation_KIND_DELETE_STREAM:
			clear(values)
		case pb.Mutation_KIND_POINTS:
			var block batch.Block
			if err := block.Parse(mutation.Points, len(columns)); err != nil {
				t.Error(err)
			}
			times, received := block.AppendColumn(nil, nil, index)
			for frame, time := range times {
				values[time] = received[frame]
			}
			m.pointCount += len(times)
		default:
			t.Errorf("the session sent the kind %v, which release 0.4.0 does not know", mutation.Kind)
		}
	}
}

func TestSubscriberHasThePreferredValues(t *testing.T) {
	for seed := range uint64(12) {
		runWithRange(t, func(t *testing.T, r *testRange) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			random, m, expected := rand.New(rand.NewPCG(seed, 0)), r.startRunMirror(ctx), content{"a": {}, "b": {}, "c": {}}
			r.setStreamSnapshotDelay(time.Duration(seed/8) * time.Millisecond) // The session then pauses between its reads.
			for now := range int64(500) {
				time.Sleep(time.Duration(seed/8) * time.Millisecond)
				start := max(now-[]int64{0, 0, 1, 5, 300}[random.IntN(5)], 0)
				switch stream, choice := runStreams[random.IntN(3)], random.IntN(40<<(seed%3*2)); choice {
				case 0:
					r.write(stream, start, start+2, 0)
					maps.Copy(expected[stream.Name], makeValues(start, start+2, 0))
				case 1:
					r.deleteInterval(stream, series.Interval{Start: start, End: series.EndOfTime})
					maps.DeleteFunc(expected[stream.Name], func(time int64, _ float64) bool { return time >= start })
				case 2:
					r.deleteStream(stream)
					r.write(stream, 0, 1, 0)
					expected[stream.Name] = makeValues(0, 1, 0)
				default:
					streams, rank := [][]series.Stream{runStreams, runStreams, runStreams[1:], {stream}}[random.IntN(4)], 1+random.IntN(3)
					times := []int64{start, start + 2, start + 1}[:1+random.IntN(3)]
					r.writeRun(streams, rank, times)
					for _, written := range streams {
						for _, time := range times {
							if value, exists := expected[written.Name][time]; !exists || float64(rank) < value {
								expected[written.Name][time] = float64(rank)
							}
						}
					}
				}
				if seed%2 == 0 || random.IntN(10) == 0 {
					time.Sleep(time.Duration(seed/8) * 2 * maxReadPause)
					synctest.Wait()
					require.Equal(t, expected, m.content, "seed=%d now=%d", seed, now)
				}
				if now%100 == 0 {
					r.beginFlush()()
				}
			}
		})
	}
}

func TestLiveRunsOfTwoCollectorsNeedOneRead(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		const frameCount, lag = 1000, 30
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		r.limits.PagePoints = DefaultLimits.PagePoints
		m := r.startRunMirror(ctx)
		initialCount := r.streamSnapshotCount
		for time := range int64(frameCount) {
			r.writeRun(runStreams, 1, []int64{time})
			if synctest.Wait(); time >= lag {
				r.writeRun(runStreams, 2, []int64{time - lag})
			}
		}
		synctest.Wait()
		require.Equal(t, makeValues(0, frameCount, 1), m.content["c"])
		require.Equal(t, frameCount*len(runStreams), m.pointCount)
		require.Equal(t, 1, r.streamSnapshotCount-initialCount)
	})
}

func TestLiveRunsNeedFewReadsAfterPointsInTheFuture(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		const frameCount = 1000
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		r.limits.PagePoints = DefaultLimits.PagePoints
		m, expected := r.startRunMirror(ctx), makeValues(0, frameCount, 1)
		initialCount := r.streamSnapshotCount
		for index := range int64(frameCount) {
			if index%400 == 0 { // The last one is within the gap that precedes the others.
				future := time.Now().Add(time.Hour).UnixNano() - index
				r.writeRun(runStreams, 1, []int64{future})
				expected[future] = 1
			}
			r.writeRun(runStreams, 1, []int64{index})
			synctest.Wait()
			r.writeRun(runStreams, 2, []int64{max(index-30, 0)})
		}
		synctest.Wait()
		require.LessOrEqual(t, r.streamSnapshotCount-initialCount, 4)
		for timestamp := range expected { // The session has forgotten most of these writes.
			r.writeRun(runStreams, 2, []int64{timestamp})
		}
		synctest.Wait()
		require.Equal(t, expected, m.content["c"])
	})
}

func TestSlowReadsOfUndecidedTimesAreCombined(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		const frameCount, frameInterval, readDuration = 1000, 10 * time.Millisecond, 50 * time.Millisecond
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		r.limits = DefaultLimits
		m := r.startRunMirror(ctx)
		r.writeRun(runStreams, 1, []int64{1e18}) // All earlier times are then undecided.
		synctest.Wait()
		r.setStreamSnapshotDelay(readDuration)
		initialCount, initialSequence := r.streamSnapshotCount, r.getClosedSequence()
		var reportedCount atomic.Int64
		m.afterResponse.Store(new(func(response *pb.SubscribeResponse) {
			reportedCount.Store(int64(response.Sequence - initialSequence))
			if receivedCount := int64(len(m.content["c"]) - 1); receivedCount < reportedCount.Load() {
				t.Errorf("the progress covers %d frames, of which the subscriber has %d", reportedCount.Load(), receivedCount)
			}
		}))
		for frame := range int64(frameCount) {
			r.writeRun(runStreams, 2, []int64{frame})
			time.Sleep(frameInterval)
		}
		synctest.Wait()
		require.Greater(t, reportedCount.Load(), frameCount-int64(maxReadPause/frameInterval), "the progress advances under continuous writes")
		time.Sleep(maxReadPause)
		synctest.Wait()
		require.EqualValues(t, frameCount, reportedCount.Load())
		require.Less(t, time.Duration(r.streamSnapshotCount-initialCount)*readDuration, frameCount*frameInterval/3, "time spent on reads")
	})
}

func TestSlowReadOfUndecidedTimesDelaysNoOtherStream(t *testing.T) {
	for name, backlogCount := range map[string]int64{"few times": 1, "more than a page": 3} {
		t.Run(name, func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				m := r.startRunMirror(ctx)
				r.setStreamSnapshotDelay(2 * time.Minute)
				expected := map[int64]float64{}
				for index := range backlogCount {
					times := make([]int64, maxUndecidedTimes)
					for offset := range times {
						times[offset] = index*maxUndecidedTimes + int64(offset)
						expected[times[offset]] = 2
					}
					r.writeRun(runStreams[:1], 2, times)
					synctest.Wait()
				}
				r.write(runStreams[1], 0, 1, 1)
				time.Sleep(2 * deferralTimeout)
				synctest.Wait()
				require.Len(t, m.content["b"], 1)
				require.Empty(t, m.content["a"])

				r.write(runStreams[0], 0, 1, 7) // The result of the slow read must not replace it.
				expected[0] = 7
				r.setStreamSnapshotDelay(0)
				time.Sleep(3 * time.Minute)
				synctest.Wait()
				require.Equal(t, expected, m.content["a"])
			})
		})
	}
}

func TestDeferredReadDelaysNoWriteBehindAChangeOfItsStream(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*testRange)
		expected map[int64]float64
	}{
		"deletion": {func(r *testRange) { r.deleteStream(runStreams[0]) }, map[int64]float64{}},
		"deletion and a new run": {func(r *testRange) {
			r.deleteStream(runStreams[0])
			r.setStreamSnapshotDelay(0) // The session reads the metadata of a new stream.
			r.write(runStreams[0], 5, 6, 0)
			r.writeRun(runStreams[:1], 2, []int64{1})
		}, map[int64]float64{1: 2, 5: 0}},
		"tags": {func(r *testRange) {
			r.updateTags(series.Stream{ID: runStreams[0].ID, Name: "a", Tags: map[string]string{"key": "value"}})
		}, map[int64]float64{0: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				m := r.startRunMirror(ctx)
				r.setStreamSnapshotDelay(2 * time.Minute)
				r.writeRun(runStreams[:1], 1, []int64{0})
				time.Sleep(2 * deferralTimeout)
				test.change(r)
				r.write(runStreams[1], 0, 1, 1)
				time.Sleep(time.Minute)
				synctest.Wait()
				require.Len(t, m.content["b"], 1)
				r.setStreamSnapshotDelay(0)
				time.Sleep(3 * time.Minute)
				synctest.Wait()
				require.Equal(t, test.expected, m.content["a"])
			})
		})
	}
}

func TestOfferThatWaitsForADeferredReadDelaysNoLiveWrite(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		r.write(runStreams[0], -2, -1, 0)
		r.write(runStreams[1], -2, -1, 0)
		require.NoError(t, r.log.addSession())
		server := &Server{Scheduler: task.System, Log: r.log, Source: r, Trees: r.trees, Limits: r.limits, GetClosedSequence: r.getClosedSequence}
		current := &session{Server: server, selection: new(selection), isOffered: task.NewSignal(), isTaken: task.NewSignal()}
		var mutationCount atomic.Int64
		go func() {
			_ = newSender(current, func(response *pb.SubscribeResponse) error { // It ends with ctx.
				mutationCount.Add(int64(len(response.Changes.Mutations)))
				return nil
			}).run(ctx)
		}()
		listing := &rangeListing{rangeStart: rangeStart{RangeEpoch: cluster.RangeEpoch{Epoch: 1}}, selected: runStreams}
		require.NoError(t, current.makeOffer(ctx, offer{groups: []*rangeGroup{current.newRangeGroup(r.log.takeStamp(), listing)}}))
		r.setStreamSnapshotDelay(2 * time.Minute)
		r.writeRun(runStreams[:1], 1, []int64{0})
		time.Sleep(2 * deferralTimeout)
		offerResult := make(chan error, 1)
		go func() { offerResult <- current.makeOffer(ctx, offer{}) }()
		time.Sleep(time.Second)
		r.write(runStreams[1], 0, 1, 1)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, mutationCount.Load())
		require.Empty(t, offerResult)
		r.setStreamSnapshotDelay(0)
		require.NoError(t, <-offerResult)
		synctest.Wait()
		require.EqualValues(t, 2, mutationCount.Load())
	})
}
