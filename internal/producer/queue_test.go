package producer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

var errNotOwner = series.Errorf(series.CodeNotOwner, "moved")

func TestMovedPartsOfSeveralLayoutsKeepTheirOrder(t *testing.T) {
	f := newFixture(t, Config{}, 3)
	all, single := f.newLayout(2, 1, 0), f.newLayout(1)
	f.submitFrame(all, 10)
	f.submitFrame(single, 20)
	f.submitFrame(all, 30)
	outdated := encodeFrame(f.queue.GetRouting(), all, 40)
	f.moveRange(1, "b")
	f.moveRange(2, "c")
	f.submitWrite(outdated)
	f.requirePoints(f.completeHandshake("a"), point{0, 1, 10}, point{0, 1, 30}, point{0, 1, 40})
	f.requirePoints(f.completeHandshake("b"), point{1, 2, 11}, point{1, 2, 21}, point{1, 2, 31}, point{1, 2, 41})
	f.requirePoints(f.completeHandshake("c"), point{2, 2, 12}, point{2, 2, 32}, point{2, 2, 42})
}

func TestSessionContinuesWhenSentPartsMove(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	moved, divided := f.submitFrame(f.newLayout(0), 10), f.submitFrame(f.newLayout(0, 1), 20)
	source := f.completeHandshake("a")
	f.takeMessage(source)
	f.moveRange(0, "b")
	f.deliverResponse(source, &pb.WriteResponse{DurableCount: 1})
	require.False(t, f.isComplete[moved])

	// The refusal names a range that has already moved, so it must not suspend that.
	f.deliverResponse(source, makeRangeRefusal(1, 0))
	f.requirePoints(source, point{1, 1, 21})
	target := f.completeHandshake("b")
	f.requirePoints(target, point{0, 2, 10}, point{0, 2, 20})
	f.deliverResponse(source, &pb.WriteResponse{DurableCount: 2})
	f.deliverResponse(target, &pb.WriteResponse{DurableCount: 2})
	require.True(t, f.isComplete[moved] && f.isComplete[divided])
	require.False(t, source.isClosed)
}

func makeRangeRefusal(acceptedCount uint64, ranges ...uint32) *pb.WriteResponse {
	return &pb.WriteResponse{Refusal: pb.NewError(errNotOwner), RefusedRanges: ranges, AcceptedCount: &acceptedCount}
}

func TestRangeThatTheNodeDoesNotServeYetDoesNotHoldBackTheOthers(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	f.submitFrame(f.newLayout(0, 1), 10)
	c := f.completeHandshake("a")
	f.takeMessage(c)
	f.deliverResponse(c, makeRangeRefusal(0, 0))
	retry := f.takeMessage(c)
	require.True(t, retry.FollowsRefusal && retry.ResetLayouts)
	require.Equal(t, []point{{1, 1, 11}}, f.decodePoints(c, retry))
	f.advanceClock(2 * suspendDuration)
	f.requirePoints(c, point{0, 1, 10})
}

func TestNewSessionResendsOnlyWhatTheNodeHasNotAccepted(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	var writes []*Write
	for _, value := range []int{10, 20, 30} {
		writes = append(writes, f.submitFrame(f.newLayout(0), value))
	}
	first := f.completeHandshake("a")
	f.takeMessage(first)
	f.breakConnection(first)
	second := f.getConnection("a")
	f.deliverResponse(second, &pb.WriteResponse{DurableCount: 1, AcceptedCount: new(uint64(2))})
	require.Equal(t, map[*Write]bool{writes[0]: true}, f.isComplete)
	f.requirePoints(second, point{0, 1, 30})
	f.deliverResponse(second, &pb.WriteResponse{DurableCount: 3})
	require.Len(t, f.isComplete, 3)
}

func TestDividedFramesAreJoinedUpToALimit(t *testing.T) {
	const columnCount, frameCount = 8, maxJoinedPoints/8 + 1
	f := newFixture(t, Config{}, columnCount+1)
	layout := f.newLayout(0, 1, 2, 3, 4, 5, 6, 7, 8)
	for range frameCount {
		f.submitFrame(layout, 10)
	}
	f.moveRange(columnCount, "b")
	c := f.completeHandshake("a")
	message := f.takeMessage(c)
	require.Len(t, message.Mutations, 2)
	require.Len(t, f.decodePoints(c, message), columnCount*frameCount)
	f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
	require.Equal(t, 1, c.session.CountQueuedParts())
}

func TestBlockIsNotEncodedAgainWhenAllOfItsStreamsMove(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	f.submitFrame(f.newLayout(0), 10)
	expected := &f.takeMessage(f.completeHandshake("a")).Mutations[0].Points[0]
	f.moveRange(0, "b")
	actual := &f.takeMessage(f.completeHandshake("b")).Mutations[0].Points[0]
	if actual != expected {
		t.Errorf("the resent block is at %p, expected %p", actual, expected)
	}
}

func TestDividedBlockKeepsTheBitsOfItsColumns(t *testing.T) {
	for _, scale := range []float64{0.5, 0.1} { // Packed float32 values, and float64 values.
		f := newFixture(t, Config{}, 4)
		frames := batch.Frames{Times: []int64{9, 3, 4, 9, -1}, ColumnCount: 4}
		for index := range len(frames.Times) * frames.ColumnCount {
			frames.Values = append(frames.Values, scale*float64(index))
		}
		f.moveRange(0, "c") // The block of "a" then has the columns 1 to 3.
		write := MakeWrite(f.queue.GetRouting(), nil)
		write.AddFrames(f.newLayout(0, 1, 2, 3), frames)
		f.submitWrite(&write)
		f.moveRange(2, "b")
		for address, columns := range map[string][]int32{"a": {1, 3}, "b": {2}} {
			actual := f.takeMessage(f.completeHandshake(address)).Mutations[0].Points
			if expected := batch.Encode(frames, columns); !bytes.Equal(actual, expected) {
				t.Errorf("scale=%v: the block for %q is %x, expected %x", scale, address, actual, expected)
			}
		}
	}
}

func TestUnaffectedShardIsNotDefinedAgainAfterARouteChange(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	layout := f.newLayout(0, 1)
	f.moveRange(1, "b")
	f.submitFrame(layout, 10)
	c := f.completeHandshake("a")
	f.requirePoints(c, point{0, 1, 10})
	f.moveRange(1, "c")
	f.submitFrame(layout, 20)
	actual := f.takeMessage(c)
	if len(actual.Layouts) != 0 || len(actual.Mutations) != 1 {
		t.Errorf("the request is %v, expected one mutation and no layout", actual)
	}
}

func TestLaterRouteChangesDoNotReadUnaffectedParts(t *testing.T) {
	f := newFixture(t, Config{}, 3)
	for range 10 {
		f.submitFrame(f.newLayout(0), 10)
	}
	f.submitFrame(f.newLayout(1, 2), 20)
	f.moveRange(1, "b")
	for p := f.queue.getLink("a").parts.first; p.next != nil; p = p.next {
		p.shard.layout = nil // A lookup of its ranges panics.
	}
	f.submitFrame(f.newLayout(2), 30)
	f.moveRange(2, "b")
	f.requirePoints(f.completeHandshake("b"), point{1, 2, 21}, point{2, 2, 22}, point{2, 2, 32})
}

func TestSharedBlockCountsAsBufferedUntilItsLastPartIsDurable(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	write := f.submitFrame(f.newLayout(0, 1), 10)
	undividedBytes := f.queue.GetBufferedBytes()
	f.moveRange(1, "b")
	for index, expected := range []int64{undividedBytes, 0} {
		c := f.completeHandshake(f.routes[index].Owner.Address)
		f.takeMessage(c)
		f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
		if actual := f.queue.GetBufferedBytes(); actual != expected || f.isComplete[write] != (expected == 0) {
			t.Fatalf("after part %d, bufferedBytes=%d and isComplete=%v, expected %d bytes",
				index, actual, f.isComplete[write], expected)
		}
	}
}

func TestRefusedRangeResumesAfterItsSuspension(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	f.submitFrame(f.newLayout(0, 1), 10)
	first := f.completeHandshake("a")
	f.takeMessage(first)
	const unknownRange = 7
	f.deliverResponse(first, &pb.WriteResponse{Refusal: pb.NewError(errNotOwner), RefusedRanges: []uint32{0, unknownRange}})
	second := f.completeHandshake("a")
	f.advanceClock(suspendDuration)
	f.requirePoints(second, point{1, 1, 11})
	f.advanceClock(1)
	f.requirePoints(second, point{0, 1, 10})
	if f.refreshCount != 1 {
		t.Errorf("refreshCount=%d, expected 1", f.refreshCount)
	}
}

func TestRefusedRangeStaysSuspendedDuringASlowReconnection(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	f.submitFrame(f.newLayout(0, 1), 10)
	first := f.completeHandshake("a")
	f.takeMessage(first)
	f.deliverResponse(first, &pb.WriteResponse{Refusal: pb.NewError(errNotOwner), RefusedRanges: []uint32{0}})
	f.advanceClock(2 * suspendDuration)
	second := f.completeHandshake("a")
	f.advanceClock(TickInterval)
	f.requirePoints(second, point{1, 1, 11})
	f.advanceClock(TickInterval)
	f.requirePoints(second, point{0, 1, 10})
}

func TestReconnectDelayDoublesUntilAnAcknowledgement(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	f.submitFrame(f.newLayout(0), 10)
	f.submitFrame(f.newLayout(0), 20)
	random := rand.New(rand.NewPCG(f.queue.config.Producer, 0))
	requireDelay := func(limit time.Duration) {
		t.Helper()
		expected := limit - time.Duration(random.Int64N(int64(limit/2)+1))
		f.breakConnection(f.getConnection("a"))
		if actual := f.getConnection("a").session.StartAt.Sub(f.now); actual != expected {
			t.Fatalf("the session starts after %v, expected %v", actual, expected)
		}
	}
	for _, milliseconds := range []time.Duration{0, 2, 4, 8, 16, 32, 64, 128, 200, 200} {
		requireDelay(milliseconds * time.Millisecond)
	}
	c := f.completeHandshake("a")
	f.takeMessage(c)
	f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
	requireDelay(0)
}

func TestSessionWithoutProgressTimesOut(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	f.submitFrame(f.newLayout(0), 10)
	requireTimeout := func(c *connection, expected time.Duration) {
		t.Helper()
		f.advanceClock(c.session.StartAt.Sub(f.now) + expected)
		wasClosedEarly := c.isClosed
		f.advanceClock(1)
		if wasClosedEarly || !c.isClosed {
			t.Fatalf("wasClosedEarly=%v and isClosed=%v, expected a timeout of %v", wasClosedEarly, c.isClosed, expected)
		}
	}
	for _, seconds := range []time.Duration{5, 10, 20, 20} {
		c := f.completeHandshake("a")
		f.requirePoints(c, point{0, 1, 10})
		requireTimeout(c, seconds*time.Second)
	}
	requireTimeout(f.getConnection("a"), 5*time.Second) // It has no handshake.
}

func TestMovedPartExpiresBehindANewerOne(t *testing.T) {
	f := newFixture(t, Config{RetryTimeout: time.Second}, 2)
	f.moveRange(1, "b")
	older := f.submitFrame(f.newLayout(0), 10)
	f.advanceClock(time.Second)
	f.submitFrame(f.newLayout(1), 20)
	f.moveRange(0, "b")
	f.advanceClock(1)
	if actual := series.AsError(older.Err()); !f.isComplete[older] || actual == nil || actual.MayBeStored {
		t.Fatalf("isComplete=%v and err=%#v, expected a failure that is not stored", f.isComplete[older], actual)
	}
	f.requirePoints(f.completeHandshake("b"), point{1, 2, 21})
}

func TestFullDictionaryIsReset(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	layout := f.newLayout(0)
	f.submitFrame(layout, 10)
	c := f.completeHandshake("a")
	f.takeMessage(c)
	c.session.dictionary.columnCount = maxDictionaryColumns + 1
	f.submitFrame(layout, 20)
	actual := f.takeMessage(c)
	if !actual.ResetLayouts || len(actual.Layouts) != 1 {
		t.Errorf("the request is %v, expected a reset and one layout", actual)
	}
}

// BenchmarkMoveRangesOneByOne queues 100 parts for each range. The time for each part should not grow with their number.
func BenchmarkMoveRangesOneByOne(b *testing.B) {
	const partsPerRange = 100
	for _, rangeCount := range []int{64, 256, 1024} {
		b.Run(fmt.Sprint("ranges=", rangeCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				f := newFixture(b, Config{}, rangeCount)
				for rangeID := range rangeCount {
					layout := f.newLayout(rangeID)
					for range partsPerRange {
						f.submitFrame(layout, 0)
					}
				}
				b.StartTimer()
				for rangeID := range rangeCount {
					f.moveRange(rangeID, "b")
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rangeCount*partsPerRange), "ns/part")
		})
	}
}

// BenchmarkEncodeFrameAfterAHandoff moves one of 16,384 ranges among 64 nodes before each frame of 50,000 streams.
func BenchmarkEncodeFrameAfterAHandoff(b *testing.B) {
	const rangeCount, nodeCount, streamCount = 16384, 64, 50_000
	var streams []series.Stream
	for index := range streamCount {
		streams = append(streams, series.Named(fmt.Sprint(index)))
	}
	layout := NewLayout(streams, rangeCount)
	routes := make([]Route, rangeCount)
	for index := range nodeCount {
		owner := &Owner{Address: fmt.Sprint("192.0.2.1:", 8000+index)}
		for rangeID := index; rangeID < rangeCount; rangeID += nodeCount {
			routes[rangeID] = Route{owner, 1}
		}
	}
	routing := &Routing{routes: NewRouteTable(routes)}
	frames := batch.Frames{Times: []int64{1}, Values: make([]float64, streamCount), ColumnCount: streamCount}
	for b.Loop() {
		routing.version++
		routing.routes, _ = routing.routes.Merge(&pb.RouteUpdate{Owners: []*pb.OwnerRoutes{{
			Address: routes[routing.version%nodeCount].Owner.Address, Ranges: []uint32{layout.columns[0].rangeID}, Epochs: []uint64{routing.version + 1},
		}}})
		write := MakeWrite(routing, nil)
		write.AddFrames(layout, frames)
	}
}
