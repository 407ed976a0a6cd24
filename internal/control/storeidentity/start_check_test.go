package storeidentity

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

// countedCluster has a partial mirror, and counts the listings and the bytes that a check reads.
type countedCluster struct {
	objectstore.Store
	state                   *cluster.State
	listingCount, readBytes int
}

func (c *countedCluster) Snapshot() *cluster.State {
	partial := c.state.Clone()
	partial.IsPartial, partial.Writers = true, nil
	return partial
}

func (c *countedCluster) ReadState(context.Context) (*cluster.State, error) {
	c.listingCount++
	return c.state, nil
}

func (c *countedCluster) readVersion(context.Context) (*cluster.State, error) {
	return &cluster.State{Revision: c.state.Revision, Writers: c.state.Writers, Checkpointed: c.state.Checkpointed}, nil
}

func (c *countedCluster) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	c.readBytes += length
	return c.Store.ReadAt(ctx, name, offset, length)
}

func TestStartOfALargeClusterReadsRangesOnlyIfTheVersionsDisagree(t *testing.T) {
	saved := cluster.NewState(7, 65536)
	saved.Revision, saved.Writers = 100, cluster.VersionVector{1: 90, 2: 100}
	for index, r := range saved.Ranges {
		saved.Ranges[index] = r.Transfer(1, 0)
	}
	objects := memory.New()
	require.NoError(t, checkpoint.NewChain(task.System, objects).Save(t.Context(), saved))
	for name, test := range map[string]struct {
		change              func(*cluster.State)
		isListed, isRefused bool
	}{
		"etcd has later changes":     {func(s *cluster.State) { s.Revision, s.Writers[3], s.Checkpointed.Revision = 120, 120, 100 }, false, false},
		"etcd was rolled back":       {func(s *cluster.State) { s.Revision, s.Writers[2] = 95, 95 }, true, true},
		"it has advanced since then": {func(s *cluster.State) { s.Revision, s.Writers[2], s.Writers[3] = 200, 95, 200 }, true, true},
		"another restore":            {func(s *cluster.State) { s.GenerationID = 5 }, true, true},
		"a later generation":         {func(s *cluster.State) { s.Generation = 1 }, true, true},
		"another cluster":            {func(s *cluster.State) { s.ClusterID = 8 }, true, true},
		"the store lacks the head":   {func(s *cluster.State) { s.Revision, s.Writers[3], s.Checkpointed.Revision = 120, 120, 110 }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := &countedCluster{Store: objects, state: saved.Clone()}
			test.change(c.state)
			dependencies := (&testCluster{state: c.state}).makeDependencies(objects)
			dependencies.ConfigStore = c
			err := CheckStoreAtStart(t.Context(), dependencies, c, c.readVersion)
			if test.isRefused {
				require.ErrorIs(t, err, ErrWrongStore)
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, test.isListed, c.listingCount > 0)
			if !test.isListed {
				require.LessOrEqual(t, c.readBytes, 64<<10)
			}
		})
	}
}
