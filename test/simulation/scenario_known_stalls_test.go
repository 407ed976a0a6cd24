//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestKnownIssueNarrowLinkBetweenRacksExceedsTheStallBound(t *testing.T) {
	t.Parallel()
	// In the first episode of episodeSeed, a rack has 0.6 times the needed bandwidth to another and to one client host. Half of the runs fail.
	const episodeSeed, maxAttemptCount, check = 4526, 20, "a narrow link costs at most one takeover"
	settings := MakeFleetSettings()
	settings.Queue.AlwaysAggregate = true
	expectedfailure.RequireIntermittentFailure(t, maxAttemptCount, func(attempt int) error {
		return findSeedViolation(settings, *firstSeed+uint64(attempt), func(c *Cluster) {
			c.waitUntilEveryNodeOwnsRanges()
			c.Sleep(time.Second)
			for _, result := range c.RunEpisodes(episodeSeed, 1, 6*time.Second) {
				if result.Stall > maxEpisodeStall {
					c.Fail(check, "stall=%v, expected at most %v", result.Stall, maxEpisodeStall)
				}
			}
			c.loop.Stop()
		})
	}, check)
}
