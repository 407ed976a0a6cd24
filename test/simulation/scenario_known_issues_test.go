package simulation

import (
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

func TestScenarioTakeoverEndsAfterTwoReplicasAndTheNodeFailAtOnce(t *testing.T) {
	expectedfailure.RequireFailure(t, findViolation(func(c *Cluster) {
		c.Replicas[0].Crash(lastingFaultDuration)
		restartReplicaAndCrashOwner(c, lastingFaultDuration)
	}), checkRunningMajority)
}
