package tree

import (
	"bytes"
	"context"
	"testing"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// damagedBlobStore inverts the first byte of one blob in every read.
type damagedBlobStore struct {
	objectstore.Store
	blob treeformat.Pointer
}

func (d damagedBlobStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := d.Store.ReadAt(ctx, name, offset, length)
	if index := int64(d.blob.Offset) - offset; name == d.blob.Object && index >= 0 && index < int64(len(data)) {
		data = bytes.Clone(data)
		data[index] ^= 0xff
	}
	return data, err
}

func TestDropsDamageKeepsEverythingThatIsReadable(t *testing.T) {
	const pointCount = 2 * 4 * framesPerFlush
	ctx, objects := t.Context(), memory.New()
	f := newFleet(t, objects, 2)
	f.updates = f.updates[:1]
	for range 4 {
		f.writeFrames(framesPerFlush)
		f.flush()
	}
	root, _ := treeformat.ParseRoot(f.updates[0].Root)
	top := openFleetStream(t, f.store, f.updates[0].Root).Tops[0]
	nodes, _ := f.store.NewLoader(ctx).LoadChildren(&top)
	leaves, _ := f.store.NewLoader(ctx).LoadChildren(&nodes[0])
	for name, test := range map[string]struct {
		blob, secondCopy treeformat.Pointer
		lostPoints       uint64
		losesNames       bool
	}{
		"nothing":  {},
		"leaf":     {leaves[0].Pointer, treeformat.Pointer{}, leaves[0].Count, false},
		"node":     {nodes[1].Pointer, treeformat.Pointer{}, nodes[1].Count, false},
		"top":      {top.Pointer, treeformat.Pointer{}, top.Count, false},
		"catalog":  {root.Catalog, root.CatalogCopy, pointCount, false},
		"metadata": {root.Metadata, *root.LocateMetadataCopy(), 0, true},
	} {
		store := NewStore(damagedBlobStore{damagedBlobStore{objects, test.blob}, test.secondCopy}, 0)
		var damaged treewalk.Verification
		if err := store.VerifyRange(ctx, 0, f.updates[0].Root, &damaged); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		roots, err := store.Flush(ctx, name, []RangeUpdate{{RangeState: f.updates[0].RangeState, Maintenance: Maintenance{DropsDamage: &damaged}}})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var result treewalk.Verification
		if err := store.VerifyRange(ctx, 0, roots[0], &result); err != nil || len(result.Damages) > 0 || result.PointCount != pointCount-test.lostPoints {
			t.Errorf("%s: verification is %+v with the error %v, expected %d points", name, result, err, pointCount-test.lostPoints)
		}
		streams, err := store.ListStreams(ctx, treeread.RangeState{Root: roots[0]}, func(stream series.Stream) bool { return (stream.Name == "") == test.losesNames })
		if err != nil || len(streams) != 2 {
			t.Errorf("%s: streams are %v with the error %v, expected 2 with losesNames=%t", name, streams, err, test.losesNames)
		}
	}
}
