//go:build e2e

package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const (
	ms             = time.Millisecond
	healthyLatency = 15 * ms
	// degradationTime includes the first readmission of a quarantined host.
	degradationTime = 8 * time.Second
	// The writes after detectionTime count for the recovered latency.
	detectionTime = 2 * time.Second
)

// impact is what a degradation costs, or the limit on that.
type impact struct {
	worstStall time.Duration
	// recoveredLatency is the 80th percentile from detectionTime to the end of the degradation.
	recoveredLatency time.Duration
	sealCount        int
}

// runFleetScript runs script on six hosts with two nodes each. Such a run is long, so it uses a third of the seeds.
func runFleetScript(t *testing.T, script func(*Cluster)) {
	t.Parallel()
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.NodesPerHost = 12, 2
	settings.RangeCount, settings.StreamCount = 36, 48
	settings.Node.FlushInterval, settings.Replica.LogFileBytes = 5*time.Second, 16<<10
	getScenario := func(uint64) Scenario { return Scenario{settings, script} }
	runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, getScenario, map[string]int{})
}

func (c *Cluster) listNodeHosts() (hosts []*Host) {
	for _, node := range c.Nodes {
		hosts = append(hosts, node.Host)
	}
	return slices.Compact(hosts)
}

func (c *Cluster) waitUntilEveryNodeOwnsRanges() {
	c.WaitForState("every node owns ranges", func(state *cluster.State) bool {
		open := state.ListOpenJournals()
		hasNoRanges := func(journal *cluster.Journal) bool { return !state.OwnsRanges(journal.ID) }
		return state.IsReady() && len(open) == len(c.Nodes) && !slices.ContainsFunc(open, hasNoRanges)
	})
}

// requireImpact runs degrade for degradationTime. Only the nodes of victims may be sealed, and all must then return.
func (c *Cluster) requireImpact(limit impact, victims []*Host, degrade func()) {
	c.waitUntilEveryNodeOwnsRanges()
	c.Sleep(c.loop.DrawDuration(3*time.Second, 4*time.Second)) // The detector forgets the start of the cluster.
	start, before, sealCountBefore := c.Now(), c.GetState(), c.counts["sealed journals"]
	degrade()
	c.Sleep(start + degradationTime - c.Now())
	actual := impact{
		worstStall:       c.GetMaxWriteLatency(start),
		recoveredLatency: c.GetWriteLatencyQuantile(start+detectionTime, 0.8),
		sealCount:        c.counts["sealed journals"] - sealCountBefore,
	}
	c.Log("the impact is %v", actual)
	if actual.worstStall > limit.worstStall || actual.recoveredLatency > limit.recoveredLatency ||
		actual.sealCount > limit.sealCount {
		c.Fail("the stall, the recovered latency and the seals are bounded", "%v, expected at most %v", actual, limit)
	}
	for _, journal := range before.ListOpenJournals() {
		isVictim := slices.ContainsFunc(c.Nodes, func(n *Node) bool {
			return n.Name == journal.Node && slices.Contains(victims, n.Host)
		})
		if !isVictim && !c.GetState().IsOpen(journal.ID) {
			c.Fail("no healthy node is sealed", "%s was", journal.Node)
		}
	}
	c.waitUntilEveryNodeOwnsRanges()
}

func (i impact) String() string {
	return fmt.Sprintf("stall=%v recovered=%v seals=%d", i.worstStall, i.recoveredLatency, i.sealCount)
}

// hostFault degrades a host for degradationTime.
type hostFault func(*Host)

func degradeAllLinks(conditions network.Conditions) hostFault {
	return func(host *Host) {
		for _, other := range host.cluster.Hosts {
			host.DegradeLink(other, conditions, degradationTime)
			other.DegradeLink(host, conditions, degradationTime)
		}
	}
}

func limitBandwidth(bytesPerSecond int) hostFault {
	return degradeAllLinks(network.Conditions{BytesPerSecond: bytesPerSecond})
}

func dropPackets(probability float64) hostFault {
	return degradeAllLinks(network.Conditions{LossProbability: probability})
}

func addRoundTrip(roundTrip time.Duration) hostFault {
	return degradeAllLinks(network.Conditions{Delay: roundTrip / 2})
}

func repeatFault(period time.Duration, inject hostFault) hostFault {
	return func(host *Host) {
		for offset := time.Duration(0); offset < degradationTime; offset += period {
			host.cluster.operator.Process.AfterFunc(offset, func() { inject(host) })
		}
	}
}

func repeatPauses(duration, period time.Duration) hostFault {
	return repeatFault(period, func(host *Host) { host.Pause(duration) })
}

func repeatCrashes(period time.Duration) hostFault {
	return repeatFault(period, func(host *Host) {
		for _, server := range host.Servers {
			server.Crash(100 * ms)
		}
	})
}

func cutPower(host *Host) { host.LosePower(degradationTime) }

type degradation struct {
	inject hostFault
	limit  impact
}

func TestScenarioOneHostIsDegraded(t *testing.T) {
	// Both nodes of the host may be sealed, and again after their readmission.
	detected := impact{300 * ms, healthyLatency, 4}
	for name, test := range map[string]degradation{
		"slow link":                  {limitBandwidth(4000), detected},
		"round trip of 300 ms":       {addRoundTrip(300 * ms), detected},
		"round trip of 75 ms":        {addRoundTrip(75 * ms), detected},
		"round trip of 25 ms":        {addRoundTrip(25 * ms), impact{120 * ms, 70 * ms, 4}},
		"loss of 5%":                 {dropPackets(0.05), impact{1000 * ms, healthyLatency, 6}},
		"loss of 1%":                 {dropPackets(0.01), impact{1000 * ms, healthyLatency, 6}},
		"pauses of 450 ms in 500 ms": {repeatPauses(450*ms, 500*ms), detected},
		"pauses of 200 ms in 2 s":    {repeatPauses(200*ms, 2000*ms), detected},
		"pauses of 75 ms in 150 ms":  {repeatPauses(75*ms, 150*ms), impact{120 * ms, healthyLatency, 4}},
		"pauses of 75 ms in 1.5 s":   {repeatPauses(75*ms, 1500*ms), impact{120 * ms, healthyLatency, 4}},
		"pauses of 25 ms in 50 ms":   {repeatPauses(25*ms, 50*ms), impact{80 * ms, 30 * ms, 4}},
		"restart every 500 ms":       {repeatCrashes(500 * ms), impact{50 * ms, healthyLatency, 32}},
		"restart every 3 s":          {repeatCrashes(3000 * ms), impact{50 * ms, healthyLatency, 6}},
		"silence":                    {cutPower, impact{200 * ms, healthyLatency, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(c *Cluster) {
				victim := c.drawNode().Host
				c.requireImpact(test.limit, []*Host{victim}, func() { test.inject(victim) })
			})
		})
	}
}

func TestScenarioAThirdOfTheHostsIsDegraded(t *testing.T) {
	for name, inject := range map[string]hostFault{
		"slow link":            limitBandwidth(4000),
		"round trip of 300 ms": addRoundTrip(300 * ms),
		"silence":              cutPower,
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(c *Cluster) {
				victims := c.listNodeHosts()[:2]
				c.requireImpact(impact{450 * ms, healthyLatency, 8}, victims, func() {
					for _, victim := range victims {
						inject(victim)
					}
				})
			})
		})
	}
}

func TestScenarioNoNodeIsSealedWhileAllAreSlow(t *testing.T) {
	for name, test := range map[string]degradation{
		"round trip of 100 ms": {addRoundTrip(100 * ms), impact{400 * ms, 320 * ms, 0}},
		"pauses of 150 ms":     {repeatPauses(150*ms, time.Second), impact{200 * ms, 150 * ms, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(c *Cluster) {
				c.requireImpact(test.limit, nil, func() {
					for _, host := range c.listNodeHosts() {
						test.inject(host)
					}
				})
			})
		})
	}
}

func TestScenarioNoNodeIsSealedForBeingHot(t *testing.T) {
	runFleetScript(t, func(c *Cluster) {
		c.requireImpact(impact{300 * ms, healthyLatency, 0}, nil, func() {
			owner := c.FindOwner(c.workload.streams[0].rangeIndex)
			c.workload.hotRowCount = 200_000
			c.Sleep(600 * ms)
			owner.Pause(200 * ms) // It stands for the CPU time of those writes, which is not simulated.
			c.workload.hotRowCount = 0
		})
	})
}

func TestScenarioTakeoverDoesNotWaitForOneDegradedReplica(t *testing.T) {
	for name, inject := range map[string]hostFault{
		"slow disk":            func(host *Host) { host.cluster.replicasByAddress[host.Name].SlowDisk(degradationTime) },
		"slow link":            limitBandwidth(4000),
		"round trip of 200 ms": addRoundTrip(200 * ms),
		"pauses of 450 ms":     repeatPauses(450*ms, 500*ms),
		"restart every 500 ms": repeatCrashes(500 * ms),
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(c *Cluster) {
				crashed := c.drawNode()
				c.requireImpact(impact{50 * ms, healthyLatency, 1}, []*Host{crashed.Host}, func() {
					inject(choose(c.random, c.Replicas...).Host)
					c.Sleep(c.loop.DrawDuration(time.Second, 4*time.Second))
					c.requireTakeoverWithin(crashed, 200*ms)
				})
			})
		})
	}
}

// requireTakeoverWithin includes the replay, for which queries wait.
func (c *Cluster) requireTakeoverWithin(crashed *Node, limit time.Duration) {
	start, sealCountBefore := c.Now(), c.counts["sealed journals"]
	crashed.Crash(time.Second)
	c.WaitForState("the ranges are replayed", func(state *cluster.State) bool {
		return c.counts["sealed journals"] > sealCountBefore && state.IsReady()
	})
	if duration := c.Now() - start; duration > limit {
		c.Fail("a takeover waits for no single replica", "it took %v, expected at most %v", duration, limit)
	}
}

// distributeOverSites assigns the hosts of each role to three sites in turn. The clients are at a fourth.
func (c *Cluster) distributeOverSites(roundTrip, duration time.Duration) (sites [3][]*Host) {
	siteNumbers := map[*Host]int{}
	assign := func(index int, host *Host) {
		sites[index%len(sites)] = append(sites[index%len(sites)], host)
		siteNumbers[host] = 1 + index%len(sites)
	}
	for index, host := range c.listNodeHosts() {
		assign(index, host)
	}
	for index := range sites {
		assign(index, c.Replicas[index].Host)
		assign(index, c.Coordinators[index].Host)
	}
	for _, sender := range c.Hosts {
		for _, receiver := range c.Hosts {
			if siteNumbers[sender] != siteNumbers[receiver] {
				sender.DegradeLink(receiver, network.Conditions{Delay: roundTrip / 2}, duration)
			}
		}
	}
	return sites
}

func TestScenarioThreeSitesSurviveTheLossOfEach(t *testing.T) {
	for lostIndex := range 3 {
		t.Run(fmt.Sprint("site ", lostIndex), func(t *testing.T) {
			runFleetScript(t, func(c *Cluster) {
				lostHosts := c.distributeOverSites(10*ms, 2*degradationTime)[lostIndex]
				c.requireImpact(impact{800 * ms, 40 * ms, 4}, lostHosts, func() {
					for _, host := range lostHosts {
						cutPower(host)
					}
				})
			})
		})
	}
}
