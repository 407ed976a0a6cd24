//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

const lastingFaultDuration = 3 * time.Minute

// findViolation runs script on a serving cluster with the default settings, for one seed.
func findViolation(script func(*Cluster)) error {
	return findScriptViolation(MakeDefaultSettings(), script)
}

func blockBothLinks(first, second *Host, duration time.Duration) {
	first.BlockLink(second, duration)
	second.BlockLink(first, duration)
}

func TestKnownIssueTakeoverWaitsWithOneReplicaDownAndAnotherRestarted(t *testing.T) {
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
