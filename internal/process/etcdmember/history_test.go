//go:build e2e

package etcdmember

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
)

func putGeneration(t *testing.T, config Config, generation uint64) {
	value, err := (&pb.ClusterConfig{Id: 5, Generation: generation}).MarshalVT()
	require.NoError(t, err)
	client := connectClient(t, config)
	require.Eventually(t, func() bool {
		_, err := client.Put(newRequestContext(t.Context()), configstore.HistoryKey, string(value))
		return err == nil
	}, time.Minute, retryDelay)
}

// Members a and b keep their quorum while the config store is restored on c alone.
func TestRunningMembersJoinALaterGeneration(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	stops := startMembersWith(t, startSupervised, configs...)
	putGeneration(t, configs[0], 1)
	stops[2]()
	restored := configs[2]
	restored.Peers = map[string]string{"c": restored.PeerListen}
	require.NoError(t, os.RemoveAll(restored.DataDirectory))
	stops[2] = startMembersWith(t, startSupervised, restored)[0]
	putGeneration(t, restored, 2)
	for _, config := range configs {
		require.Eventually(t, func() bool {
			client := connectClient(t, config) // A client that has failed to connect backs off.
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), slowRequestTimeout)
			defer cancel()
			stored, err := client.Get(ctx, configstore.HistoryKey)
			return err == nil && configstore.DecodeHistory(stored.Kvs[0].Value).Generation == 2
		}, 90*time.Second, 10*retryDelay, config.Name)
	}
	stops[2]()
	require.EqualValues(t, 2, inspectDisk(restored.DataDirectory).History.Generation)
}

// A promotion takes the absent members out of the membership, as this test does.
func TestRemoveKnowsTheCreatorAfterAPromotion(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	stops := startMembers(t, configs...)
	stops[0]()
	creatorID, client := inspectDisk(configs[0].DataDirectory).MemberID, connectClient(t, configs[1])
	require.Eventually(t, func() bool {
		_, _ = client.MemberRemove(newRequestContext(t.Context()), creatorID) // The next poll repeats a failed call.
		members, _ := listMembers(newRequestContext(t.Context()), client)
		return len(members) == 2
	}, time.Minute, retryDelay)
	voterNames, err := Remove(t.Context(), client, "a")
	require.NoError(t, err)
	require.Equal(t, []string{"b", "c"}, voterNames)
}
