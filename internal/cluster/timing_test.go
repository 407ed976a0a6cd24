package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSiteRoundTrips(t *testing.T) {
	var roundTrips SiteRoundTrips
	now := time.Unix(1000, 0)
	recordFor := func(duration, roundTrip time.Duration) time.Duration {
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Second) {
			roundTrips.Record(now, "a", "b", roundTrip)
			roundTrips.Record(now, "a", "a", time.Second)
			roundTrips.Record(now, "a", "", time.Second)
		}
		return roundTrips.GetTiming("b").RoundTrip
	}
	require.Equal(t, 40*time.Millisecond, recordFor(5*time.Second, 40*time.Millisecond))
	require.Equal(t, 40*time.Millisecond, recordFor(normalInterval, 70*time.Millisecond), "a temporary delay")
	require.Equal(t, 70*time.Millisecond, recordFor(normalInterval, 70*time.Millisecond), "a longer route")
	require.Equal(t, MaxSiteRoundTrip, recordFor(3*normalInterval, time.Second))
	require.Equal(t, 6*time.Millisecond, recordFor(time.Second, 6*time.Millisecond))
	require.Equal(t, 6*time.Millisecond, roundTrips.GetTiming("a").RoundTrip, "only other sites count")
	_, isKnown := roundTrips.GetNormal("a", "c")
	require.False(t, isKnown)
}
