//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/simulation/network"
)

// findForwarder returns the node through which the only producer has last connected to owner, or nil.
func findForwarder(c *Cluster, owner *Node) *Node {
	index := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == c.workload.forwarders[owner.Name] })
	if index < 0 {
		return nil
	}
	return c.Nodes[index]
}

func requireShortStall(c *Cluster, start, maxStall time.Duration) {
	if stall := c.GetMaxWriteLatency(start); stall > maxStall {
		c.Fail("writes take another path", "they stall for %v, expected at most %v", stall, maxStall)
	}
}

// runForwardingScript passes an owner of a stream to script, in a cluster of three hosts and one producer.
func runForwardingScript(t *testing.T, script func(c *Cluster, client *Host, owner *Node)) {
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.NodesPerHost, settings.ProducerCount = 6, 2, 1
	runScript(t, settings, func(c *Cluster) {
		c.Sleep(3 * time.Second) // The ranges are balanced.
		script(c, c.ClientHosts[0], c.FindOwner(c.workload.streams[0].rangeIndex))
	})
}

func TestScenarioWritesBypassAFaultyPathUntilItRecovers(t *testing.T) {
	const duration = 4 * time.Second
	for name, inject := range map[string]func(client, owner *Host){
		"lost requests":  func(client, owner *Host) { client.BlockLink(owner, duration) },
		"lost responses": func(client, owner *Host) { owner.BlockLink(client, duration) },
		"delay": func(client, owner *Host) {
			client.DegradeLink(owner, network.Conditions{Delay: 400 * time.Millisecond}, duration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForwardingScript(t, func(c *Cluster, client *Host, owner *Node) {
				start := c.Now()
				inject(client, owner.Host)
				c.Sleep(duration)
				if forwarder := findForwarder(c, owner); forwarder == nil || forwarder.Host == owner.Host {
					c.Fail("another host forwards", "the forwarder is %q", c.workload.forwarders[owner.Name])
				}
				c.Sleep(2 * time.Second)
				if forwarder := findForwarder(c, owner); forwarder != nil {
					c.Fail("the direct path is used again", "the forwarder is %s", forwarder.Name)
				}
				requireShortStall(c, start, 300*time.Millisecond)
			})
		})
	}
}

func TestScenarioStuckConnectionOnAWorkingPathIsReplaced(t *testing.T) {
	runForwardingScript(t, func(c *Cluster, client *Host, owner *Node) {
		start := c.Now()
		for range 20 {
			client.DegradeLink(owner.Host, network.Conditions{Delay: 2 * time.Second}, 30*time.Millisecond)
			c.Sleep(time.Second)
		}
		requireShortStall(c, start, maxEpisodeStall)
	})
}

func TestScenarioFailedForwarderIsReplaced(t *testing.T) {
	for name, inject := range map[string]func(*Node, time.Duration){"pause": (*Node).Pause, "crash": (*Node).Crash} {
		t.Run(name, func(t *testing.T) {
			runForwardingScript(t, func(c *Cluster, client *Host, owner *Node) {
				start := c.Now()
				client.BlockLink(owner.Host, 5*time.Second)
				c.Sleep(2 * time.Second)
				inject(findForwarder(c, owner), 2*time.Second)
				c.Sleep(3 * time.Second)
				requireShortStall(c, start, 700*time.Millisecond) // It includes the takeover of the forwarder's ranges.
			})
		})
	}
}

// maxEpisodeStall is the goal for a cluster on one host.
const maxEpisodeStall = 500 * time.Millisecond
