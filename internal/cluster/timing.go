package cluster

import "time"

// MaxSiteRoundTrip bounds what counts as the distance between two sites. Any further delay is lateness.
const MaxSiteRoundTrip = 100 * time.Millisecond

// Timing derives from the distances between sites what they add to the network thresholds. The zero value is a single site.
type Timing struct {
	// RoundTrip is the normal round trip to the farthest site.
	RoundTrip time.Duration
}

// GetCommitTime returns the normal time of a journal commit, which needs the farthest site once another is lost.
func (t Timing) GetCommitTime() time.Duration { return t.RoundTrip }

// GetLoopTime returns the normal time of a message to any other node and back.
func (t Timing) GetLoopTime() time.Duration { return t.RoundTrip }

// GetConfigStoreTime returns the normal time of a request to etcd, which goes to a member, to the leader, and to a majority.
func (t Timing) GetConfigStoreTime() time.Duration { return 3 * t.RoundTrip }

// GetHandoffTime returns the normal time of a handoff, which commits to the journal and then to etcd.
func (t Timing) GetHandoffTime() time.Duration { return t.GetCommitTime() + t.GetConfigStoreTime() }

// normalInterval is half of the time after which a longer route between two sites counts as normal.
const normalInterval = 30 * time.Second

// RoundTripMeter finds the normal round trip of a path: the shortest of the last 30 to 60 s. The zero value is ready.
type RoundTripMeter struct {
	current, previous time.Duration
	intervalStart     time.Time
}

// Record adds a measurement.
func (m *RoundTripMeter) Record(now time.Time, roundTrip time.Duration) {
	switch {
	case m.intervalStart.IsZero():
		m.current, m.previous, m.intervalStart = roundTrip, roundTrip, now
	case now.Sub(m.intervalStart).Abs() >= normalInterval:
		m.current, m.previous, m.intervalStart = roundTrip, m.current, now
	default:
		m.current = min(m.current, roundTrip)
	}
}

// GetNormal returns zero before the first measurement.
func (m *RoundTripMeter) GetNormal() time.Duration { return min(m.current, m.previous) }

// SiteRoundTrips holds the normal round trip between each two sites. All servers of a site share it,
// so one slow host does not become its own reference. The zero value is ready.
type SiteRoundTrips struct {
	meters map[[2]Location]*RoundTripMeter
}

func makeSitePair(site, otherSite Location) [2]Location {
	return [2]Location{min(site, otherSite), max(site, otherSite)}
}

// Record adds a measurement between two sites, which are results of Location.GetSite. It ignores one within a site.
func (r *SiteRoundTrips) Record(now time.Time, site, otherSite Location, roundTrip time.Duration) {
	if site == otherSite || site == "" || otherSite == "" {
		return
	}
	pair := makeSitePair(site, otherSite)
	if r.meters[pair] == nil {
		if r.meters == nil {
			r.meters = map[[2]Location]*RoundTripMeter{}
		}
		r.meters[pair] = &RoundTripMeter{}
	}
	r.meters[pair].Record(now, min(roundTrip, MaxSiteRoundTrip))
}

// GetNormal returns zero within a site. isKnown is false for two sites without a measurement.
func (r *SiteRoundTrips) GetNormal(site, otherSite Location) (roundTrip time.Duration, isKnown bool) {
	if site == otherSite {
		return 0, true
	}
	if meter := r.meters[makeSitePair(site, otherSite)]; meter != nil {
		return meter.GetNormal(), true
	}
	return 0, false
}

// GetTiming returns the Timing of the servers of site.
func (r *SiteRoundTrips) GetTiming(site Location) (timing Timing) {
	for pair, meter := range r.meters {
		if pair[0] == site || pair[1] == site {
			timing.RoundTrip = max(timing.RoundTrip, meter.GetNormal())
		}
	}
	return timing
}
