package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	// A site becomes the standby if its commits take standbyEntryDelay longer than those of every other site.
	// It stays the standby down to standbyExitDelay, so jitter moves no range.
	standbyEntryDelay = 10 * time.Millisecond
	standbyExitDelay  = standbyEntryDelay / 2
	// The same two limits for the mean rate of the preferred nodes, in points a second.
	standbyEntryRate = NodeCapacity / 2
	standbyExitRate  = NodeCapacity * 3 / 4
	// The standby site may have maxStandbySize times the nodes of the mean preferred site.
	maxStandbySize = 1.5
)

// StandbySelector chooses the site whose nodes receive no ranges, because their commits would wait for a distant majority.
//
// Invariant: at most one site is the standby, and none while another site is lost or recovering. A cluster is sized
// for the loss of one site, so the preferred nodes never carry more than they would after that.
type StandbySelector struct {
	site cluster.Location
}

// SelectStandbys returns the nodes of the standby site. quorumRoundTrips has the time of a commit in
// each site, or is nil. planner has the rates, and the nodes that are excluded for other reasons.
func (s *StandbySelector) SelectStandbys(
	state *cluster.State, planner Planner, quorumRoundTrips map[cluster.Location]time.Duration,
) map[cluster.JournalID]bool {
	if s.site = s.findStandbySite(state, planner, quorumRoundTrips); s.site == "" {
		return nil
	}
	standbys := map[cluster.JournalID]bool{}
	for _, journal := range state.ListOpenJournals() {
		if journal.Location.GetSite() == s.site {
			standbys[journal.ID] = true
		}
	}
	return standbys
}

func (s *StandbySelector) findStandbySite(
	state *cluster.State, planner Planner, quorumRoundTrips map[cluster.Location]time.Duration,
) cluster.Location {
	if len(quorumRoundTrips) < 2 {
		return ""
	}
	sites := slices.Sorted(maps.Keys(quorumRoundTrips))
	slices.SortStableFunc(sites, func(a, b cluster.Location) int { return int(quorumRoundTrips[b] - quorumRoundTrips[a]) })
	farthest, minDelay, maxRate := sites[0], standbyEntryDelay, float64(standbyEntryRate)
	if farthest == s.site {
		minDelay, maxRate = standbyExitDelay, standbyExitRate
	}
	if quorumRoundTrips[farthest]-quorumRoundTrips[sites[1]] < minDelay {
		return ""
	}
	// A sealed journal keeps its site in usableCounts, so the takeover of a lost site already uses the standbys.
	usableCounts, preferredCount, standbyCount := map[cluster.Location]int{}, 0, 0
	for _, journal := range state.Journals {
		site, isServing := journal.Location.GetSite(), journal.State == cluster.Open && !journal.Draining
		switch {
		case site == farthest && isServing:
			standbyCount++
		case site == farthest || site == "" && !isServing:
		case isServing && !planner.Excluded[journal.ID] && !planner.RecoveringSites[site]:
			usableCounts[site]++
			preferredCount++
		default:
			usableCounts[site] += 0
		}
	}
	hasLostSite := slices.Contains(slices.Collect(maps.Values(usableCounts)), 0)
	isTooLarge := float64(standbyCount*len(usableCounts)) > maxStandbySize*float64(preferredCount)
	if hasLostSite || isTooLarge || preferredCount == 0 || planner.sumRates() > maxRate*float64(preferredCount) {
		return ""
	}
	return farthest
}
