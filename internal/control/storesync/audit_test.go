package storesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// That is the state after a restore from a store that was absent.
func TestJoinCopiesTheAuditEntriesThatOnlyTheJoiningStoreHas(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const name = "audit/absence"
		f, _ := newFixture(t, createMemoryVolume, true)
		require.NoError(t, f.target.Put(t.Context(), name, []byte("deletion")))
		stop := f.startJoins()
		defer stop()
		f.waitForTarget(func(store cluster.Store) bool { return store.State == cluster.StoreSynchronized })
		actual, err := objectstore.ReadWhole(t.Context(), f.source, name)
		require.NoError(t, err)
		require.Equal(t, "deletion", string(actual))
	})
}
