//go:build e2e

package etcdmember

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
)

// newDelayedMeter returns a meter whose probes take the duration that delay holds, or fail if that is negative.
func newDelayedMeter(delay *atomic.Int64) *diskMeter {
	return &diskMeter{syncFile: func(*os.File) error {
		if delay.Load() < 0 {
			return syscall.EIO
		}
		time.Sleep(time.Duration(delay.Load()))
		return nil
	}}
}

func TestDiskLatencyIgnoresOneSlowSyncButNotAHungOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		meter := newDelayedMeter(&delay)
		go meter.run(t.Context(), t.TempDir())
		measure := func(syncDelay, duration time.Duration) (time.Duration, bool) {
			delay.Store(int64(syncDelay))
			time.Sleep(duration)
			return meter.getLatency()
		}
		_, isKnown := measure(time.Millisecond, time.Second)
		require.False(t, isKnown)
		latency, _ := measure(time.Millisecond, 3*time.Second)
		require.Equal(t, time.Millisecond, latency)
		latency, _ = measure(5*time.Second, 4*time.Second)
		require.Greater(t, latency, 3*time.Second)
		latency, _ = measure(time.Millisecond, 2*time.Second)
		require.Equal(t, time.Millisecond, latency)
		_, isKnown = measure(-1, time.Second)
		require.False(t, isKnown)
	})
}

func TestReportedDiskLatencyShowsASlowdownAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		meter := newDelayedMeter(&delay)
		ctx, stopProbes := context.WithTimeout(t.Context(), 3*time.Second)
		defer stopProbes()
		meter.run(ctx, t.TempDir())
		delay.Store(int64(300 * time.Millisecond))
		require.EqualValues(t, 300*time.Millisecond, meter.reportLatency())
	})
}

// waitForLeader returns the index of the leader, once isExpected accepts it.
func waitForLeader(t *testing.T, configs []Config, isExpected func(index int) bool) (leaderIndex int) {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{configs[0].ClientListen}, Logger: zap.NewNop()})
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	for ; ; time.Sleep(retryDelay) {
		require.NoError(t, ctx.Err(), "the expected member does not lead")
		for index, config := range configs {
			status, err := client.Status(ctx, config.ClientListen)
			if err == nil && status.Leader == status.Header.MemberId && isExpected(index) {
				return index
			}
		}
	}
}

func TestLeaderWithASlowDiskTransfersItsRoleToTheFastestMember(t *testing.T) {
	configs := makeConfigs(t, "a", "b", "c")
	var delays [3]atomic.Int64
	var starts errgroup.Group
	for index, config := range configs {
		delays[index].Store(int64(400 * time.Millisecond))
		config.diskMeter = newDelayedMeter(&delays[index])
		starts.Go(func() error { return startMember(t, config) })
	}
	require.NoError(t, starts.Wait())
	fastIndex := (waitForLeader(t, configs, func(int) bool { return true }) + 1) % len(configs)
	delays[fastIndex].Store(0)
	waitForLeader(t, configs, func(index int) bool { return index == fastIndex })
}
