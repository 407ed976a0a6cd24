package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func makePeers(count int, peak time.Duration) []*lagHistory {
	return slices.Repeat([]*lagHistory{{maxima: lagInterval{peak: peak}}}, count)
}

func TestLimitsFollowThePeersAndTheRecordOfTheNode(t *testing.T) {
	quietPeers := makePeers(minQuietPeers, time.Millisecond)
	noisyPeers := slices.Concat(quietPeers, makePeers(1, 20*time.Millisecond))
	busyNeighbors := []*lagHistory{{maxima: lagInterval{bytesPerSecond: minHotBytesPerSecond}}}
	for name, test := range map[string]struct {
		comparison   comparison
		lag, overdue time.Duration
		expected     Lateness
	}{
		"short silence among many quiet peers": {comparison{peers: quietPeers}, minOverdue, minOverdue, Stalled},
		"short silence among few peers":        {comparison{peers: quietPeers[1:]}, minOverdue, minOverdue, RecentlySlow},
		"short silence beside a noisy peer":    {comparison{peers: noisyPeers}, maxOverdue - 1, maxOverdue - 1, RecentlySlow},
		"long silence beside a noisy peer":     {comparison{peers: noisyPeers}, maxOverdue, maxOverdue, LongStalled},
		"delay":                                {comparison{peers: quietPeers}, probationLag, 0, Punctual},
		"delay on probation":                   {comparison{peers: quietPeers, isOnProbation: true}, probationLag, 0, Stalled},
		"delay beside a busy node":             {comparison{peers: quietPeers, neighbors: busyNeighbors}, stalledLag, 0, Punctual},
	} {
		test.comparison.subject = &lagHistory{currentLag: test.lag, overdue: test.overdue}
		require.Equal(t, test.expected, test.comparison.classify().Lateness, name)
	}
}
