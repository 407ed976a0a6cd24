package storeidentity

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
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
		node.dependencies.Locations, node.dependencies.Stores = locations, c.makeStores(objects, DigestLocation(storeURL))
		if err := node.Attempt(t.Context(), time.Minute); err != nil {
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

func TestEmptyVolumeReceivesNoLocationObject(t *testing.T) {
	c, _ := newTestCluster(t)
	empty := memory.New()
	member := c.makeStores(empty, "digest").ListMembers()[0]
	require.ErrorIs(t, RecordLocation(t.Context(), memoryLocations{}, c.state, member, nil), storeset.ErrOutdated)
	actual, err := objectstore.ListAll(t.Context(), empty, "")
	require.NoError(t, err)
	require.Empty(t, actual)
}

const originalStoreURL = "s3://original/data"

// confirmIncompleteCopy flushes two streams in turn, and starts a node at copyURL on a copy without missingObject.
func confirmIncompleteCopy(t *testing.T, copyURL, missingObject string, recordedURLs ...string) error {
	c, complete := newTestCluster(t)
	for _, name := range []string{"first", "last"} {
		buffer, stream := new(memtable.Buffer), series.Named(name)
		buffer.Describe(stream)
		for timestamp := range int64(1000) {
			buffer.AppendPoint(timestamp, float64(timestamp))
		}
		state := tree.RangeState{Root: c.state.Ranges[0].Root, Deltas: map[series.StreamID][]memtable.Delta{stream.ID: {buffer.Snapshot()}}}
		roots, err := tree.NewStore(complete, 0).Flush(t.Context(), name, []tree.RangeUpdate{{RangeState: state}})
		require.NoError(t, err)
		c.state.Ranges[0].Root = roots[0]
		c.state.Revision++
	}
	require.NoError(t, checkpoint.Save(t.Context(), complete, c.state))
	incomplete := copyStore(t, complete)
	require.NoError(t, incomplete.Delete(t.Context(), []string{missingObject}))
	require.True(t, series.HasCode(tree.NewPresenceCheck(incomplete).CheckChanges(t.Context(), c.state.Ranges[0].Root, nil), series.CodeDataLoss))

	node, locations := c.addNode(1, incomplete), memoryLocations{}
	for _, recorded := range recordedURLs {
		locations[DigestLocation(recorded)] = true
	}
	node.dependencies.Locations, node.dependencies.Stores = locations, c.makeStores(incomplete, DigestLocation(copyURL))
	return node.Attempt(t.Context(), time.Minute)
}

func TestIncompleteCopy(t *testing.T) {
	t.Run("refused at a new URL", func(t *testing.T) {
		for _, missingObject := range []string{"first-0", "last-0"} {
			require.ErrorIs(t, confirmIncompleteCopy(t, "s3://copy/data", missingObject, originalStoreURL), ErrWrongStore)
		}
	})
	// Neither differs from a damaged original, which only a running node can repair.
	t.Run("accepted at the same URL", func(t *testing.T) {
		require.NoError(t, confirmIncompleteCopy(t, originalStoreURL, "last-0", originalStoreURL))
	})
	t.Run("accepted without a recorded location", func(t *testing.T) {
		require.NoError(t, confirmIncompleteCopy(t, "s3://copy/data", "last-0"))
	})
}
