package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

type slowPeer struct {
	peer.Replica
	statusDelay, fetchDelay time.Duration
}

func (s slowPeer) GetReplicaStatus(ctx context.Context, request *pb.GetReplicaStatusRequest) (*pb.ReplicaStatus, error) {
	if !task.System.Sleep(ctx, s.statusDelay) {
		return nil, ctx.Err()
	}
	return s.Replica.GetReplicaStatus(ctx, request)
}

func (s slowPeer) Fetch(ctx context.Context, request *pb.FetchRequest, send func(*pb.ReplicationEntry) error) error {
	if !task.System.Sleep(ctx, s.fetchDelay) {
		return ctx.Err()
	}
	return s.Replica.Fetch(ctx, request, send)
}

func TestRepairWaitsForASlowPeerOnlyIfNoOtherHasTheRecords(t *testing.T) {
	const delay = 1500 * time.Millisecond
	for name, test := range map[string]struct {
		slow        slowPeer
		holderCount int
		expected    time.Duration
	}{
		"slow network": {slowPeer{statusDelay: delay, fetchDelay: delay}, 2, 0},
		"slow disk":    {slowPeer{fetchDelay: delay}, 2, quickRepairTimeout},
		"only copy":    {slowPeer{statusDelay: delay, fetchDelay: delay}, 1, quickRepairTimeout + delay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, replicas := startGroup(t)
				for _, holder := range replicas[:test.holderCount] {
					require.NoError(t, g.storeRecord(holder))
				}
				test.slow.Replica = replicas[0].Replica
				g.replicas.Store("0", test.slow)
				g.commit(cluster.BeginSeal(journalID))
				_, err := g.Update(t.Context(), cluster.DecideEnd(journalID, 1))
				require.NoError(t, err)
				time.Sleep(repairInterval + test.expected)
				synctest.Wait()
				require.Positive(t, replicas[2].store.GetStatus().Journals[0].Bytes)
				require.Empty(t, replicas[2].store.ListRepairs())
			})
		})
	}
}
