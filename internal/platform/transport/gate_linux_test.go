package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

func TestHoldInput(t *testing.T) {
	const holdDuration = 300 * time.Millisecond
	sender, receiver := connectPair(t)
	receiver.UseGate()
	var receivedCount atomic.Int64
	go func() {
		_ = ReceiveEach(receiver, func(*pb.Record, bool) error { receivedCount.Add(1); return nil })
	}()
	var sentCount int64
	sendAndWait := func(bodyBytes int) time.Time {
		sender.Send(&pb.Record{Body: make([]byte, bodyBytes)})
		sentCount++
		require.Eventually(t, func() bool { return receivedCount.Load() == sentCount }, time.Minute, time.Millisecond)
		return time.Now()
	}
	for range 2 * minGatedFrameCount {
		sendAndWait(1)
	}
	t.Run("small frames wait", func(t *testing.T) {
		startedAt, released := time.Now(), make(chan struct{})
		HoldInput(holdDuration, func() { close(released) })
		require.GreaterOrEqual(t, sendAndWait(1).Sub(startedAt), holdDuration)
		<-released
		sendAndWait(1)
	})
	t.Run("a large frame ends the gating", func(t *testing.T) {
		sendAndWait(maxGatedFrameBytes)
		HoldInput(time.Hour, func() {})
		defer getInputGate().releaseInput()
		sendAndWait(1)
	})
}

func TestAfterFuncOnLoop(t *testing.T) {
	calls := make(chan struct{}, 3)
	timer := AfterFuncOnLoop(t.Context(), time.Hour, func() { calls <- struct{}{} })
	require.True(t, timer.Stop())
	for range 2 {
		require.False(t, timer.Reset(time.Millisecond))
		<-calls
	}
	require.False(t, timer.Stop())
	require.Empty(t, calls)
}
