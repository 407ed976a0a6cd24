package treewalk

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// maxIndexGroupBytes bounds the stored size of the indexes that VisitObjectIndexes holds at once.
const maxIndexGroupBytes = 4 << 20

// ObjectIndex says which streams an object holds data of.
type ObjectIndex struct {
	Name string
	// Damage is set if the index is corrupt. It has series.CodeDataLoss.
	Damage   error
	Location treeformat.Pointer
	Extents  []treeformat.Extent
}

// LocateExtents yields each extent with the bytes of the object that it describes. The pointers have no checksum.
func (i *ObjectIndex) LocateExtents(yield func(treeformat.Extent, treeformat.Pointer) bool) {
	// The blobs are in the order of the extents, and end at the index.
	offset := i.Location.Offset - uint32(treeformat.ExtentList(i.Extents).SumBytes())
	for _, extent := range i.Extents {
		if !yield(extent, treeformat.Pointer{Object: i.Name, Offset: offset, Length: uint32(extent.SizeBytes)}) {
			return
		}
		offset += uint32(extent.SizeBytes)
	}
}

// ListRanges returns the ranges that have blobs in the object, in ascending order.
func (i *ObjectIndex) ListRanges() []uint32 {
	ranges := map[uint32]bool{}
	for _, current := range i.Extents {
		ranges[current.RangeIndex] = true
	}
	return slices.Sorted(maps.Keys(ranges))
}

// VisitObjectIndexes calls visit with the indexes of those named objects that exist,
// in their order, and in groups of bounded size. Flush must have written the objects.
func (s *Walker) VisitObjectIndexes(ctx context.Context, names []string, visit func([]*ObjectIndex) error) error {
	indexes, err := s.readHeaders(ctx, names)
	for len(indexes) > 0 && err == nil {
		count := 0
		for sizeBytes := 0; count < len(indexes) && sizeBytes < maxIndexGroupBytes; count++ {
			sizeBytes += int(indexes[count].Location.Length)
		}
		group := slices.Clone(indexes[:count])
		indexes = slices.Delete(indexes, 0, count)
		if err = s.readExtents(ctx, group); err == nil {
			err = visit(group)
		}
	}
	return err
}

// readHeaders returns the indexes of those named objects that exist, without their extents.
func (s *Walker) readHeaders(ctx context.Context, names []string) ([]*ObjectIndex, error) {
	indexes := make([]*ObjectIndex, len(names))
	group, ctx := s.Executor.NewGroupWithContext(ctx)
	group.SetLimit(blobio.MaxScanRequests)
	for position, name := range names {
		group.Go(func() error {
			header, err := s.Blobs.Objects.ReadAt(objectstore.WithCheck(ctx, isIntactHeader), name, 0, treeformat.ObjectHeaderBytes)
			if errors.Is(err, objectstore.ErrNotFound) {
				return nil
			} else if err != nil && !errors.Is(err, objectstore.ErrOutOfRange) {
				return err
			}
			index := &ObjectIndex{Name: name}
			if index.Location, err = treeformat.ParseObjectHeader(name, header); err != nil {
				index.Damage = blobio.NewCorruptionError(&treeformat.Pointer{Object: name, Length: uint32(treeformat.ObjectHeaderBytes)}, err)
			}
			indexes[position] = index
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(indexes, func(index *ObjectIndex) bool { return index == nil }), err
}

func isIntactHeader(data []byte) bool {
	_, err := treeformat.ParseObjectHeader("", data)
	return err == nil
}

func (s *Walker) readExtents(ctx context.Context, indexes []*ObjectIndex) error {
	var located []*ObjectIndex
	var locations []*treeformat.Pointer
	for _, index := range indexes {
		if index.Damage == nil {
			located = append(located, index)
			locations = append(locations, &index.Location)
		}
	}
	parse := func(position int, data []byte) (err error) {
		located[position].Extents, err = treeformat.ParseObjectIndex(data)
		return err
	}
	return s.Blobs.Scan(ctx, locations, parse, func(position int, err error) { located[position].Damage = err })
}

// RepairIndex restores the header and the index of an object from its trailer. It returns false if that is absent or damaged too.
func (s *Walker) RepairIndex(ctx context.Context, name string) (isRepaired bool, _ error) {
	data, err := objectstore.ReadWhole(ctx, s.Blobs.Objects, name)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	if err != nil || !treeformat.RestoreIndex(data) {
		return false, err
	}
	return true, s.Blobs.Objects.Put(ctx, name, data)
}
