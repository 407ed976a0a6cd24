package etcdmember

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
)

func TestDistancesOfAVoter(t *testing.T) {
	voters := &voterLinks{links: map[types.ID]*voterLink{}, voterCount: 6}
	for index, roundTripMs := range []time.Duration{0, 6, 6, 36, 90} {
		link := &voterLink{answeredAt: time.Now()}
		link.roundTrips.Record(time.Now(), roundTripMs*time.Millisecond)
		voters.links[types.ID(index+1)] = link
	}
	require.Equal(t, 12*time.Millisecond, voters.getCommitDistance())
	require.Equal(t, 36*time.Millisecond, voters.getTiming(5).RoundTrip, "the leader's link is no reference")
	voters.links[2].answeredAt = time.Time{}
	require.Equal(t, 72*time.Millisecond, voters.getCommitDistance())
}
