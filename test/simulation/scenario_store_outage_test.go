//go:build e2e

package simulation

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

var storeOutages = map[string]remotestore.Conditions{
	"requests fail": {FailureProbability: 1},
	"requests hang": {FailureProbability: 1, MaxDelay: 10 * time.Second},
}

func (c *Cluster) degradeStoreOnAllHosts(conditions remotestore.Conditions, duration time.Duration) {
	for _, host := range c.Hosts {
		host.DegradeObjectStore(conditions, duration)
	}
}

// makeSpillSettings returns a cluster whose buffers hold a few seconds of writes.
func makeSpillSettings() Settings {
	settings := MakeDefaultSettings()
	settings.Node.BufferLimitBytes, settings.SkipsDiskAudits = 32<<10, true
	return settings
}

func TestScenarioStoreOutage(t *testing.T) {
	const outageTime = 20 * time.Second
	for name, conditions := range storeOutages {
		t.Run("writes continue/"+name, func(t *testing.T) {
			runScript(t, makeSpillSettings(), func(c *Cluster) {
				c.StartSubscriber()
				waitForFlushes(c)
				start := c.Now()
				c.degradeStoreOnAllHosts(conditions, outageTime)
				clear(c.counts)
				c.Sleep(outageTime * 3 / 4)
				if c.counts["queries of pending slices"] == 0 {
					c.Fail("the scenario fills the buffers", "no query has read spilled mutations")
				}
				c.FindOwner(0).Crash(time.Second)
				c.Sleep(outageTime/4 + conditions.MaxDelay + 2*time.Second)
				maxStall := 500 * time.Millisecond
				if conditions.MaxDelay > 0 {
					maxStall += time.Second // These buffers can fill before a flush counts as stalled.
				}
				if stall := c.GetMaxWriteLatency(start); stall > maxStall {
					c.Fail("writes continue without the object store", "they stalled for %v", stall)
				}
			})
		})
		t.Run("administration fails/"+name, func(t *testing.T) {
			runScript(t, MakeDefaultSettings(), func(c *Cluster) {
				waitForFlushes(c)
				start, target := c.Now(), c.workload.streams[0]
				c.degradeStoreOnAllHosts(conditions, outageTime)
				c.Sleep(time.Second)
				copyID := series.RunID{0x80}
				request := &pb.PreferRunRequest{Streams: [][]byte{target.ID[:]}, Run: make([]byte, len(copyID)), Preference: copyID[:]}
				_, err := network.Call(context.Background(), c.operator, c.FindOwner(target.rangeIndex).Name, (*nodeService).PreferOwnRun, request)
				if !series.HasCode(err, series.CodeUnavailable) || c.Now()-start >= outageTime {
					c.Fail("a preference does not wait for the end of an outage", "it returned %v after %v", err, c.Now()-start)
				}
			})
		})
	}
}

// The random faults are too short to fill the buffers, so these runs first spill, and then alternate between outages and catch-ups.
func TestScenarioRandomFaultsAfterSpills(t *testing.T) {
	t.Parallel()
	runSeeds(t, *firstSeed, 2**scenarioSeedCount, func(seed uint64) Scenario {
		settings := drawSettings(rand.New(rand.NewPCG(seed, 1)))
		settings.Node.BufferLimitBytes, settings.Replica.QuotaBytes, settings.WriteInterval = 4<<10, 1<<30, 40*time.Millisecond
		return Scenario{settings, func(c *Cluster) {
			c.WaitUntilServing()
			c.StartSubscriber()
			c.operator.Process.Go(func() {
				for range 4 {
					outageTime := c.loop.DrawDuration(500*time.Millisecond, 3*time.Second)
					c.degradeStoreOnAllHosts(storeOutages["requests fail"], outageTime)
					c.Sleep(outageTime + c.loop.DrawDuration(0, time.Second))
				}
			})
			end := c.Now() + 16*time.Second
			c.Sleep(time.Second)
			c.InjectRandomFaults()
			c.Sleep(max(end-c.Now(), 0))
		}}
	}, map[string]int{})
}
