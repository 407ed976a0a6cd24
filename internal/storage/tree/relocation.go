package tree

import "github.com/phasordb/phasordb/series"

// Relocation asks Flush to copy the reachable blobs out of some objects, so
// that those objects become unreachable. It is immutable.
type Relocation struct {
	objects map[string]bool
	ranges  map[uint32]map[series.StreamID]extentList
}

// NewRelocation returns the relocation of the given objects.
func NewRelocation(indexes []*ObjectIndex) *Relocation {
	relocation := &Relocation{objects: map[string]bool{}, ranges: map[uint32]map[series.StreamID]extentList{}}
	for _, index := range indexes {
		relocation.objects[index.Name] = true
		for key, extents := range index.groupExtents() {
			if relocation.ranges[key.rangeIndex] == nil {
				relocation.ranges[key.rangeIndex] = map[series.StreamID]extentList{}
			}
			streams := relocation.ranges[key.rangeIndex]
			streams[key.id] = append(streams[key.id], extents...)
		}
	}
	return relocation
}

// getStreams returns the extents in one range. r may be nil.
func (r *Relocation) getStreams(rangeIndex uint32) map[series.StreamID]extentList {
	if r == nil {
		return nil
	}
	return r.ranges[rangeIndex]
}

// movesBlob reports whether blob must be copied. r may be nil.
func (r *Relocation) movesBlob(blob *pointer) bool { return r != nil && r.objects[blob.object] }

// moveLeaves turns the stored leaves that must be copied into new ones.
func (r *Relocation) moveLeaves(loader *loader, leaves []draft) error {
	var moved []*draft
	var pointers []*pointer
	for index := range leaves {
		if leaf := &leaves[index]; r.movesBlob(&leaf.pointer) {
			moved, pointers = append(moved, leaf), append(pointers, &leaf.pointer)
		}
	}
	blocks, err := loader.readBlobs(pointers)
	if err != nil {
		return err
	}
	for index, leaf := range moved {
		*leaf = newLeafDraft(&leaf.Summary, blocks[index])
	}
	return nil
}

// streamRelocation is the part of a Relocation that concerns one stream.
type streamRelocation struct {
	*Relocation
	extents extentList
}
