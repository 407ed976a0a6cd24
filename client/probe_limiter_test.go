package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProbesSlowDownWithTheSchedulingDelay(t *testing.T) {
	const probeCount = 100
	for delay, expected := range map[time.Duration]time.Duration{0: 0, 200 * time.Millisecond: 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			limiter, start := newProbeLimiter(func() { time.Sleep(delay) }), time.Now()
			var probes sync.WaitGroup
			for range probeCount {
				probes.Go(func() { limiter.waitForStart(t.Context(), func() bool { return true }) })
			}
			probes.Wait()
			require.Equal(t, expected, time.Since(start))
		})
	}
}

func TestProbesOfEndedRacesDelayNoOtherProbe(t *testing.T) {
	const delay = 200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		limiter, start := newProbeLimiter(func() { time.Sleep(delay) }), time.Now()
		isAwaited := func() bool { return time.Since(start) < delay/2 }
		for range 2 * maxProbesPerSecond {
			go func() { assert.False(t, limiter.waitForStart(t.Context(), isAwaited)) }()
		}
		synctest.Wait()
		require.True(t, limiter.waitForStart(t.Context(), func() bool { return true }))
		require.Equal(t, 2*delay, time.Since(start))
	})
}
