//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// The takeovers of real faults must not raise the detector's backoff for the next one.
func TestScenarioSuccessiveFaults(t *testing.T) {
	const downtime = 10 * time.Second
	for name, test := range map[string]struct {
		// hostCounts has the number of hosts that lose power in each fault.
		hostCounts         []int
		interval, maxStall time.Duration
	}{
		"one host after another": {[]int{1, 1, 1, 1}, 700 * ms, 250 * ms},
		"a host after a site":    {[]int{2, 1}, 700 * ms, 250 * ms},
		"a rack after two hosts": {[]int{1, 1, 2}, 450 * ms, maxEpisodeStall},
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(c *Cluster) {
				c.waitUntilEveryNodeOwnsRanges()
				c.Settings.WriteInterval = 10 * ms                         // Some write must reach each host early in its failure.
				c.Sleep(c.loop.DrawDuration(3*time.Second, 4*time.Second)) // The detector forgets the start of the cluster.
				start, hosts := c.Now(), c.listNodeHosts()
				for _, hostCount := range test.hostCounts {
					for _, host := range hosts[:hostCount] {
						host.LosePower(downtime)
					}
					hosts = hosts[hostCount:]
					c.Sleep(test.interval)
				}
				c.Sleep(time.Second)
				if stall := c.GetMaxWriteLatency(start); stall > test.maxStall {
					c.Fail("earlier faults do not delay a takeover", "stall=%v, expected at most %v", stall, test.maxStall)
				}
			})
		})
	}
}

// Each step of a replay rewrites all streams of its range, so their number must follow the data, and not the failures.
func TestScenarioSlicesOfSuccessiveOwnersShareReplaySteps(t *testing.T) {
	const failureCount, interval, maxStepCount = 12, time.Second, 3
	settings := MakeDefaultSettings()
	settings.RangeCount, settings.SkipsDiskAudits = 1, true
	runScript(t, settings, func(c *Cluster) {
		c.StartSubscriber()
		c.StartHTTPClients()
		waitForFlushes(c)
		c.degradeStoreOnAllHosts(storeOutages["requests fail"], (failureCount+1)*interval)
		for range failureCount {
			c.FindOwner(0).Crash(interval / 2)
			c.Sleep(interval)
		}
		initialCount, sliceCounts := len(c.GetState().Ranges[0].Pending), map[int]bool{}
		c.WaitForState("the replay ends", func(state *cluster.State) bool {
			sliceCounts[len(state.Ranges[0].Pending)] = true
			return len(state.Ranges[0].Pending) == 0
		})
		if stepCount := len(sliceCounts) - 1; initialCount < failureCount-1 || stepCount > maxStepCount {
			c.Fail("slices share replay steps", "%d slices took %d steps, expected at least %d in at most %d", initialCount, stepCount, failureCount-1, maxStepCount)
		}
	})
}
