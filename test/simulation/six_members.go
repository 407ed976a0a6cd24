package simulation

import (
	"math/rand/v2"
	"time"
)

const sixMemberCount = 6

// withSixMembers returns s with two replicas of each group, and two coordinators, in each of three sites.
func (s Settings) withSixMembers(sites Sites) Settings {
	s.GroupSize, s.CoordinatorCount, s.Sites = sixMemberCount, sixMemberCount, sites
	return s
}

// DrawSitesScenario is DrawScenario for six members in three sites. A site is lost or cut off during the random faults.
func DrawSitesScenario(seed uint64) Scenario {
	random := rand.New(rand.NewPCG(seed, 1))
	settings := drawSettings(random)
	far := choose[time.Duration](random, 2, 10, 40, 80) * time.Millisecond
	sites := MakeThreeSites(choose[time.Duration](random, 2, 6)*time.Millisecond, far, far)
	sites.WitnessCount = choose(random, 0, 0, 1)
	return Scenario{settings.withSixMembers(sites), func(c *Cluster) {
		c.StartSubscriber()
		c.startOperation(func() {
			c.Sleep(c.loop.DrawDuration(0, 3*time.Second))
			site, downtime := c.random.IntN(sites.Count()), c.loop.DrawDuration(time.Second, 8*time.Second)
			if c.loop.DrawChance(0.7) {
				c.count("lost sites")
				c.LoseSite(site, downtime)
			} else {
				c.count("isolated sites")
				c.isolateSite(site, downtime)
			}
		})
		c.InjectRandomFaults()
	}}
}

// isolateSite blocks the links between the servers of site and all other hosts.
func (c *Cluster) isolateSite(site int, duration time.Duration) {
	for _, inside := range c.ListServerHosts(site) {
		for _, outside := range c.Hosts {
			if outside.GetSite() != site {
				inside.BlockLink(outside, duration)
				outside.BlockLink(inside, duration)
			}
		}
	}
}
