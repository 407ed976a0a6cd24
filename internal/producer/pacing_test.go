package producer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
)

// submitFrames submits values that take 8 bytes each.
func (f *fixture) submitFrames(layout *Layout, frameCount int) {
	frames := batch.Frames{Times: make([]int64, frameCount), ColumnCount: len(layout.columns)}
	for range frameCount * frames.ColumnCount {
		frames.Values = append(frames.Values, 0.1)
	}
	write := MakeWrite(f.queue.GetRouting(), nil)
	write.AddFrames(layout, frames)
	f.submitWrite(&write)
}

// countSentMutations takes all requests that c may send.
func (f *fixture) countSentMutations(c *connection) (count int) {
	for message := f.takeMessage(c); message != nil; message = f.takeMessage(c) {
		count += len(message.Mutations)
	}
	return count
}

func TestSmallFramesWaitForAnAcknowledgementAndShareAMutation(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	layout := f.newLayout(0)
	f.submitFrame(layout, 10)
	c := f.completeHandshake("a")
	f.requirePoints(c, point{0, 1, 10})
	f.submitFrame(layout, 20)
	f.requirePoints(c, point{0, 1, 20})
	f.submitFrame(layout, 30)
	f.submitFrame(layout, 40)
	f.requirePoints(c)

	f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
	message := f.takeMessage(c)
	require.Len(t, message.Mutations, 1)
	require.Equal(t, []point{{0, 1, 30}, {0, 1, 40}}, f.decodePoints(c, message))
	f.submitFrames(layout, minRequestPoints)
	require.Equal(t, 1, f.countSentMutations(c), "a large part must not wait")

	f.submitFrame(layout, 50)
	f.requirePoints(c)
	f.advanceClock(TickInterval)
	f.requirePoints(c, point{0, 1, 50})
}

func TestDistancePermitsMoreSmallRequests(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	layout := f.newLayout(0)
	f.submitFrame(layout, 0)
	c := f.completeHandshake("a")
	require.Equal(t, 1, f.countSentMutations(c))
	f.advanceClock(2 * latencyPerRequest)
	f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
	var sentCount int
	for value := range maxSmallRequests {
		f.submitFrame(layout, value)
		sentCount += f.countSentMutations(c)
	}
	require.Equal(t, minSmallRequests+2, sentCount)
}

func TestAdvertisedIntervalDelaysOnlyFrequentWrites(t *testing.T) {
	const intervalMs = 40
	f := newFixture(t, Config{}, 1)
	layout := f.newLayout(0)
	f.submitFrame(layout, 10)
	c := f.completeHandshake("a")
	for index, value := range []int{20, 30, 40} {
		require.Equal(t, 1, f.countSentMutations(c))
		f.deliverResponse(c, &pb.WriteResponse{DurableCount: uint64(index + 1), RequestIntervalMs: intervalMs})
		if index == 0 {
			f.advanceClock(intervalMs * time.Millisecond)
		}
		f.submitFrame(layout, value)
	}
	f.advanceClock(intervalMs*time.Millisecond - 1)
	f.requirePoints(c)
	f.advanceClock(1)
	f.requirePoints(c, point{0, 1, 40})
}

func TestIntervalEndsWhenNodesStopAdvertisingIt(t *testing.T) {
	var p pacer
	start := time.Unix(1, 0)
	p.recordInterval(start, time.Hour)
	p.recordInterval(start.Add(intervalLifetime), 0)
	require.Equal(t, maxRequestInterval, p.interval)
	p.recordInterval(start.Add(2*intervalLifetime), 0)
	require.Zero(t, p.interval)
}

func TestFramesAreJoinedOnlyAcrossPartsOfOtherRanges(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	first, second, both := f.newLayout(0), f.newLayout(1), f.newLayout(0, 1)
	for index, layout := range []*Layout{first, second, first, second, both, first} {
		f.submitFrame(layout, 10*index)
	}
	c := f.completeHandshake("a")
	message := f.takeMessage(c)
	require.Len(t, message.Mutations, 4)
	expected := []point{{0, 1, 0}, {0, 1, 20}, {1, 1, 11}, {1, 1, 31}, {0, 1, 40}, {1, 1, 41}, {0, 1, 50}}
	require.Equal(t, expected, f.decodePoints(c, message))
}

func TestReroutedBacklogIsSentAtOnceAndBeforeNewerWrites(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	f.moveRange(1, "b")
	f.submitFrame(f.newLayout(0), 10)
	f.submitFrame(f.newLayout(1), 20)
	c := f.completeHandshake("b")
	f.takeMessage(c)
	f.submitFrame(f.newLayout(1), 30)
	f.takeMessage(c)
	f.submitFrame(f.newLayout(1), 40)
	f.submitFrame(f.newLayout(0), 50)
	f.submitFrame(f.newLayout(1), 60)
	f.requirePoints(c)
	f.moveRange(0, "b")
	f.requirePoints(c, point{0, 2, 10}, point{1, 2, 41}, point{0, 2, 50}, point{1, 2, 61})
}

// startLeadingLink returns a link to "b" that has reached the end of the lead window, which "a" holds back.
func startLeadingLink(t *testing.T) (f *fixture, slow, leading *connection) {
	const windowWriteCount = maxLeadBytes/leadStepBytes + 1
	f = newFixture(t, Config{}, 2)
	f.moveRange(1, "b")
	for range windowWriteCount {
		f.submitFrames(f.newLayout(0, 1), leadStepBytes/8)
	}
	slow, leading = f.completeHandshake("a"), f.completeHandshake("b")
	f.countSentMutations(slow)
	require.Equal(t, windowWriteCount, f.countSentMutations(leading))
	f.deliverResponse(leading, &pb.WriteResponse{DurableCount: windowWriteCount - 1})
	return f, slow, leading
}

func TestLinkWaitsForTheSlowestOneUnlessThatStalls(t *testing.T) {
	f, slow, leading := startLeadingLink(t)
	for range 3 {
		f.submitFrames(f.newLayout(0, 1), leadStepBytes/8)
	}
	require.Zero(t, f.countSentMutations(leading))
	f.deliverResponse(slow, &pb.WriteResponse{DurableCount: 1})
	require.Equal(t, 1, f.countSentMutations(leading))
	f.advanceClock(f.queue.paths.GetLateLatency())
	require.Equal(t, 2, f.countSentMutations(leading))
}

func TestSlowLinkDelaysNoWriteThatDoesNotUseIt(t *testing.T) {
	f, _, leading := startLeadingLink(t)
	f.submitFrames(f.newLayout(1), leadStepBytes/8)
	require.Equal(t, 1, f.countSentMutations(leading))
}
