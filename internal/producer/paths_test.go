package producer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

// newTwoNodeFixture has a pending write for the node "a". The node "b" owns the other range.
func newTwoNodeFixture(t *testing.T, config Config) (*fixture, *Write) {
	f := newFixture(t, config, 2)
	f.moveRange(1, "b")
	return f, f.submitFrame(f.newLayout(0), 10)
}

// answerProbes advances the clock, and answers the probes through forwarder. The others stay pending.
func (f *fixture) answerProbes(duration time.Duration, forwarder string) (answeredCount int) {
	for range duration / TickInterval {
		f.advanceClock(TickInterval)
		probes := f.probes
		f.probes = nil
		for _, probe := range probes {
			if probe.Forwarder == forwarder {
				f.queue.HandleProbeResult(f.now, probe, true)
				f.executeActions()
				answeredCount++
			} else {
				f.probes = append(f.probes, probe)
			}
		}
	}
	return answeredCount
}

func TestSilentSessionContinuesThroughAForwarderAndReturns(t *testing.T) {
	f, write := newTwoNodeFixture(t, Config{Producer: 7})
	f.requirePoints(f.completeHandshake("a"), point{0, 1, 10})
	f.answerProbes(120*time.Millisecond, "b")
	forwarded := f.completeHandshake("a")
	require.Equal(t, "b", forwarded.session.Forwarder)
	require.Equal(t, &pb.WriteHello{Producer: 7, Generation: 2, FirstGeneration: 1, NumbersMutations: true}, forwarded.session.Hello)
	f.submitFrame(f.newLayout(0), 20)
	f.requirePoints(forwarded, point{0, 1, 10}, point{0, 1, 20})
	f.deliverResponse(forwarded, &pb.WriteResponse{DurableCount: 2})
	require.True(t, f.isComplete[write])

	f.answerProbes(time.Second, route.Direct)
	f.submitFrame(f.newLayout(0), 30)
	direct := f.completeHandshake("a")
	require.Equal(t, route.Direct, direct.session.Forwarder)
	require.Equal(t, f.now, direct.session.StartAt)
	f.requirePoints(direct, point{0, 1, 30})
}

func TestSlowCommitCausesNoResend(t *testing.T) {
	f, _ := newTwoNodeFixture(t, Config{})
	f.requirePoints(f.completeHandshake("a"), point{0, 1, 10})
	f.answerProbes(sessionTimeout, route.Direct)
	require.Len(t, f.connections, 1)
	require.Empty(t, f.probes)
}

func TestWriteThatExpiresAfterForwardingMayBeStored(t *testing.T) {
	f, write := newTwoNodeFixture(t, Config{RetryTimeout: time.Second})
	f.answerProbes(120*time.Millisecond, "b")
	forwarded := f.completeHandshake("a")
	require.Equal(t, "b", forwarded.session.Forwarder)
	f.requirePoints(forwarded, point{0, 1, 10})
	f.breakConnection(forwarded)
	f.advanceClock(time.Second)
	require.True(t, series.AsError(write.Err()).MayBeStored)
}

func TestHandshakeThatAProbeOvertakesIsRepeated(t *testing.T) {
	f, _ := newTwoNodeFixture(t, Config{})
	stalled := f.getConnection("a")
	f.answerProbes(3*TickInterval, route.Direct)
	require.True(t, stalled.isClosed)
	f.requirePoints(f.completeHandshake("a"), point{0, 1, 10})
}

func TestLatencyThatIsTypicalStartsNoProbe(t *testing.T) {
	f, _ := newTwoNodeFixture(t, Config{})
	c := f.completeHandshake("a")
	for index := range uint64(40) {
		f.requirePoints(c, point{0, 1, 10})
		f.answerProbes(100*time.Millisecond, route.Direct)
		f.deliverResponse(c, &pb.WriteResponse{DurableCount: index + 1})
		f.submitFrame(f.newLayout(0), 10)
	}
	f.advanceClock(200 * time.Millisecond)
	require.Empty(t, f.probes)
	f.advanceClock(100 * time.Millisecond)
	require.Len(t, f.probes, 1)
}

func TestBusyOwnerIsProbedLessOftenButAnUnreachableOneIsStillFound(t *testing.T) {
	const writeCount, acknowledgementGap = 20, 400 * time.Millisecond
	f, _ := newTwoNodeFixture(t, Config{})
	c := f.completeHandshake("a")
	probeCount := 0
	for index := range uint64(writeCount) {
		f.takeMessage(c)
		probeCount += f.answerProbes(acknowledgementGap, route.Direct)
		f.deliverResponse(c, &pb.WriteResponse{DurableCount: index + 1})
		f.submitFrame(f.newLayout(0), 10)
	}
	require.LessOrEqual(t, probeCount, writeCount)
	f.takeMessage(c)
	f.answerProbes(3*time.Second, "b")
	require.Equal(t, "b", f.getConnection("a").session.Forwarder)
}

func TestProducerWithOneLinkRarelyProbesRecurringDelays(t *testing.T) {
	f, _ := newTwoNodeFixture(t, Config{})
	c := f.completeHandshake("a")
	probeCount := 0
	for index := range uint64(500) {
		f.takeMessage(c)
		delay := TickInterval
		if index%50 == 0 {
			delay = 5 * TickInterval
		}
		probeCount += f.answerProbes(delay, route.Direct)
		f.deliverResponse(c, &pb.WriteResponse{DurableCount: index + 1})
		f.submitFrame(f.newLayout(0), 10)
	}
	require.LessOrEqual(t, probeCount, 4, "10 writes were late")
}

func TestRaceAddsNoForwarderAfterTheAcknowledgement(t *testing.T) {
	f, _ := newTwoNodeFixture(t, Config{})
	c := f.completeHandshake("a")
	f.takeMessage(c)
	f.advanceClock(3 * TickInterval)
	require.Len(t, f.probes, 1)
	f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
	f.advanceClock(time.Second)
	require.Len(t, f.probes, 1)
}

func TestEndedForwarderIsLeftWithoutAProbe(t *testing.T) {
	f, _ := newTwoNodeFixture(t, Config{})
	f.answerProbes(120*time.Millisecond, "b")
	forwarded := f.completeHandshake("a")
	require.Equal(t, "b", forwarded.session.Forwarder)
	f.breakConnection(forwarded)
	f.moveRange(1, "c")
	f.advanceClock(TickInterval)
	require.Equal(t, route.Direct, f.getConnection("a").session.Forwarder)
}

func TestOneOfManyProducersAddsFewHandshakesToATakeover(t *testing.T) {
	f := newFixture(t, Config{}, 8)
	for index, address := range []string{"b", "c", "d", "e", "f", "g", "h"} {
		f.moveRange(index+1, address)
	}
	f.advanceClock(minSharedRouteAge)
	f.submitFrame(f.newLayout(0), 10)
	c := f.getConnection("a")
	f.deliverResponse(c, &pb.WriteResponse{RequestIntervalMs: 16})
	f.requirePoints(c, point{0, 1, 10})
	const noForwarder = "none"
	f.answerProbes(240*time.Millisecond, noForwarder)
	require.Empty(t, f.probes)
	f.answerProbes(500*time.Millisecond, noForwarder)
	require.Len(t, f.probes, 2, "the direct path and one forwarder")
	require.Zero(t, f.refreshCount)

	f.answerProbes(sharedStaleRouteTimeout, noForwarder)
	require.Equal(t, 1, f.refreshCount)
	last := f.probes[len(f.probes)-1].Forwarder
	f.answerProbes(2*time.Second, last)
	require.Equal(t, last, f.getConnection("a").session.Forwarder)
}
