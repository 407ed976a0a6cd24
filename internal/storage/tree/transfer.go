package tree

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// ListUnsharedObjects returns, in ascending order, the objects in which roots[i] reaches
// a blob that bases[i] does not. It reads the bases from baseObjects.
func (s *Store) ListUnsharedObjects(ctx context.Context, roots, bases [][]byte, baseObjects objectstore.Store) ([]string, error) {
	baseStore := *s
	baseStore.objects, baseStore.cache = baseObjects, nil
	var found garbageHints
	walk := newDifferenceWalk(ctx, s, &baseStore, found.addObjectOf)
	err := s.forEach(len(roots), maxConcurrentRanges, func(index int) error {
		_, err := walk.visitRoot(roots[index], bases[index])
		return err
	})
	return slices.Sorted(maps.Keys(found.objects)), err
}

// ReadObject returns a whole object that Flush or Copy wrote.
func (s *Store) ReadObject(ctx context.Context, name string) ([]byte, error) {
	header := pointer{object: name, length: uint32(objectHeaderBytes)}
	data, err := s.readRange(ctx, &header)
	if err != nil {
		return nil, err
	}
	index, err := parseObjectHeader(name, data)
	if err != nil {
		return nil, newCorruptionError(&header, err)
	}
	return s.readRange(ctx, &pointer{object: name, length: uint32(index.getEnd())})
}

// ListRootObjects returns the objects of the catalog and of the metadata list, or empty names.
// No blob of the root's trees comes from a later flush than its catalog.
func ListRootObjects(encodedRoot []byte) []string {
	root, _ := parseRoot(encodedRoot) // A damaged root has neither.
	return []string{root.catalog.object, root.metadata.object}
}
