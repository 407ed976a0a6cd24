package simulation

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/test/simulation/network"
)

func (c *Cluster) createUnfinalizedCluster() {
	config := &pb.ClusterConfig{
		FormatVersion: uint32(cluster.OldestServedFormatVersion), Id: c.random.Uint64(), RangeCount: uint32(c.Settings.RangeCount),
	}
	c.Etcd.PutKey("/phasordb/state/cluster", string(pb.Marshal(config)))
}

// finalizeUpgrade raises the format version beside the script, unless it is the newest.
func (c *Cluster) finalizeUpgrade() bool {
	if c.GetState().Permits(cluster.NewestFormatVersion) {
		return false
	}
	finalize := func(ctx context.Context, endpoint *network.Endpoint) error {
		store := c.openConfigStore(endpoint)
		if err := store.Load(ctx); err != nil {
			return err
		}
		return store.RaiseFormatVersion(ctx, cluster.NewestFormatVersion)
	}
	c.startOperation(func() { _ = c.runCommand("finalize", commandTimeout, finalize) }) // Other faults can prevent it.
	return true
}
