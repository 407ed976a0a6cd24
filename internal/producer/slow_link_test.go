package producer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/internal/storage/batch"
)

func (f *fixture) submitLargeWrite() *Write {
	frames := batch.Frames{ColumnCount: 1}
	for index := range int64(largeRequestBytes) {
		frames.Times, frames.Values = append(frames.Times, index), append(frames.Values, rand.NormFloat64())
	}
	write := MakeWrite(f.queue.GetRouting(), nil)
	write.AddFrames(f.newLayout(0), frames)
	f.submitWrite(&write)
	return &write
}

func TestWriteCompletesOnALinkThatNeedsOver20SecondsForOneRequest(t *testing.T) {
	const transferSeconds = 33 // A block of 2 MiB at 0.5 Mbit/s.
	f := newFixture(t, Config{}, 1)
	write := f.submitLargeWrite()
	c := f.completeHandshake("a")
	f.takeMessage(c)
	for range transferSeconds {
		f.advanceClock(time.Second)
		f.deliverResponse(c, &pb.WriteResponse{IsReceiving: true})
	}
	f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
	require.True(t, f.isComplete[write])
	require.NoError(t, write.Err())
}

func TestChangesOfPathRestartALargeRequestOnlyThreeTimes(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	f.moveRange(1, "b")
	f.submitLargeWrite()
	for restartCount := range maxTransferRestarts + 1 {
		c := f.completeHandshake("a")
		f.takeMessage(c)
		alternative := "b"
		if c.session.Forwarder == "b" {
			alternative = route.Direct
		}
		for elapsed := time.Duration(0); f.queue.paths.GetForwarder("a") != alternative; elapsed += TickInterval {
			require.Less(t, elapsed, sessionTimeout)
			f.answerProbes(TickInterval, alternative)
		}
		require.Equal(t, restartCount < maxTransferRestarts, c.isClosed)
	}
	last := f.getConnection("a")
	f.advanceClock(2 * sessionTimeout)
	require.True(t, last.isClosed, "the timeout still applies")
}
