package tree

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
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
