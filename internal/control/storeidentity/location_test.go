package storeidentity

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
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

const originalStoreURL = "s3://original/data"

// checkIncompleteCopyIsRefused flushes two streams in turn, and starts a node at copyURL on a copy without missingObject.
func checkIncompleteCopyIsRefused(t *testing.T, copyURL, missingObject string, recordedURLs ...string) error {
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
	node.dependencies.Locations, node.dependencies.LocationDigest = locations, DigestLocation(copyURL)
	if err := node.Attempt(t.Context()); err == nil {
		return fmt.Errorf("a copy without %s was accepted", missingObject)
	} else if !errors.Is(err, ErrWrongStore) {
		return err
	}
	return nil
}

func TestKnownIssueIncompleteCopyAtTheSameURL(t *testing.T) {
	require.NoError(t, checkIncompleteCopyIsRefused(t, "s3://copy/data", "last-0", originalStoreURL))
	expectedfailure.RequireFailure(t, checkIncompleteCopyIsRefused(t, originalStoreURL, "last-0", originalStoreURL), "was accepted")
}

func TestCopyWithoutAnObjectBelowTheRootsIsRefused(t *testing.T) {
	require.NoError(t, checkIncompleteCopyIsRefused(t, "s3://copy/data", "first-0", originalStoreURL))
}

// No location is recorded before the first start after an upgrade from a release before 0.4.0.
func TestKnownIssueIncompleteCopyWithoutALocation(t *testing.T) {
	expectedfailure.RequireFailure(t, checkIncompleteCopyIsRefused(t, "s3://copy/data", "last-0"), "was accepted")
}
