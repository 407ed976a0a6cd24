package producer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// runOverloadStep submits writeCount writes in 10 ms, in which the node acknowledges one mutation.
// Each write has its own layout, so that it is one mutation.
func (f *fixture) runOverloadStep(writeCount int) (writes []*Write) {
	for range writeCount {
		writes = append(writes, f.submitFrame(f.newLayout(0), 0))
	}
	c := f.completeHandshake("a")
	f.advanceClock(10 * time.Millisecond)
	f.takeMessage(c)
	f.deliverResponse(c, &pb.WriteResponse{DurableCount: c.session.link.durableCount + 1})
	return writes
}

func TestOverloadedNodeKeepsAcknowledgingWritesBeforeTheyExpire(t *testing.T) {
	const stepCount = 2000
	for _, loadFactor := range []int{2, 10} {
		f := newFixture(t, Config{RetryTimeout: 300 * time.Millisecond}, 1)
		var writes []*Write
		for range stepCount {
			writes = append(writes, f.runOverloadStep(loadFactor)...)
		}
		f.advanceClock(time.Second)
		acknowledgedCount := 0
		for _, write := range writes {
			require.True(t, f.isComplete[write])
			if write.Err() == nil {
				acknowledgedCount++
			}
		}
		t.Logf("loadFactor=%d: %d writes succeeded, of a capacity of %d", loadFactor, acknowledgedCount, stepCount)
		require.Greater(t, acknowledgedCount, stepCount/2)
	}
}

func TestAbandonedWriteIsNotSentAgainAndFailsAtItsTimeoutOrAtAbort(t *testing.T) {
	for name, complete := range map[string]func(*fixture){
		"timeout": func(f *fixture) { f.advanceClock(200 * time.Millisecond) },
		"abort": func(f *fixture) {
			f.queue.Abort(f.now, series.Errorf(series.CodeUnavailable, "closed"))
			f.executeActions()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{RetryTimeout: 300 * time.Millisecond}, 1)
			layout := f.newLayout(0)
			abandoned := f.submitFrame(layout, 0)
			for step := 0; !f.connections[0].isClosed; step++ {
				require.Less(t, step, 100)
				abandoned = f.runOverloadStep(2)[1]
			}
			f.submitFrame(layout, 10)
			f.moveRange(0, "b")
			f.requirePoints(f.completeHandshake("b"), point{0, 2, 10})
			f.deliverResponse(f.getConnection("b"), &pb.WriteResponse{DurableCount: 1})
			f.advanceClock(200 * time.Millisecond)
			require.Contains(t, f.queue.ListPendingWrites(), abandoned)
			require.False(t, f.isComplete[abandoned])

			complete(f)
			require.True(t, f.isComplete[abandoned])
			require.True(t, series.AsError(abandoned.Err()).MayBeStored)
			require.Zero(t, f.queue.GetBufferedBytes())
		})
	}
}

func (f *fixture) refuseForSpace(c *connection, acceptedCount uint64) {
	refusal := pb.NewError(series.Errorf(series.CodeJournalFull, "the journal is full"))
	f.deliverResponse(c, &pb.WriteResponse{Refusal: refusal, AcceptedCount: &acceptedCount})
}

func TestFullNodeKeepsItsSessionAndIsNotProbedUntilItIsSilent(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	f.submitFrame(f.newLayout(0), 0)
	c := f.completeHandshake("a")
	f.takeMessage(c)
	for range 30 {
		f.refuseForSpace(c, 0)
		require.True(t, f.takeMessage(c).FollowsRefusal)
		f.advanceClock(time.Second)
	}
	require.False(t, c.isClosed)
	require.False(t, f.queue.paths.NeedsTicks())

	f.advanceClock(sessionTimeout)
	require.True(t, c.isClosed)
	require.True(t, f.queue.paths.NeedsTicks())
}

func TestFailWhenFullReportsOnlyAcceptedWritesAsPossiblyStored(t *testing.T) {
	f := newFixture(t, Config{FailWhenFull: true}, 1)
	accepted, refused := f.submitFrame(f.newLayout(0), 0), f.submitFrame(f.newLayout(0), 10)
	c := f.completeHandshake("a")
	f.takeMessage(c)
	f.refuseForSpace(c, 1)
	require.True(t, series.HasCode(refused.Err(), series.CodeJournalFull))
	require.False(t, series.AsError(refused.Err()).MayBeStored)
	require.True(t, series.AsError(accepted.Err()).MayBeStored)
}

func TestFailWhenFullBoundsTheWaitUnderOverload(t *testing.T) {
	const stepCount = 6000
	for _, loadFactor := range []int{2, 5} {
		f := newFixture(t, Config{FailWhenFull: true}, 1)
		refusedCount, maxQueuedCount := 0, 0
		for range stepCount {
			for _, write := range f.runOverloadStep(loadFactor) {
				if failure := write.Err(); failure != nil {
					require.True(t, f.isComplete[write])
					require.Equal(t, series.CodeOverloaded, series.AsError(failure).Code)
					require.False(t, series.AsError(failure).MayBeStored)
					refusedCount++
				}
			}
			maxQueuedCount = max(maxQueuedCount, f.queue.links[0].parts.length)
		}
		require.Less(t, maxQueuedCount, 3000, "the node acknowledges that many in 30 s")
		require.InEpsilon(t, (loadFactor-1)*stepCount-1500, refusedCount, 0.01, "the node stays busy")

		f.advanceClock(drainInterval)
		require.False(t, f.isComplete[f.submitFrame(f.newLayout(0), 0)], "a stall is no overload")
	}
}
