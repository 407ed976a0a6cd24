//go:build e2e

package simulation

import (
	"cmp"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"
)

var (
	episodeSeedCount = flag.Uint64("episode-seeds", 2, "the number of seeds of TestEpisodes")
	episodesPerSeed  = flag.Int("episodes-per-seed", 3, "the number of consecutive episodes in one cluster")
	maxEpisodeTime   = flag.Duration("max-episode-time", 6*time.Second, "the duration to which longer episodes are scaled down")
)

func TestEpisodesOfRandomFaultsStayWithinTheStallBound(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var results []EpisodeResult
	getScenario := func(seed uint64) Scenario {
		settings := MakeFleetSettings()
		settings.Queue.AlwaysAggregate = seed%2 == 0
		return Scenario{settings, func(c *Cluster) {
			c.waitUntilEveryNodeOwnsRanges()
			c.Sleep(time.Second)
			seedResults := c.RunEpisodes(seed, *episodesPerSeed, *maxEpisodeTime)
			mutex.Lock()
			results = append(results, seedResults...)
			mutex.Unlock()
			c.ReadBackAndStop()
		}}
	}
	runSeeds(t, *firstSeed, *episodeSeedCount, getScenario, map[string]int{})
	if len(results) == 0 {
		t.Fatal("no episode has ended")
	}
	slices.SortFunc(results, func(a, b EpisodeResult) int { return cmp.Compare(b.Stall, a.Stall) })
	var sealCount, needlessSealCount, lateCount int
	for index, result := range results {
		sealCount += result.SealCount
		needlessSealCount += result.NeedlessSealCount
		if result.Stall > maxEpisodeStall {
			lateCount++
		}
		if index < 5 || result.Stall > maxEpisodeStall || result.NeedlessSealCount > 0 {
			t.Logf("stall=%v seals=%d needless=%d: %v", result.Stall, result.SealCount, result.NeedlessSealCount, result.Episode)
		}
	}
	t.Logf("%d episodes: median=%v p95=%v worst=%v seals=%d needless=%d", len(results),
		results[len(results)/2].Stall, results[len(results)/20].Stall, results[0].Stall, sealCount, needlessSealCount)
	if lateCount > 0 {
		t.Errorf("%d episodes stalled writes for over %v", lateCount, maxEpisodeStall)
	}
}
