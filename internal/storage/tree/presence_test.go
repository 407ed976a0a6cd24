package tree

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// incompleteStore lacks one object.
type incompleteStore struct {
	objectstore.Store
	missingName string
}

func (s incompleteStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if name == s.missingName {
		return nil, objectstore.ErrNotFound
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

func TestPresenceCheckFindsEachMissingObjectThatTheBaseDoesNotReach(t *testing.T) {
	runSeeds(t, func(r *testRange, g *generator) {
		flushMutations := func() {
			for range 3 {
				for range 6 {
					r.mutateRandomly(g, testIDs[g.IntN(2)])
				}
				r.flush(Maintenance{})
			}
		}
		flushMutations()
		base, baseObjects := r.state.Root, r.verify().ReachableBytes
		flushMutations()
		reachableObjects := r.verify().ReachableBytes
		require.NoError(r, r.objects.Delete(r.Context(), []string{r.parseRoot().CatalogCopy.Object})) // The next test covers that copy.
		for _, info := range listObjects(r, r.objects) {
			if baseObjects[info.Name] == 0 {
				err := NewPresenceCheck(incompleteStore{r.objects, info.Name}).CheckChanges(r.Context(), r.state.Root, base)
				require.Equal(r, reachableObjects[info.Name] > 0, series.HasCode(err, series.CodeDataLoss), "object %s: %v", info.Name, err)
			}
		}
	})
}

func TestPresenceCheckAcceptsTheSecondCopyOfACatalogUnlessATreeIsMissing(t *testing.T) {
	r := newTestRange(t, defaultShape)
	checkWithoutFirstCopy := func(base []byte) error {
		return NewPresenceCheck(incompleteStore{r.objects, r.parseRoot().Catalog.Object}).CheckChanges(t.Context(), r.state.Root, base)
	}
	r.write(testIDs[0], makeRamp(0, 20))
	r.flushDeferring()
	base := r.state.Root
	require.True(t, series.HasCode(checkWithoutFirstCopy(base), series.CodeDataLoss), "the object also has the top of the tree")

	r.describe(testIDs[0], "name")
	r.flushDeferring()
	require.NoError(t, checkWithoutFirstCopy(r.state.Root))
	require.NoError(t, checkWithoutFirstCopy(base), "the base is one flush behind")

	require.NoError(t, r.objects.Delete(t.Context(), []string{r.parseRoot().CatalogCopy.Object}))
	require.True(t, series.HasCode(checkWithoutFirstCopy(r.state.Root), series.CodeDataLoss), "both copies are missing")
}

// truncatedStore has only the header of one object.
type truncatedStore struct {
	objectstore.Store
	truncatedName string
}

func (s truncatedStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if name == s.truncatedName && offset+int64(length) > int64(treeformat.ObjectHeaderBytes) {
		return nil, objectstore.ErrOutOfRange
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

func TestCheckOfACopyFindsEachMissingOrTruncatedObjectOfATreeOrAnUndoLog(t *testing.T) {
	runSeeds(t, func(base *testRange, g *generator) {
		r := &undoRange{testRange: base, isUndone: map[series.DeletionID]bool{}}
		r.version1FlushCount = 0
		for range 3 {
			for range 8 {
				r.mutate(g)
			}
			r.flush(Maintenance{})
			r.collectGarbage()
		}
		require.NoError(r, NewPresenceCheck(r.objects).CheckCopy(r.Context(), r.state.Root, nil))
		needed, err := r.store.ListUnsharedObjects(r.Context(), [][]byte{r.state.Root}, [][]byte{nil}, r.objects)
		require.NoError(r, err)
		root := r.parseRoot()
		for _, name := range needed.ListAll() {
			if name == root.Catalog.Object || name == root.CatalogCopy.Object { // Either suffices.
				continue
			}
			for _, copied := range []objectstore.Store{incompleteStore{r.objects, name}, truncatedStore{r.objects, name}} {
				err := NewPresenceCheck(copied).CheckCopy(r.Context(), r.state.Root, nil)
				require.True(r, series.HasCode(err, series.CodeDataLoss), "object %s in a %T: %v", name, copied, err)
			}
		}
	})
}
