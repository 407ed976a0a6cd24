package treewalk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/platform/admission"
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
	// MinSizes has the end of the last needed blob in each of Trees.
	MinSizes map[string]int64
}

// ListAll returns a new slice.
func (u UnsharedObjects) ListAll() []string { return slices.Concat(u.Trees, u.UndoLogs) }

// HasSameBlobs reports, without a read, that root locates exactly the blobs that base does. A flush without mutations changes only its position.
func HasSameBlobs(root, base []byte) bool {
	if bytes.Equal(root, base) {
		return true
	}
	var blobs [2][6]treeformat.Pointer
	for index, encoded := range [][]byte{root, base} {
		parsed, err := treeformat.ParseRoot(encoded)
		if err != nil {
			return false
		}
		blobs[index] = [...]treeformat.Pointer{parsed.Catalog, parsed.CatalogCopy, parsed.Metadata, parsed.UndoLog.Directory, parsed.Deferred, parsed.Marks}
	}
	return blobs[0] == blobs[1]
}

// ListUnsharedObjects returns the objects in which roots[i] reaches a blob that bases[i] does not. It reads the bases from baseObjects.
// With an error for damage, it returns the objects of the other ranges too.
func (s *Walker) ListUnsharedObjects(ctx context.Context, roots, bases [][]byte, baseObjects objectstore.Store) (UnsharedObjects, error) {
	baseStore := *s
	baseStore.Blobs.Objects, baseStore.Cache = baseObjects, nil
	var undoLogs GarbageHints
	var mutex sync.Mutex
	minSizes := map[string]int64{}
	addTreeBlob := func(blob *treeformat.Pointer) error {
		mutex.Lock()
		defer mutex.Unlock()
		minSizes[blob.Object] = max(minSizes[blob.Object], blob.GetEnd())
		return nil
	}
	treeErrors := make([]error, len(roots))
	err := s.Executor.ForEach(len(roots), treeload.MaxConcurrentRanges, func(index int) error {
		return admission.RunInClass(ctx, admission.Maintenance, func(ctx context.Context) error {
			if _, treeErrors[index] = NewDifferenceWalk(ctx, s, &baseStore, addTreeBlob).visitRoot(roots[index], bases[index]); treeErrors[index] != nil {
				return ignoreDamage(treeErrors[index])
			}
			return NewDifferenceWalk(ctx, s, &baseStore, undoLogs.AddObjectOf).visitUndoLog(roots[index], bases[index])
		})
	})
	err = cmp.Or(err, cmp.Or(treeErrors...))
	for name := range minSizes {
		delete(undoLogs.objects, name)
	}
	return UnsharedObjects{slices.Sorted(maps.Keys(minSizes)), slices.Sorted(maps.Keys(undoLogs.objects)), minSizes}, err
}

// ListPendingObjects returns the objects with the marks and the deferred mutations of roots, which ListUnsharedObjects omits.
// The sizes are those of UnsharedObjects.MinSizes, and 0 for marks, without which a range remains complete.
// With an error for damage, it returns the objects of the other ranges too.
func (s *Walker) ListPendingObjects(ctx context.Context, roots [][]byte) (minSizeByName map[string]int64, damage error) {
	loader, minSizeByName := s.NewLoader(ctx), map[string]int64{}
	for _, encoded := range roots {
		root, err := treeformat.ParseRoot(encoded)
		if err != nil {
			return minSizeByName, err
		}
		blobs, err := loader.LoadDeferredList(&root)
		if ignoreDamage(err) != nil {
			return nil, err
		}
		damage = cmp.Or(damage, err)
		pointers := []treeformat.Pointer{{Object: root.Marks.Object}, root.Deferred}
		for _, blob := range blobs {
			pointers = append(pointers, blob.Pointer)
		}
		for _, pointer := range pointers {
			minSizeByName[pointer.Object] = max(minSizeByName[pointer.Object], pointer.GetEnd())
		}
	}
	delete(minSizeByName, "")
	return minSizeByName, damage
}

// HasCompleteCopy reports whether copies has the object name with its intact header and its end. It reads no blob.
func (s *Walker) HasCompleteCopy(ctx context.Context, name string, copies objectstore.Store) (bool, error) {
	header, err := copies.ReadAt(ctx, name, 0, treeformat.ObjectHeaderBytes)
	if err != nil {
		return false, ignoreAnswer(err)
	}
	index, err := treeformat.ParseObjectHeader(name, header)
	if err != nil {
		return false, nil
	}
	tailBytes := treeformat.ObjectHeaderBytes + wire.ChecksumBytes
	tail, err := copies.ReadAt(ctx, name, treeformat.ComputeObjectBytes(&index)-int64(tailBytes), tailBytes)
	if !errors.Is(err, objectstore.ErrOutOfRange) {
		return bytes.HasPrefix(tail, header), ignoreAnswer(err)
	}
	// The original may have no trailer either.
	if _, err := s.Blobs.Objects.ReadAt(ctx, name, index.GetEnd(), 1); !errors.Is(err, objectstore.ErrOutOfRange) {
		return false, ignoreAnswer(err)
	}
	data, err := copies.ReadAt(ctx, name, int64(index.Offset), int(index.Length))
	return err == nil && wire.Checksum(data) == index.Checksum, ignoreAnswer(err)
}

func ignoreAnswer(err error) error {
	if objectstore.IsAnswer(err) {
		return nil
	}
	return err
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
