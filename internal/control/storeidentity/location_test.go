package storeidentity

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

type memoryLocations map[string]bool

func (m memoryLocations) ListStoreLocations(context.Context) ([]string, error) {
	return slices.Sorted(maps.Keys(m)), nil
}

func (m memoryLocations) AddStoreLocation(_ context.Context, digest string, obsolete []string) error {
	m[digest] = true
	for _, previous := range obsolete {
		delete(m, previous)
	}
	return nil
}

func TestMissingRootIsAcceptedOnlyAtTheLocationThatTheClusterUses(t *testing.T) {
	c, complete := newTestCluster(t)
	locations := memoryLocations{}
	confirmStore := func(storeURL string, objects objectstore.Store) error {
		node := c.addNode(1, objects)
		node.dependencies.Locations, node.dependencies.LocationDigest = locations, DigestLocation(storeURL)
		if err := node.Attempt(t.Context()); err != nil {
			return err
		}
		return node.RecordLocation(t.Context())
	}
	name := c.flush(t, complete)
	require.NoError(t, checkpoint.Save(t.Context(), complete, c.state))
	incomplete := copyStore(t, complete)
	require.NoError(t, incomplete.Delete(t.Context(), []string{name}))

	require.NoError(t, confirmStore("s3://first/data", incomplete), "no location is recorded after a restore or an upgrade")
	require.NoError(t, confirmStore("s3://first/data/?timeout=20s", incomplete), "a damaged store needs a node for its repair")
	require.ErrorIs(t, confirmStore("s3://first/data?endpoint=http://other", incomplete), ErrWrongStore)
	require.ErrorIs(t, confirmStore("s3://second/data", incomplete), ErrWrongStore)
	require.NoError(t, confirmStore("s3://second/data", complete))
	require.NoError(t, confirmStore("s3://second/data", incomplete), "damage after the move")
	require.ErrorIs(t, confirmStore("s3://first/data", incomplete), ErrWrongStore, "an interrupted move back")
}
