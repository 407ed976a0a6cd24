package etcdmember

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/process/access"
)

// stopTwoOfThreeMembers returns the configuration of the member that has stopped last.
func stopTwoOfThreeMembers(t *testing.T) Config {
	configs := makeConfigs(t, "a", "b", "c")
	stops, failures := make([]func(), len(configs)), make([]error, len(configs))
	var starts sync.WaitGroup
	for index, config := range configs {
		starts.Go(func() { stops[index], failures[index] = Start(t.Context(), config, access.Policy{}, func(error) {}) })
	}
	starts.Wait()
	require.NoError(t, errors.Join(failures...))
	t.Cleanup(stops[0])
	stops[2]()
	stops[1]()
	return configs[1]
}

func TestStoppedMemberResumesWhileAnotherIsDown(t *testing.T) {
	require.NoError(t, startMember(t, stopTwoOfThreeMembers(t)))
}

func TestWitnessConfirmsOnlyTheFinalDiskAndOnlyOnce(t *testing.T) {
	s := &starter{Config: stopTwoOfThreeMembers(t)}
	final := inspectDisk(s.DataDirectory)
	shorterLog, earlierVote := final, final
	shorterLog.Index--
	earlierVote.voteTerm--
	require.False(t, s.redeemReceipt(t.Context(), shorterLog))
	require.False(t, s.redeemReceipt(t.Context(), earlierVote))
	require.True(t, s.redeemReceipt(t.Context(), final))
	require.False(t, s.redeemReceipt(t.Context(), final))
}
