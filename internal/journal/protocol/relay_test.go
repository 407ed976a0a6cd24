package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelayBackoffDoublesAfterADelayedCommitAndRecovers(t *testing.T) {
	healthy := RelayObservation{WriterCount: 64, RecordCount: 20, IsAvailable: true, IsCommitted: true, IsDurableOnAll: true}
	var selector RelaySelector
	countChecksAfter := func(failure RelayObservation) (checkCount int) {
		for selector.RecordCheck(failure); !selector.IsRelaying(); checkCount++ {
			selector.RecordCheck(healthy)
		}
		return checkCount
	}
	slowMinority := healthy
	slowMinority.IsDurableOnAll = false
	delayedCommit := slowMinority
	delayedCommit.IsCommitted = false

	require.Equal(t, minRelayCheckCount, countChecksAfter(delayedCommit))
	require.Equal(t, minRelayCheckCount, countChecksAfter(slowMinority))
	require.Equal(t, 2*minRelayCheckCount, countChecksAfter(delayedCommit))
	require.Equal(t, 4*minRelayCheckCount, countChecksAfter(delayedCommit))
	for range 2 * relayRecoveryCheckCount {
		selector.RecordCheck(healthy)
	}
	require.Equal(t, minRelayCheckCount, countChecksAfter(slowMinority))
}
