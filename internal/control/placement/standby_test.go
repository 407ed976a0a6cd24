package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// standbyFixture has the journals 1 and 2 in site a, 3 and 4 in b, and 5 and 6 in c.
type standbyFixture struct {
	selector   StandbySelector
	state      *cluster.State
	planner    Planner
	roundTrips map[cluster.Location]time.Duration
}

func newStandbyFixture() *standbyFixture {
	f := &standbyFixture{state: makeState(6, 4)}
	for id, journal := range f.state.Journals {
		journal.Location = cluster.Location(fmt.Sprintf("%c/rack/%s", 'a'+rune(id-1)/2, journal.Node))
	}
	f.roundTrips = map[cluster.Location]time.Duration{"a": 6 * time.Millisecond, "b": 6 * time.Millisecond, "c": 36 * time.Millisecond}
	return f
}

func (f *standbyFixture) listStandbys() []cluster.JournalID {
	f.planner.Standbys = f.selector.SelectStandbys(f.state, f.planner, f.roundTrips)
	return slices.Sorted(maps.Keys(f.planner.Standbys))
}

func TestStandbys(t *testing.T) {
	farNodes := []cluster.JournalID{5, 6}
	for name, test := range map[string]struct {
		change   func(*standbyFixture)
		expected []cluster.JournalID
	}{
		"one node fails": {func(f *standbyFixture) { f.state.Journals[1].State = cluster.Sealed }, farNodes},
		"jitter":         {func(f *standbyFixture) { f.roundTrips["c"] = 12 * time.Millisecond }, farNodes},
		"equal sites":    {func(f *standbyFixture) { f.roundTrips["c"] = 8 * time.Millisecond }, nil},
		"site excluded":  {func(f *standbyFixture) { f.planner.Excluded = map[cluster.JournalID]bool{1: true, 2: true} }, nil},
		"half excluded":  {func(f *standbyFixture) { f.planner.Excluded = map[cluster.JournalID]bool{1: true, 3: true} }, nil},
		"overload":       {func(f *standbyFixture) { f.planner.PointsPerSecond = []float32{4 * NodeCapacity} }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStandbyFixture()
			require.Equal(t, farNodes, f.listStandbys())
			test.change(f)
			require.Equal(t, test.expected, f.listStandbys())
		})
	}
	t.Run("return after the recovery", func(t *testing.T) {
		f := newStandbyFixture()
		f.listStandbys()
		f.planner.Excluded = map[cluster.JournalID]bool{1: true, 2: true}
		f.listStandbys()
		f.planner.Excluded, f.planner.RecoveringSites = nil, map[cluster.Location]bool{"a": true}
		require.Empty(t, f.listStandbys())
		f.planner.RecoveringSites = nil
		require.Equal(t, farNodes, f.listStandbys())
		require.Equal(t, 8, rebalanceOnce(t, f.planner, f.state))
		require.False(t, f.state.OwnsRanges(5) || f.state.OwnsRanges(6))
	})
}

// observeProducers gives the first node of each site a report, and returns the standbys.
func (f *standbyFixture) observeProducers(now time.Time, rates, roundTripsMs [3]float64) []cluster.JournalID {
	statuses := map[cluster.JournalID]*pb.NodeStatus{}
	for site, rate := range rates {
		distance := &pb.ProducerDistance{BytesPerSecond: rate, WeightedRoundTrip: rate * roundTripsMs[site] * 1e6}
		statuses[cluster.JournalID(2*site+1)] = &pb.NodeStatus{ProducerDistance: distance}
	}
	f.selector.ObserveProducers(now, f.state, statuses)
	return f.listStandbys()
}

func TestStandbyFollowsTheProducers(t *testing.T) {
	f := newStandbyFixture()
	f.roundTrips["c"] = 6 * time.Millisecond
	observe := func(rates, roundTripsMs [3]float64) []cluster.JournalID {
		return f.observeProducers(time.Unix(1000, 0), rates, roundTripsMs)
	}
	equalRates, siteB := [3]float64{100, 100, 100}, []cluster.JournalID{3, 4}
	require.Empty(t, observe([3]float64{100, 10, 100}, [3]float64{4, 90, 4}), "the sites have measured different producers")
	require.Empty(t, observe(equalRates, [3]float64{4, 7, 4}), "a small difference")
	require.Equal(t, siteB, observe(equalRates, [3]float64{4, 10, 4}))
	require.Equal(t, siteB, observe(equalRates, [3]float64{4, 7, 4}), "jitter")
	require.Equal(t, siteB, observe([3]float64{}, [3]float64{}), "the producers stop")
	require.Empty(t, observe(equalRates, [3]float64{10, 4, 10}), "the producers move")
}

func TestShortImportDoesNotChangeTheStandby(t *testing.T) {
	f, now := newStandbyFixture(), time.Unix(1000, 0)
	f.roundTrips["c"] = 6 * time.Millisecond
	// observe returns the number of changes of the standbys.
	observe := func(duration time.Duration, roundTripsMs [3]float64) (changeCount int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Second) {
			previous := f.listStandbys()
			if !slices.Equal(previous, f.observeProducers(now, [3]float64{1, 1, 1}, roundTripsMs)) {
				changeCount++
			}
		}
		return changeCount
	}
	collectors, importer := [3]float64{4, 10, 4}, [3]float64{10, 1, 1}
	require.Equal(t, 1, observe(time.Hour, collectors))
	for range 5 {
		require.Zero(t, observe(75*time.Second, importer), "a node keeps a report for that long")
		require.Zero(t, observe(time.Minute, collectors))
	}
	require.Equal(t, 1, observe(time.Hour, importer), "a lasting change")
	now = now.Add(time.Hour)
	require.Equal(t, 1, observe(time.Second, collectors), "the measurements of a former leader are outdated")
}

func TestNoSiteBecomesTheStandbyBeforeTheLoadIsKnown(t *testing.T) {
	f, now := newStandbyFixture(), time.Unix(1000, 0)
	var rates RateTracker
	// observe reports one range, and returns the number of observations with a standby.
	observe := func(duration time.Duration, recentRate float64, sustainedRate float32) (standbyCount int) {
		status := &pb.NodeStatus{RecentPointsPerSecond: &recentRate, Ranges: []uint32{0}, PointsPerSecond: []float32{sustainedRate}}
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Second) {
			f.planner = rates.Observe(now, len(f.state.Ranges), map[cluster.JournalID]*pb.NodeStatus{1: status})
			standbyCount += min(len(f.listStandbys()), 1)
		}
		return standbyCount
	}
	require.Zero(t, observe(time.Minute, 0, 0), "an idle cluster")
	require.Zero(t, observe(10*time.Second, 1e5, 0), "the first batches")
	require.Zero(t, observe(4*time.Second, 2*NodeCapacity, -1), "a heavy load begins")
	require.Zero(t, observe(10*time.Second, 2*NodeCapacity, 1.2*NodeCapacity), "its first window includes idle time")
	require.Zero(t, observe(time.Minute, 2*NodeCapacity, 2*NodeCapacity), "a heavy load")
	require.Equal(t, 60, observe(time.Minute, 1e5, 1e5), "a light load")
	require.Equal(t, 60, observe(time.Minute, 0, 0), "a pause of that load")
}
