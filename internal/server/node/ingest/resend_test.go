package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

func TestResendWaitsOnlyForPortionsThatCanContainIt(t *testing.T) {
	resend := new(pb.Resend)
	for name, test := range map[string]struct {
		pending  []pendingMutation
		expected uint64
	}{
		"first transmission":       {[]pendingMutation{{number: 7}}, 0},
		"follows the own portions": {[]pendingMutation{{number: 8, resend: resend}}, 3},
		"repeats an own number":    {[]pendingMutation{{number: 8, resend: resend}, {number: 7, resend: resend}}, 5},
	} {
		s := &session{source: &source{initialPortionCount: 3, portionCount: 5, maxNumber: 7}, pending: test.pending}
		require.Equal(t, test.expected, s.countDecidingPortions(), name)
	}
}

func TestSessionOfARemovedProducerStillFollowsItsLastPortion(t *testing.T) {
	var volumes volumeTable
	volume := volumes.addSession(1)
	volume.portionCount, volume.sessionCount = 7, 0
	require.Zero(t, volumes.addSession(2).portionCount)
	volumes.decayVolumes()
	require.NotContains(t, volumes.producers, uint64(1))
	require.EqualValues(t, 7, volumes.addSession(1).portionCount)
}
