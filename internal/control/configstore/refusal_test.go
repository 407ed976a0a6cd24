package configstore

import (
	"context"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/phasordb/phasordb/internal/cluster"
)

// startLimitedStore is startTestStore on an etcd with a lower --max-txn-ops and --max-request-bytes.
func startLimitedStore(t *testing.T, rangeCount int) (testStore, context.Context) {
	settings, loopback := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	settings.Dir, settings.LogLevel, settings.UnsafeNoFsync = t.TempDir(), "fatal", true
	settings.ListenClientUrls, settings.AdvertiseClientUrls, settings.ListenPeerUrls, settings.AdvertisePeerUrls = loopback, loopback, loopback, loopback
	settings.InitialCluster, settings.EnableGRPCGateway = settings.InitialClusterFromName(settings.Name), false
	settings.MaxTxnOps, settings.MaxRequestBytes = 16, 32<<10
	member, err := embed.StartEtcd(settings)
	require.NoError(t, err)
	t.Cleanup(member.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return createTestCluster(t, member, rangeCount), ctx
}

func TestTakeoverThatEtcdRefusesIsCommittedInParts(t *testing.T) {
	const rangeCount = 40
	s, ctx := startLimitedStore(t, rangeCount)
	var creations []cluster.Step
	for offset := range cluster.JournalID(rangeCount) {
		creations = append(creations, cluster.Step{Journal: &cluster.Journal{ID: 3 + offset}})
	}
	require.NoError(t, s.Commit(ctx, s.Snapshot(), creations))
	s.update(cluster.BeginSeal(1))

	state, err := s.Update(ctx, func(state *cluster.State) ([]cluster.Step, error) {
		steps, err := cluster.DecideEnd(1, 9)(state)
		for _, r := range state.Ranges {
			if target := 3 + cluster.JournalID(r.Index); r.Owner == 1 {
				steps = append(steps, cluster.Step{Guards: []*cluster.Journal{state.Journals[target]}, Range: r.Transfer(target, 9)})
			}
		}
		require.True(t, state.Journals[1].State == cluster.Sealed || state.Ranges[0].Owner == 1, "a transfer has preceded the end")
		return steps, err
	})
	require.NoError(t, err)
	require.False(t, state.OwnsRanges(1))
}

func TestStepThatEtcdRefusesBlocksNoOther(t *testing.T) {
	s, ctx := startLimitedStore(t, 1)
	for index, nameBytes := range []int{64 << 10, 1 << 20} {
		id := cluster.JournalID(3 + index)
		steps := []cluster.Step{{Journal: &cluster.Journal{ID: 9, Node: strings.Repeat("a", nameBytes)}}, {Journal: &cluster.Journal{ID: id}}}
		require.NoError(t, s.Commit(ctx, s.Snapshot(), steps))
		_, err := s.WaitUntil(ctx, func(state *cluster.State) bool { return state.IsOpen(id) })
		require.NoError(t, err)
	}
}
