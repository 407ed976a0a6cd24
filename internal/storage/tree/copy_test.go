package tree

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// flushRandomly applies and flushes some mutations of both test streams.
func (r *testRange) flushRandomly(g *generator) {
	for range 24 {
		r.mutateRandomly(g, testIDs[g.IntN(2)])
		if g.IntN(6) == 0 {
			r.flush(Maintenance{})
		}
	}
	r.flush(Maintenance{})
}

// listBlobs returns every blob of the live trees of root.
func (r *testRange) listBlobs(encodedRoot []byte) map[treeformat.Pointer]bool {
	root, err := treeformat.ParseRoot(encodedRoot)
	require.NoError(r, err)
	l, blobs := r.store.NewLoader(r.Context()), map[treeformat.Pointer]bool{root.Catalog: true, root.CatalogCopy: true, root.Metadata: true}
	streams, err := l.LoadCatalog(&root)
	require.NoError(r, err)
	var unvisited []treeformat.Entry
	for _, stream := range streams {
		unvisited = append(unvisited, stream.Tops...)
	}
	for ; len(unvisited) > 0; unvisited = unvisited[1:] {
		blobs[unvisited[0].Pointer] = true
		if unvisited[0].Height > 0 {
			children, err := l.LoadChildren(&unvisited[0])
			require.NoError(r, err)
			unvisited = append(unvisited, children...)
		}
	}
	return blobs
}

func TestCopyHoldsExactlyTheSelectionInItsOwnObjects(t *testing.T) {
	runSeeds(t, func(r *testRange, g *generator) {
		for round := range 3 {
			r.flushRandomly(g)
			selection := CopySelection{func(stream series.Stream) bool { return stream.ID == testIDs[0] }, g.pickInterval()}
			if selection.Interval.Start == selection.Interval.End {
				selection.Interval = series.AllTime
			}
			copies, cost, err := r.store.Copy(r.Context(), fmt.Sprint("copy/", round), [][]byte{r.state.Root}, selection)
			require.NoError(r, err)
			if r.models[testIDs[0]] == nil {
				copied, err := treeformat.ParseRoot(copies[0])
				require.NoError(r, err)
				require.Equal(r, treeformat.RangeRoot{RangeIndex: copied.RangeIndex, Version: r.getVersion()}, copied)
				continue
			}
			expected := selectPoints(r.models[testIDs[0]].getPoints(), selection.Interval)
			reader, err := r.store.OpenStream(r.Context(), treeread.RangeState{Root: copies[0]}, testIDs[0])
			require.NoError(r, err)
			checkRaw(r, reader, series.AllTime, expected)
			checkVersions(r, reader, selection.Interval, r.models[testIDs[0]])

			var verified treewalk.Verification
			require.NoError(r, r.store.VerifyRange(r.Context(), 7, copies[0], &verified))
			require.Empty(r, verified.Damages)
			require.Equal(r, []uint64{1, uint64(len(expected.Times))}, []uint64{verified.StreamCount, cost.PointCount})
			for name := range verified.ReachableBytes {
				require.True(r, strings.HasPrefix(name, "copy/"), name)
			}
		}
	})
}

func TestDeletionBeforeAnEmptyCopyIsNoChange(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeRamp(0, 10))
	r.flush(Maintenance{})
	r.deleteStream(id)
	r.flush(Maintenance{})
	copies, _, err := r.store.Copy(t.Context(), "copy", [][]byte{r.state.Root}, CopySelection{func(series.Stream) bool { return true }, series.AllTime})
	require.NoError(t, err)
	since, err := GetVersion(copies[0])
	require.NoError(t, err)
	_, changed := r.openChanges(id, since)
	require.Empty(t, changed)
}

func TestDifferenceMatchesFullWalksOfBothRoots(t *testing.T) {
	runSeeds(t, func(r *testRange, g *generator) {
		for range 3 {
			earlier := r.state.Root
			r.flushRandomly(g)
			for _, roots := range [][2][]byte{{earlier, r.state.Root}, {r.state.Root, earlier}} {
				var expectedBytes uint64
				isInBase := r.listBlobs(roots[1])
				for blob := range r.listBlobs(roots[0]) {
					if !isInBase[blob] {
						expectedBytes += uint64(blob.GetStoredBytes())
					}
				}
				actual, err := r.store.MeasureDifference(r.Context(), roots[0], roots[1])
				require.NoError(r, err)
				require.Equal(r, expectedBytes, actual.SizeBytes)
			}
		}
	})
}
