package tree

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// refusingStore fails each read of the object refusedName.
type refusingStore struct {
	objectstore.Store
	refusedName string
}

func (s refusingStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if name == s.refusedName {
		return nil, os.ErrPermission
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

func TestMarksOfARoot(t *testing.T) {
	expected := []byte("marks")
	start := func(t *testing.T) (r *testRange, object string) {
		r = newTestRange(t, defaultShape)
		update := RangeUpdate{Range: 7, Epoch: 1, EncodeMarks: func(func() ([]byte, error)) ([]byte, error) { return expected, nil }}
		roots, err := r.store.Flush(t.Context(), "journal/0", []RangeUpdate{update})
		require.NoError(t, err)
		r.state.Root = roots[0]
		r.write(testIDs[0], series.Points{Times: []int64{1}, Values: []float64{1}})
		r.flush(Maintenance{})
		root, err := treeformat.ParseRoot(r.state.Root)
		require.NoError(t, err)
		return r, root.Marks.Object
	}
	t.Run("ReachableAndRelocated", func(t *testing.T) {
		r, object := start(t)
		getRoots := func(uint32) [][]byte { return [][]byte{r.state.Root} }
		indexes := readAllIndexes(t, r.store)
		usages, err := r.store.MeasureUsage(t.Context(), indexes, getRoots, func(treewalk.Usage) bool { return false })
		require.NoError(t, err)
		for position, usage := range usages {
			require.False(t, usage.IsUnreachable(), indexes[position].Name)
		}
		relocation, err := r.store.PlanRelocation(t.Context(), []string{object})
		require.NoError(t, err)
		r.flush(Maintenance{Relocation: relocation})
		require.NoError(t, r.objects.Delete(t.Context(), []string{object}))
		actual, err := r.store.ReadMarks(t.Context(), r.state.Root)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
	t.Run("VerificationReadsThem", func(t *testing.T) {
		r, object := start(t)
		store := NewStore(refusingStore{r.objects, object}, 0)
		require.ErrorContains(t, store.VerifyRange(t.Context(), 7, r.state.Root, new(Verification)), os.ErrPermission.Error())
	})
	t.Run("LossAffectsNoTree", func(t *testing.T) {
		r, object := start(t)
		require.NoError(t, r.objects.Delete(t.Context(), []string{object}))
		_, err := r.store.ReadMarks(t.Context(), r.state.Root)
		require.True(t, series.HasCode(err, series.CodeDataLoss), "%v", err)
		r.flush(Maintenance{})
		require.Empty(t, r.verify().Damages)
	})
}
