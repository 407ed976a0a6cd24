//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

// requireNewWrites requires an acknowledgement for every stream.
func (c *Cluster) requireNewWrites(check string) {
	start := c.Now()
	c.requireWithin(progressTimeout, check, func() string {
		return c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt <= start })
	})
}

func TestKnownIssueUnreadableRangesNeverSpill(t *testing.T) {
	const check = "writes continue while older objects are unreadable"
	expectedfailure.RequireFailure(t, findScriptViolation(makeSpillSettings(), func(c *Cluster) {
		waitForFlushes(c)
		c.Bucket.IsUnreadable = map[string]bool{}
		for _, info := range listTreeObjects(&SiteStore{Bucket: c.Bucket}) {
			c.Bucket.IsUnreadable[info.Name] = true
		}
		for _, restarted := range c.Nodes { // Their caches have the objects.
			restarted.Crash(0)
		}
		c.Sleep(time.Minute)
		c.requireNewWrites(check)
		c.Bucket.IsUnreadable = nil
	}), check)
}
