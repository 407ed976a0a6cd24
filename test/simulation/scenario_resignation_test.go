//go:build e2e

package simulation

import (
	"fmt"
	"testing"
	"time"
)

// requireRebalancingDuringCut blocks the links between each coordinator in turn and the result of listHosts. One of them leads.
func requireRebalancingDuringCut(t *testing.T, listHosts func(*Cluster) []*Host) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		for _, coordinator := range c.Coordinators {
			c.waitUntilEveryNodeOwnsRanges()
			for _, host := range listHosts(c) {
				blockBothLinks(coordinator.Host, host, 2*progressTimeout)
			}
			c.Nodes[0].Crash(time.Second)
			c.Sleep(10 * time.Second)
			c.requireWithin(progressTimeout, "a restarted node gets ranges", func() string {
				state := c.GetState()
				for _, journal := range state.ListOpenJournals() {
					if !state.OwnsRanges(journal.ID) {
						return fmt.Sprintf("%s has no range while %s is cut off", journal.Node, coordinator.Name)
					}
				}
				return ""
			})
			c.waitUntilHealed()
		}
	})
}

func TestScenarioRangesAreBalancedWhileACoordinatorCannotReachTheReplicas(t *testing.T) {
	requireRebalancingDuringCut(t, func(c *Cluster) (hosts []*Host) {
		for _, replica := range c.Replicas {
			hosts = append(hosts, replica.Host)
		}
		return hosts
	})
}

func TestScenarioRangesAreBalancedWhileACoordinatorCannotReachTheNodes(t *testing.T) {
	requireRebalancingDuringCut(t, (*Cluster).listNodeHosts)
}

func TestScenarioRangesAreBalancedWhileACoordinatorCannotReachOneNode(t *testing.T) {
	requireRebalancingDuringCut(t, func(c *Cluster) []*Host { return []*Host{c.Nodes[0].Host} })
}
