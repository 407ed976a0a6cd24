package treewalk

import (
	"context"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// Relocation asks Flush to copy the reachable blobs out of some objects, so
// that those objects become unreachable. It is immutable.
type Relocation struct {
	objects map[string]bool
	ranges  map[uint32]map[series.StreamID]treeformat.ExtentList
	// locations has the bytes of the extents of each stream.
	locations map[series.StreamID][]*treeformat.Pointer
}

// PlanRelocation returns the relocation of those named objects that exist.
func (s *Walker) PlanRelocation(ctx context.Context, names []string) (*Relocation, error) {
	relocation := &Relocation{objects: map[string]bool{}, ranges: map[uint32]map[series.StreamID]treeformat.ExtentList{},
		locations: map[series.StreamID][]*treeformat.Pointer{}}
	err := s.VisitObjectIndexes(ctx, names, func(indexes []*ObjectIndex) error {
		for _, index := range indexes {
			if index.Damage != nil {
				return index.Damage
			}
			relocation.addObject(index)
		}
		return nil
	})
	return relocation, err
}

func (r *Relocation) addObject(index *ObjectIndex) {
	r.objects[index.Name] = true
	for current, location := range index.LocateExtents {
		r.locations[current.Stream] = append(r.locations[current.Stream], &location)
		if r.ranges[current.RangeIndex] == nil {
			r.ranges[current.RangeIndex] = map[series.StreamID]treeformat.ExtentList{}
		}
		streams := r.ranges[current.RangeIndex]
		streams[current.Stream] = append(streams[current.Stream], current)
	}
}

// AffectsRange reports whether the objects hold blobs of a range. r may be nil.
func (r *Relocation) AffectsRange(rangeIndex uint32) bool { return len(r.GetStreams(rangeIndex)) > 0 }

// GetStreams returns the extents in one range. r may be nil.
func (r *Relocation) GetStreams(rangeIndex uint32) map[series.StreamID]treeformat.ExtentList {
	if r == nil {
		return nil
	}
	return r.ranges[rangeIndex]
}

// LocateStreams returns the bytes of the objects that belong to ids, whether or not they are reachable. r may be nil.
func (r *Relocation) LocateStreams(ids []series.StreamID) (locations []*treeformat.Pointer) {
	if r == nil {
		return nil
	}
	for _, id := range ids {
		locations = append(locations, r.locations[id]...)
	}
	return locations
}

// MovesBlob reports whether blob must be copied. r may be nil.
func (r *Relocation) MovesBlob(blob *treeformat.Pointer) bool {
	return r != nil && r.objects[blob.Object]
}

// StreamRelocation is the part of a Relocation that concerns one stream.
type StreamRelocation struct {
	*Relocation
	Extents treeformat.ExtentList
}

// SelectStream returns the part of r that concerns the stream id. r may be nil.
func (r *Relocation) SelectStream(rangeIndex uint32, id series.StreamID) StreamRelocation {
	return StreamRelocation{Relocation: r, Extents: r.GetStreams(rangeIndex)[id]}
}

// AffectsSubtree reports whether a blob of subtree may have to be copied.
func (r StreamRelocation) AffectsSubtree(subtree *treeformat.Entry) bool {
	return r.MovesBlob(&subtree.Pointer) || r.Extents.MayHoldDescendant(subtree)
}
