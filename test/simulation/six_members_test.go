//go:build e2e

package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestSitesSeeds(t *testing.T) {
	totals := map[string]int{}
	runSeeds(t, *firstSeed, max(*seedCount/4, 1), DrawSitesScenario, totals)
	for _, name := range []string{"lost sites", "isolated sites", "abstentions in seals", "range takeovers", "damaged disks repaired"} {
		if t.Logf("%12d %s", totals[name], name); totals[name] == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("no seed reached the event %q", name)
		}
	}
}

// A site is lost. Another replica then restarts, while the owner of a stream fails. That replica abstains from the seal.
func TestScenarioRestartAfterTheLossOfASite(t *testing.T) {
	const siteDowntime, replicaDowntime, maxStall = 9 * time.Second, time.Second, 2 * time.Second
	settings := MakeDefaultSettings().withSixMembers(MakeThreeSites(6*time.Millisecond, 36*time.Millisecond, 40*time.Millisecond))
	settings.NodeCount = 6
	for site, disk := range []struct {
		name   string
		damage func(*Replica)
	}{{"intact", func(*Replica) {}}, {"old", (*Replica).revertDisk}, {"empty", (*Replica).EmptyDisk}} {
		t.Run(fmt.Sprintf("site %d, %s disk", site, disk.name), func(t *testing.T) {
			runScript(t, settings, func(c *Cluster) {
				restarted := c.Replicas[site+1]
				restarted.oldDisk = restarted.disk.Clone()
				c.Sleep(time.Second)
				c.LoseSite(site, siteDowntime)
				c.Sleep(3 * time.Second)

				abstentionCount := c.counts["abstentions in seals"]
				c.FindOwner(c.workload.streams[0].rangeIndex).Host.LosePower(siteDowntime)
				restarted.Host.LosePower(replicaDowntime)
				disk.damage(restarted)
				c.Sleep(replicaDowntime)
				start := c.Now()
				c.requireWithin(maxStall, "writes continue after the restart", func() string {
					return c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt <= start })
				})
				c.Log("writes continue %v after the start", c.Now()-start)
				if c.counts["abstentions in seals"] == abstentionCount {
					c.Fail("the restarted replica abstains", "no reply to a seal abstained")
				}
			})
		})
	}
}
