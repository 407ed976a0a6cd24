package tree

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckOfADifferenceFindsTheDamageThatOnlyTheNewRootHas(t *testing.T) {
	runSeeds(t, func(r *testRange, g *generator) {
		ctx, random := r.Context(), rand.New(rand.NewPCG(1, 2))
		var base []byte
		for range 2 {
			base = r.state.Root
			r.flushRandomly(g)
		}
		verifyRoot := func(root []byte) (result Verification) {
			require.NoError(r, r.store.VerifyRange(ctx, 7, root, &result))
			return result
		}
		isReachable := verifyRoot(r.state.Root).ReachableBytes
		for _, name := range slices.Sorted(maps.Keys(isReachable)) {
			intact, err := r.store.ReadObject(ctx, name)
			require.NoError(r, err)
			damaged := bytes.Clone(intact)
			damaged[random.IntN(len(damaged))] ^= 1
			require.NoError(r, r.objects.Put(ctx, name, damaged))
			r.restart()
			actual, err := r.store.FindDamagedObjects(ctx, [][]byte{r.state.Root}, [][]byte{base})
			require.NoError(r, err)
			isLost := losesData(new(verifyRoot(r.state.Root)))
			isExpected := isLost && !losesData(new(verifyRoot(base)))
			if isExpected || !isLost {
				require.Equal(r, isExpected, actual[name] != nil, "object %s", name)
			}
			require.NoError(r, r.objects.Put(ctx, name, intact))
		}
	})
}
