package producer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

const backlogWriteCount = 40

// submitBacklog submits writes of which each exceeds initialWindowBytes.
func (f *fixture) submitBacklog() {
	for range backlogWriteCount {
		f.submitFrames(f.newLayout(0), initialWindowBytes/2)
	}
}

func TestFirstAcknowledgementAfterAReconnectReleasesTheWholeBacklog(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	f.submitBacklog()
	f.breakConnection(f.completeHandshake("a"))
	f.advanceClock(TickInterval)
	c := f.completeHandshake("a")
	require.Equal(t, 1, f.countSentMutations(c))
	f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
	require.Equal(t, backlogWriteCount-1, f.countSentMutations(c))
}

func TestBacklogStartsSlowlyAfterARefusalForLackOfSpace(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	f.submitBacklog()
	c := f.completeHandshake("a")
	f.countSentMutations(c)
	f.refuseForSpace(c, 0)
	require.Equal(t, 1, f.countSentMutations(c))
	f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
	require.Equal(t, 2, f.countSentMutations(c))
}

func TestLeadWindowGrowsWithTheDistanceOfTheSlowestNode(t *testing.T) {
	countWritesInFlight := func(latency time.Duration) int {
		f := newFixture(t, Config{}, 1)
		f.submitFrame(f.newLayout(0), 0)
		c := f.completeHandshake("a")
		f.countSentMutations(c)
		f.advanceClock(latency)
		f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
		for range 50 {
			f.submitFrames(f.newLayout(0), leadStepBytes/8)
		}
		return f.countSentMutations(c)
	}
	const writesPerLead = maxLeadBytes / leadStepBytes
	require.InDelta(t, writesPerLead, countWritesInFlight(time.Millisecond), 1)
	require.InDelta(t, 5*writesPerLead, countWritesInFlight(4*latencyPerLead), 1)
}
