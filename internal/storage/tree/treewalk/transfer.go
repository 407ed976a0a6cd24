package treewalk

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// UnsharedObjects holds object names in ascending order.
type UnsharedObjects struct {
	Trees []string
	// UndoLogs has the objects that only the undo of a deletion needs, as far as damage does not hide them.
	UndoLogs []string
}

// ListAll returns a new slice.
func (u UnsharedObjects) ListAll() []string { return slices.Concat(u.Trees, u.UndoLogs) }

// ListUnsharedObjects returns the objects in which roots[i] reaches a blob that bases[i] does not. It reads the bases from baseObjects.
// With an error for damage, it returns the objects of the other ranges too.
func (s *Walker) ListUnsharedObjects(ctx context.Context, roots, bases [][]byte, baseObjects objectstore.Store) (UnsharedObjects, error) {
	baseStore := *s
	baseStore.Blobs.Objects, baseStore.Cache = baseObjects, nil
	var trees, undoLogs GarbageHints
	treeWalk := NewDifferenceWalk(ctx, s, &baseStore, trees.AddObjectOf)
	undoWalk := NewDifferenceWalk(ctx, s, &baseStore, undoLogs.AddObjectOf)
	treeErrors := make([]error, len(roots))
	err := s.Executor.ForEach(len(roots), treeload.MaxConcurrentRanges, func(index int) error {
		if _, treeErrors[index] = treeWalk.visitRoot(roots[index], bases[index]); treeErrors[index] != nil {
			return ignoreDamage(treeErrors[index])
		}
		return undoWalk.visitUndoLog(roots[index], bases[index])
	})
	err = cmp.Or(err, cmp.Or(treeErrors...))
	for name := range trees.objects {
		delete(undoLogs.objects, name)
	}
	return UnsharedObjects{slices.Sorted(maps.Keys(trees.objects)), slices.Sorted(maps.Keys(undoLogs.objects))}, err
}

// ListPendingObjects returns the objects with the marks and the deferred mutations of roots, which ListUnsharedObjects omits.
func (s *Walker) ListPendingObjects(ctx context.Context, roots [][]byte) (names []string, _ error) {
	loader := s.NewLoader(ctx)
	for _, encoded := range roots {
		root, err := treeformat.ParseRoot(encoded)
		if err != nil {
			return nil, err
		}
		blobs, err := loader.LoadDeferredList(&root)
		if err != nil {
			return nil, err
		}
		names = append(names, root.Marks.Object, root.Deferred.Object)
		for _, blob := range blobs {
			names = append(names, blob.Object)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" }), nil
}

// ReadObject returns a whole object that Flush or Copy wrote.
// Its header and its index need not be intact, because no query reads them.
func (s *Walker) ReadObject(ctx context.Context, name string) ([]byte, error) {
	data, damage := s.readThroughIndex(ctx, name)
	if !series.HasCode(damage, series.CodeDataLoss) {
		return data, damage
	}
	for info, err := range s.Blobs.Objects.List(ctx, name) {
		if err != nil {
			return nil, err
		}
		if info.Name == name {
			return s.Blobs.ReadRange(ctx, &treeformat.Pointer{Object: name, Length: uint32(info.Size)})
		}
	}
	return nil, damage
}

// readThroughIndex takes the size of an object from its header.
func (s *Walker) readThroughIndex(ctx context.Context, name string) ([]byte, error) {
	header := treeformat.Pointer{Object: name, Length: uint32(treeformat.ObjectHeaderBytes)}
	data, err := s.Blobs.ReadRange(ctx, &header)
	if err != nil {
		return nil, err
	}
	index, err := treeformat.ParseObjectHeader(name, data)
	if err != nil {
		return nil, blobio.NewCorruptionError(&header, err)
	}
	// Of several object stores, this prefers one whose whole copy is intact.
	whole := treeformat.Pointer{Object: name, Length: uint32(treeformat.ComputeObjectBytes(&index))}
	if data, err := s.Blobs.ReadRange(objectstore.WithCheck(ctx, wire.HasChecksum), &whole); !series.HasCode(err, series.CodeDataLoss) {
		return data, err
	}
	return s.Blobs.ReadRange(ctx, &treeformat.Pointer{Object: name, Length: uint32(index.GetEnd())}) // It has no trailer.
}
