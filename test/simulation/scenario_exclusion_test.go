package simulation

import (
	"testing"
	"time"
)

const (
	checkRunningMajority = "a running majority completes the takeover"
	// exclusionFaultDuration outlasts each check of these scenarios.
	exclusionFaultDuration = progressTimeout + 15*time.Second
)

func requireNewAcknowledgements(c *Cluster, check string) {
	start := c.Now()
	c.requireWithin(progressTimeout, check, func() string {
		return c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt <= start })
	})
}

func restartReplicaAndCrashOwner(c *Cluster, downtime time.Duration) {
	owner := c.FindOwner(c.workload.streams[0].rangeIndex)
	c.Replicas[1].Crash(time.Second)
	owner.Crash(downtime)
	c.Sleep(2 * time.Second)
	requireNewAcknowledgements(c, checkRunningMajority)
}

func TestScenarioTakeoverEndsWithOneReplicaDownAndAnotherRestarted(t *testing.T) {
	for name, failReplica := range map[string]func(*Replica){
		"exit":       func(r *Replica) { r.Crash(exclusionFaultDuration) },
		"power loss": func(r *Replica) { r.Host.LosePower(exclusionFaultDuration) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, MakeDefaultSettings(), func(c *Cluster) {
				failReplica(c.Replicas[0])
				c.Sleep(3 * time.Second)
				restartReplicaAndCrashOwner(c, exclusionFaultDuration)
			})
		})
	}
}

func TestScenarioExcludedReplicaReturnsAfterAnotherHasFailed(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		for _, node := range c.Nodes {
			blockBothLinks(c.Replicas[0].Host, node.Host, 5*time.Second)
		}
		c.Sleep(4 * time.Second)
		journals := c.GetState().ListOpenJournals()
		c.Replicas[1].Crash(exclusionFaultDuration)
		c.Sleep(time.Second)
		requireNewAcknowledgements(c, "the returned replica completes the majority")
		for _, journal := range journals {
			if !c.GetState().IsOpen(journal.ID) {
				c.Fail("the writers continue", "the journal of %s is sealed", journal.Node)
			}
		}
	})
}
