//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/simulation/network"
)

const aggregatorFaultDuration = 3 * time.Second

// aggregatedPath has the hosts on the way from the only producer to one owner.
type aggregatedPath struct {
	client            *Host
	aggregator, owner *Node
}

func runAggregationScript(t *testing.T, script func(*Cluster, aggregatedPath)) {
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.ProducerCount, settings.Queue.AlwaysAggregate = 5, 1, true
	runScript(t, settings, func(c *Cluster) {
		c.Sleep(3 * time.Second) // The ranges are balanced.
		for _, stream := range c.workload.streams {
			owner := c.FindOwner(stream.rangeIndex)
			if aggregator := findForwarder(c, owner); aggregator != nil && aggregator != owner {
				script(c, aggregatedPath{c.ClientHosts[0], aggregator, owner})
				return
			}
		}
		c.Fail("the producer uses an aggregator", "its paths are %v", c.workload.forwarders)
	})
}

func TestScenarioWritesLeaveAFaultyAggregator(t *testing.T) {
	const duration = aggregatorFaultDuration
	for name, inject := range map[string]func(*Cluster, aggregatedPath){
		"crash":             func(_ *Cluster, p aggregatedPath) { p.aggregator.Crash(duration) },
		"pause":             func(_ *Cluster, p aggregatedPath) { p.aggregator.Pause(duration) },
		"lost requests":     func(_ *Cluster, p aggregatedPath) { p.client.BlockLink(p.aggregator.Host, duration) },
		"lost responses":    func(_ *Cluster, p aggregatedPath) { p.aggregator.Host.BlockLink(p.client, duration) },
		"cut from an owner": func(_ *Cluster, p aggregatedPath) { p.aggregator.Host.BlockLink(p.owner.Host, duration) },
		"delay": func(_ *Cluster, p aggregatedPath) {
			p.client.DegradeLink(p.aggregator.Host, network.Conditions{Delay: 400 * time.Millisecond}, duration)
		},
		"loss": func(_ *Cluster, p aggregatedPath) {
			p.client.DegradeLink(p.aggregator.Host, network.Conditions{LossProbability: 0.5}, duration)
		},
		"all nodes cut from an owner": func(c *Cluster, p aggregatedPath) {
			for _, other := range slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == p.owner }) {
				other.Host.BlockLink(p.owner.Host, duration)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAggregationScript(t, func(c *Cluster, path aggregatedPath) {
				start := c.Now()
				inject(c, path)
				c.Sleep(duration + time.Second)
				requireShortStall(c, start, 300*time.Millisecond)
			})
		})
	}
}

func TestScenarioSlowJournalMovesNoAggregatedSession(t *testing.T) {
	runAggregationScript(t, func(c *Cluster, _ aggregatedPath) {
		// A link on another aggregator returns to the primary on a timer, whatever the journal does.
		usesOneAggregator := func() bool {
			getAggregator := func(s *stream) *Node { return findForwarder(c, c.FindOwner(s.rangeIndex)) }
			return !slices.ContainsFunc(c.workload.streams, func(s *stream) bool { return getAggregator(s) != getAggregator(c.workload.streams[0]) })
		}
		for deadline := c.Now() + progressTimeout; !usesOneAggregator() && c.Now() < deadline; {
			c.Sleep(100 * time.Millisecond)
		}
		countSessions := func() int { return c.counts[countAggregatedSessions] + c.counts["sessions"] }
		expected := countSessions()
		for _, replica := range c.Replicas {
			replica.Pause(400 * time.Millisecond)
		}
		c.Sleep(400 * time.Millisecond)
		if actual := countSessions(); actual != expected {
			c.Fail("no session is replaced", "there were %d sessions, expected %d", actual, expected)
		}
	})
}

func TestScenarioAggregatedProducerResumesSoonAfterItsUplinkFailed(t *testing.T) {
	const duration = 10 * time.Second
	runAggregationScript(t, func(c *Cluster, path aggregatedPath) {
		start := c.Now()
		for _, node := range c.Nodes {
			path.client.BlockLink(node.Host, duration)
			node.Host.BlockLink(path.client, duration)
		}
		c.Sleep(duration + 3*time.Second)
		requireShortStall(c, start, duration+time.Second)
	})
}
