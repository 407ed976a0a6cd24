package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// A site becomes the standby if its commits take standbyEntryDelay longer than those of every other site.
	// It stays the standby down to half of that, so jitter moves no range.
	standbyEntryDelay = 10 * time.Millisecond
	// Once the round trips of the producers are known, they count too, and producerEntryDelay replaces standbyEntryDelay.
	producerEntryDelay = 4 * time.Millisecond
	// The sites must have received the same reports of producers, whose total rates then agree to within maxRateMismatch.
	maxRateMismatch = 0.02
	// A change of their round trips by minProducerChange counts once it has lasted for producerChangeTime, so that a short
	// import moves no ranges. That delay does not apply in the first producerChangeTime, while the producers are starting.
	minProducerChange  = time.Millisecond
	producerChangeTime = 3 * time.Minute
	// A site without nodes counts as lost for removedSiteTime, and then as removed.
	removedSiteTime = 10 * time.Minute
	// The limits of entry and exit for the mean rate of the preferred nodes, in points a second. Above them, a few milliseconds of
	// each write do not pay for a takeover of twice the size when a preferred site is lost.
	standbyEntryRate = NodeCapacity / 3
	standbyExitRate  = NodeCapacity / 2
	// The standby site may have maxStandbySize times the nodes of the mean preferred site.
	maxStandbySize = 1.5
)

// StandbySelector chooses the site whose nodes receive no ranges, because it is far from the producers or from a majority of the replicas.
//
// Invariant: at most one site is the standby, and none while another site is lost or recovering. A cluster is sized
// for the loss of one site, so the preferred nodes never carry more than they would after that.
type StandbySelector struct {
	site    cluster.Location
	backlog backlogTracker
	// producerRoundTrips has the mean round trip from the producers to each site. It outlasts their reports.
	producerRoundTrips map[cluster.Location]time.Duration
	// completeAt is the last observation in which all of those sites responded.
	completeAt time.Time
	// The measurements of those sites have had no long gap from knownSince to measuredAt.
	knownSince, measuredAt time.Time
	// differentSince is zero while they agree with producerRoundTrips.
	differentSince time.Time
}

// ObserveProducers updates the backlog of the producers, and their round trips if all sites that respond have measured the same ones.
func (s *StandbySelector) ObserveProducers(now time.Time, state *cluster.State, statuses map[cluster.JournalID]*pb.NodeStatus) {
	s.backlog.observeStatuses(now, statuses, s.site != "")
	rates, weighted := map[cluster.Location]float64{}, map[cluster.Location]float64{}
	for _, journal := range state.ListOpenJournals() {
		if status := statuses[journal.ID]; status != nil {
			rates[journal.Location.GetSite()] += status.ProducerDistance.GetBytesPerSecond()
			weighted[journal.Location.GetSite()] += status.ProducerDistance.GetWeightedRoundTrip()
		}
	}
	if len(rates) >= len(s.producerRoundTrips) {
		s.completeAt = now
	} else if now.Sub(s.completeAt).Abs() < removedSiteTime {
		return
	}
	sorted := slices.Sorted(maps.Values(rates))
	if len(sorted) < 2 || sorted[0] <= (1-maxRateMismatch)*sorted[len(sorted)-1] {
		return
	}
	measured := map[cluster.Location]time.Duration{}
	for site, rate := range rates {
		measured[site] = time.Duration(weighted[site] / rate)
	}
	s.updateRoundTrips(now, measured)
}

func (s *StandbySelector) updateRoundTrips(now time.Time, measured map[cluster.Location]time.Duration) {
	if len(measured) != len(s.producerRoundTrips) || now.Sub(s.measuredAt).Abs() > producerChangeTime {
		s.knownSince = now
	}
	s.measuredAt = now
	isSimilar := maps.EqualFunc(measured, s.producerRoundTrips, func(a, b time.Duration) bool { return (a - b).Abs() < minProducerChange })
	if updateSince(&s.differentSince, !isSimilar, now) >= producerChangeTime || now.Sub(s.knownSince).Abs() < producerChangeTime {
		s.producerRoundTrips, s.differentSince = measured, time.Time{}
	}
}

// estimateWriteTimes returns the network time of a write in each site, and the difference that makes one the standby.
func (s *StandbySelector) estimateWriteTimes(
	quorumRoundTrips map[cluster.Location]time.Duration,
) (writeTimes map[cluster.Location]time.Duration, entryDelay time.Duration) {
	writeTimes = map[cluster.Location]time.Duration{}
	for site, quorumRoundTrip := range quorumRoundTrips {
		producerRoundTrip, isKnown := s.producerRoundTrips[site]
		if !isKnown || len(quorumRoundTrips) < len(s.producerRoundTrips) { // The loss of a site makes no other one the standby.
			return quorumRoundTrips, standbyEntryDelay
		}
		writeTimes[site] = quorumRoundTrip + producerRoundTrip
	}
	return writeTimes, producerEntryDelay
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
	if len(quorumRoundTrips) < 2 || s.backlog.allSites.isActive {
		return ""
	}
	writeTimes, minDelay := s.estimateWriteTimes(quorumRoundTrips)
	sites := slices.Sorted(maps.Keys(writeTimes))
	slices.SortStableFunc(sites, func(a, b cluster.Location) int { return int(writeTimes[b] - writeTimes[a]) })
	farthest, maxRate := sites[0], float64(standbyEntryRate)
	if farthest == s.site {
		minDelay, maxRate = minDelay/2, standbyExitRate
	}
	if writeTimes[farthest]-writeTimes[sites[1]] < minDelay {
		return ""
	}
	// A load that is too high for the other sites would have to move the ranges back, which is slow at that rate.
	rate := planner.sumRates()
	if farthest != s.site && hasRangesToMove(state, farthest) {
		if planner.HasUnknownLoad {
			return ""
		}
		rate = max(rate, planner.RecentPointsPerSecond)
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
	if hasLostSite || isTooLarge || preferredCount == 0 || rate > maxRate*float64(preferredCount) {
		return ""
	}
	return farthest
}

// hasRangesToMove reports whether a range is in site, or has never had an owner.
func hasRangesToMove(state *cluster.State, site cluster.Location) bool {
	isInSite := map[cluster.JournalID]bool{0: true}
	for id, journal := range state.Journals {
		isInSite[id] = journal.Location.GetSite() == site
	}
	return slices.ContainsFunc(state.Ranges, func(r *cluster.Range) bool { return isInSite[r.Owner] })
}
