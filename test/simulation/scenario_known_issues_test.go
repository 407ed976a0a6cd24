package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

const lastingFaultDuration = 3 * time.Minute

// findViolation runs script on a serving cluster with the default settings, for one seed.
func findViolation(script func(*Cluster)) error {
	scenario := Scenario{Settings: MakeDefaultSettings(), Script: func(c *Cluster) {
		c.WaitUntilServing()
		script(c)
	}}
	if violation := scenario.Run(*firstSeed, nil).Violation; violation != nil {
		return violation
	}
	return nil
}

func blockBothLinks(first, second *Host, duration time.Duration) {
	first.BlockLink(second, duration)
	second.BlockLink(first, duration)
}

func TestScenarioTakeoverEndsWithOneReplicaDownAndAnotherRestarted(t *testing.T) {
	const check = "a running majority completes the takeover"
	expectedfailure.RequireFailure(t, findViolation(func(c *Cluster) {
		owner := c.FindOwner(c.workload.streams[0].rangeIndex)
		c.Replicas[0].Crash(lastingFaultDuration)
		c.Replicas[1].Crash(time.Second)
		owner.Crash(lastingFaultDuration)
		c.Sleep(2 * time.Second)
		start := c.Now()
		c.requireWithin(progressTimeout, check, func() string {
			return c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt <= start })
		})
	}), check)
}

func TestScenarioReplicaWithAFailedLinkFreesReleasedSegments(t *testing.T) {
	for name, inject := range map[string]func(*Cluster, *Host){
		"config store": func(_ *Cluster, host *Host) { host.HideConfigStore(lastingFaultDuration) },
		"node": func(c *Cluster, host *Host) {
			blockBothLinks(host, c.FindOwner(c.workload.streams[0].rangeIndex).Host, lastingFaultDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The replica can have no open segment of the node when the link fails.
			expectedfailure.AllowFailure(t, findViolation(func(c *Cluster) {
				inject(c, c.Replicas[0].Host)
				c.Sleep(time.Second)
				c.workload.isIngestStopped = true
				waitUntilFreed(c, c.Replicas[0])
				c.workload.isIngestStopped = false
			}), "has not freed its records")
		})
	}
}

func TestScenarioRangesAreBalancedWhileACoordinatorCannotReachTheReplicas(t *testing.T) {
	const check = "a restarted node gets ranges"
	expectedfailure.RequireFailure(t, findViolation(func(c *Cluster) {
		for _, coordinator := range c.Coordinators { // One of them leads.
			c.waitUntilEveryNodeOwnsRanges()
			for _, replica := range c.Replicas {
				blockBothLinks(coordinator.Host, replica.Host, 2*progressTimeout)
			}
			c.Nodes[0].Crash(time.Second)
			c.Sleep(10 * time.Second)
			c.requireWithin(progressTimeout, check, func() string {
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
	}), check)
}
