//go:build e2e

package etcdmember

import (
	"context"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// A follower applies its removal only if the commit reaches it, so the test removes the leader.
func TestRemovedMemberRefusesStatusRequests(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	startMembers(t, configs...)
	var leader Config
	require.Eventually(t, func() bool {
		for _, config := range configs {
			response, err := connectClient(t, config).Status(t.Context(), config.ClientListen)
			if err == nil && response.Leader == response.Header.GetMemberId() {
				leader = config
				return true
			}
		}
		return false
	}, time.Minute, retryDelay)

	maintenance := etcdserverpb.NewMaintenanceClient(connectClient(t, leader).ActiveConnection())
	errs := make([]error, 4)
	var polling sync.WaitGroup
	defer polling.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index := range errs {
		polling.Go(func() {
			for errs[index] == nil {
				_, errs[index] = maintenance.Status(ctx, &etcdserverpb.StatusRequest{})
			}
		})
	}
	_, err := Remove(ctx, connectClient(t, leader), leader.Name)
	require.NoError(t, err)
	polling.Wait()
	for _, err := range errs {
		require.Equal(t, rpctypes.ErrStopped, rpctypes.Error(err))
	}
}

func TestRemoveRefusesExternalEtcd(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b")
	for _, config := range configs {
		settings := embed.NewConfig()
		settings.Name, settings.Dir, settings.ZapLoggerBuilder = config.Name, config.DataDirectory, embed.NewZapLoggerBuilder(zap.NewNop())
		settings.ListenClientUrls = []url.URL{{Scheme: "http", Host: config.ClientListen}}
		settings.ListenPeerUrls = []url.URL{{Scheme: "http", Host: config.PeerListen}}
		settings.AdvertiseClientUrls, settings.AdvertisePeerUrls = settings.ListenClientUrls, settings.ListenPeerUrls
		settings.InitialCluster = "a=http://" + config.Peers["a"] + ",b=http://" + config.Peers["b"]
		member, err := embed.StartEtcd(settings)
		require.NoError(t, err)
		t.Cleanup(func() { abortEtcd(member) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := connectClient(t, configs[0])
	require.Eventually(t, func() bool {
		members, err := listMembers(newRequestContext(ctx), client)
		return err == nil && len(listAnsweringEndpoints(ctx, client, members)) == len(configs)
	}, time.Minute, retryDelay)

	_, err := Remove(ctx, client, "b")
	require.ErrorContains(t, err, "external etcd")
	members, err := listMembers(ctx, client)
	require.NoError(t, err)
	require.Len(t, members, len(configs))
}
