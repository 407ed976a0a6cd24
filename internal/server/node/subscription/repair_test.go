package subscription

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

func (r *testRange) parseRoot() *treeformat.RangeRoot {
	root, err := treeformat.ParseRoot(r.root)
	require.NoError(r.t, err)
	return &root
}

// invertBlob damages blob, or restores it if it is called again.
func (r *testRange) invertBlob(blob treeformat.Pointer) {
	for info, err := range r.objects.List(r.t.Context(), blob.Object) {
		require.NoError(r.t, err)
		if info.Name != blob.Object {
			continue
		}
		data, err := r.objects.ReadAt(r.t.Context(), info.Name, 0, int(info.Size))
		require.NoError(r.t, err)
		for offset := range blob.Length {
			data[blob.Offset+offset] ^= 0xff
		}
		require.NoError(r.t, r.objects.Put(r.t.Context(), info.Name, data))
	}
}

// flushDeferring stores the unflushed mutations beside the trees.
func (r *testRange) flushDeferring() {
	root := r.parseRoot()
	for _, blob := range []treeformat.Pointer{root.Catalog, root.CatalogCopy} {
		r.invertBlob(blob)
		defer r.invertBlob(blob)
	}
	r.beginFlush()()
}

func (r *testRange) dropDamagedBlob(blob treeformat.Pointer) {
	r.invertBlob(blob)
	verified := new(tree.Verification)
	require.NoError(r.t, r.trees.VerifyRange(r.t.Context(), 0, r.root, verified))
	require.NotEmpty(r.t, verified.Damages)
	defer r.log.Suspend(0)()
	r.flushCount++
	roots, err := r.trees.Flush(r.t.Context(), fmt.Sprint("0000000000000001/", r.flushCount), []tree.RangeUpdate{{
		RangeState: tree.RangeState{Root: r.root}, Maintenance: tree.Maintenance{DropsDamage: verified},
		Stamp: r.log.takeStamp(),
	}})
	require.NoError(r.t, err)
	r.root = roots[0]
}

func (r *testRange) findDeferredBlob() treeformat.Pointer {
	blobs, err := r.trees.NewLoader(r.t.Context()).LoadDeferredList(r.parseRoot())
	require.NoError(r.t, err)
	require.Len(r.t, blobs, 1)
	return blobs[0].Pointer
}

func (r *testRange) requireExpiredStamp(after stamp.Stamp) {
	_, err := r.trees.ResolveStamp(r.t.Context(), r.root, after)
	require.True(r.t, series.HasCode(err, series.CodeNotFound), "error: %v", err)
}

func (r *testRange) appendPoint(stream series.Stream, time int64) {
	points := series.Points{Times: []int64{time}, Values: []float64{2}}
	r.commit(stream, newWrite(nil, points).mutation, func(buffer *memtable.Buffer) { buffer.Append(points.Times, points.Values) })
}

func TestMirrorRevertsTheMutationsOfADroppedDeferredBlob(t *testing.T) {
	// The repair also gives up the older points from the first to the last time that the blob has changed.
	for name, test := range map[string]struct {
		mutate   func(*testRange)
		expected content
	}{
		"points": {func(r *testRange) {
			r.appendPoint(testStream, 20)
			r.deleteInterval(testStream, series.Interval{Start: 2, End: 4})
		}, content{"a": makeValues(0, 2, 1)}},
		"deletion of the stream": {func(r *testRange) { r.deleteStream(testStream) }, content{}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) {
				m, other := r.newMirror(series.StreamFilter{}), r.newMirror(series.StreamFilter{Prefix: "other"})
				r.write(testStream, 0, 10, 1)
				r.beginFlush()()
				test.mutate(r)
				r.flushDeferring()
				m.receiveAll()
				r.dropDamagedBlob(r.findDeferredBlob())
				m.receiveAll()
				require.Equal(t, test.expected, m.content)
				other.receiveAll()
				require.Empty(t, other.content)
			})
		})
	}
}

func TestRepairExpiresTheCursorsIfItCannotNameTheChangedStreams(t *testing.T) {
	for name, findBlob := range map[string]func(*testRange) treeformat.Pointer{
		"list":       func(r *testRange) treeformat.Pointer { return r.parseRoot().Deferred },
		"new stream": (*testRange).findDeferredBlob,
	} {
		t.Run(name, func(t *testing.T) {
			runWithRange(t, func(_ *testing.T, r *testRange) {
				r.write(testStream, 0, 10, 1)
				r.beginFlush()()
				r.write(series.Named("new"), 0, 10, 1)
				r.flushDeferring()
				delivered := r.log.takeStamp()
				r.dropDamagedBlob(findBlob(r))
				r.requireExpiredStamp(delivered)
			})
		})
	}
}

func TestDroppedCatalogExpiresOnlyTheCursorsThatPrecedeIt(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		m, other := r.newMirror(series.StreamFilter{}), r.newMirror(series.StreamFilter{Prefix: "other"})
		r.write(testStream, 0, 10, 1)
		earlier := r.log.takeStamp()
		r.beginFlush()()
		m.receiveAll()
		other.receiveAll()
		r.invertBlob(r.parseRoot().CatalogCopy)
		r.dropDamagedBlob(r.parseRoot().Catalog)
		r.write(testStream, 20, 21, 2)
		m.receiveAll()
		require.Equal(t, content{"a": makeValues(20, 21, 2)}, m.content)
		other.receiveAll()
		require.Empty(t, other.content)
		r.requireExpiredStamp(earlier)
	})
}

func TestDroppedMetadataListExpiresTheCursors(t *testing.T) {
	runWithRange(t, func(_ *testing.T, r *testRange) {
		r.write(testStream, 0, 10, 1)
		r.beginFlush()()
		delivered := r.log.takeStamp()
		r.invertBlob(*r.parseRoot().LocateMetadataCopy())
		r.dropDamagedBlob(r.parseRoot().Metadata)
		r.requireExpiredStamp(delivered)
	})
}
