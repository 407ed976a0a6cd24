//go:build e2e

package simulation

import (
	"testing"
	"time"
)

// requireNewWrites requires an acknowledgement for every stream.
func (c *Cluster) requireNewWrites(check string) {
	start := c.Now()
	c.requireWithin(progressTimeout, check, func() string {
		return c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt <= start })
	})
}

func (c *Cluster) makeTreesUnreadable() {
	waitForFlushes(c)
	c.Bucket.IsUnreadable = map[string]bool{}
	for _, info := range listTreeObjects(&SiteStore{Bucket: c.Bucket}) {
		c.Bucket.IsUnreadable[info.Name] = true
	}
}

func TestScenarioUnreadableRangesSpill(t *testing.T) {
	runScript(t, makeSpillSettings(), func(c *Cluster) {
		c.makeTreesUnreadable()
		c.Sleep(20 * time.Second)
		c.requireNewWrites("writes continue while older objects are unreadable")
		c.Bucket.IsUnreadable = nil
	})
}

// After about 45 s, the workload deletes intervals that are old enough to be compared with the kept statistics.
func TestScenarioWritesContinueBehindDeletionsOfUnreadablePoints(t *testing.T) {
	runScript(t, makeSpillSettings(), func(c *Cluster) {
		c.makeTreesUnreadable()
		for _, restarted := range c.Nodes {
			restarted.Crash(0)
		}
		c.Sleep(time.Minute)
		c.requireNewWrites("writes continue behind a deletion that cannot be checked")
		c.Bucket.IsUnreadable = nil
	})
}
