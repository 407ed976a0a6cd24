package treewalk

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// HintPrefix followed by the object prefix of a flush names its garbage hints.
const HintPrefix = "hints/"

const (
	// HintSampleBytes is the distance between the offsets of an object whose blobs cause a hint.
	HintSampleBytes = 512 << 10
	// maxResolvedNodes is the number of nodes whose children ResolveHints holds for each level.
	maxResolvedNodes = 2048
)

// GarbageHints lists where a flush may have left unreachable blobs. It only
// tells the garbage collector what to examine first; it proves nothing.
type GarbageHints struct {
	mutex    sync.Mutex
	objects  map[string]bool
	Subtrees []droppedSubtree
}

// droppedSubtree is a subtree that a flush dropped without reading it. It has no
// summary, because retention can drop hundreds of them in each stream.
type droppedSubtree struct {
	treeformat.Pointer
	height uint8
}

func (g *GarbageHints) AddObjects(names ...string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.objects == nil {
		g.objects = map[string]bool{}
	}
	for _, name := range names {
		g.objects[name] = true
	}
}

// ListObjects returns the names that were added, in ascending order.
func (g *GarbageHints) ListObjects() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Sorted(maps.Keys(g.objects))
}

// AddBlob names the object of a dropped blob if the blob starts in its first HintSampleBytes,
// or crosses a multiple of that. A late write to a large object then rarely causes an
// examination, and the loss of a third of the object almost certainly does.
func (g *GarbageHints) AddBlob(blob *treeformat.Pointer) {
	sampleIndex := int64(blob.Offset / HintSampleBytes)
	if blob.IsStored() && (sampleIndex == 0 || sampleIndex != blob.GetEnd()/HintSampleBytes) {
		g.AddObjects(blob.Object)
	}
}

// addKnownBlobs adds the blobs that subtree locates, and reports whether it has no others.
func (g *GarbageHints) addKnownBlobs(subtree *treeformat.Entry) bool {
	g.AddBlob(&subtree.Pointer)
	for index := range subtree.LeafSpans {
		g.AddBlob(&subtree.LeafSpans[index])
	}
	return subtree.Height == 0 || len(subtree.LeafSpans) > 0
}

func (g *GarbageHints) AddSubtree(node *treeformat.Entry) {
	if g.addKnownBlobs(node) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.Subtrees = append(g.Subtrees, droppedSubtree{node.Pointer, node.Height})
}

func (g *GarbageHints) IsEmpty() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.objects) == 0 && len(g.Subtrees) == 0
}

// EncodeHints encodes nil as empty hints, which mean that the flush has not finished.
func EncodeHints(g *GarbageHints) []byte {
	if g == nil {
		g = new(GarbageHints)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	buffer := binary.AppendUvarint([]byte{treeformat.FormatVersion}, uint64(len(g.objects)))
	for _, name := range slices.Sorted(maps.Keys(g.objects)) {
		buffer = wire.AppendBytes(buffer, name)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(g.Subtrees)))
	previous := new(treeformat.Pointer)
	for index := range g.Subtrees {
		subtree := &g.Subtrees[index]
		buffer, previous = blobio.AppendPointer(append(buffer, subtree.height), &subtree.Pointer, previous), &subtree.Pointer
	}
	return wire.AppendChecksum(buffer, 0)
}

func ParseHints(data []byte) (*GarbageHints, error) {
	decoder, hints := wire.NewCheckedDecoder(data, treeformat.FormatVersion), new(GarbageHints)
	for range decoder.ReadCount(1) {
		hints.AddObjects(string(decoder.ReadBytes()))
	}
	hints.Subtrees = make([]droppedSubtree, decoder.ReadCount(2+wire.ChecksumBytes))
	previous := new(treeformat.Pointer)
	for index := range hints.Subtrees {
		subtree := &hints.Subtrees[index]
		subtree.height = uint8(decoder.ReadBounded(treeformat.MaxHeight))
		subtree.Pointer = blobio.ReadPointer(decoder, previous)
		previous = &subtree.Pointer
	}
	return hints, decoder.Finish()
}

// ResolveHints returns the names of the objects in which a flush may have left
// unreachable blobs, or none if the flush did not finish. info describes an
// object under HintPrefix. If that lists dropped subtrees, the names are stored,
// because they cannot be found again once a node is deleted. They replace the hints
// if isSettled is set. Otherwise the flush may still write those, so they get their own object.
func (s *Walker) ResolveHints(ctx context.Context, info objectstore.ObjectInfo, isSettled bool) ([]string, error) {
	blob := treeformat.Pointer{Object: info.Name, Length: uint32(info.Size)}
	data, err := s.Blobs.ReadRange(ctx, &blob)
	if err != nil {
		return nil, err
	}
	hints, err := ParseHints(data)
	if err != nil {
		return nil, blobio.NewCorruptionError(&blob, err)
	}
	if len(hints.Subtrees) > 0 {
		if err := hints.addDescendants(ctx, s, hints.Subtrees); err != nil {
			return nil, err
		}
		name, resolved := info.Name, EncodeHints(&GarbageHints{objects: hints.objects})
		if !isSettled {
			name = fmt.Sprintf("%s-%d", name, xxhash.Sum64(resolved))
		}
		err = s.Blobs.Objects.Put(ctx, name, resolved)
	}
	return slices.Sorted(maps.Keys(hints.objects)), err
}

// addDescendants adds the objects of subtrees. It omits those below a missing
// node, which an earlier collection may have deleted.
func (g *GarbageHints) addDescendants(ctx context.Context, store *Walker, subtrees []droppedSubtree) error {
	for batch := range slices.Chunk(subtrees, maxResolvedNodes) {
		nodes := make([]*treeformat.Pointer, len(batch))
		for index := range batch {
			nodes[index] = &batch[index].Pointer
			g.AddBlob(nodes[index])
		}
		unresolved := make([][]droppedSubtree, len(batch))
		addChildren := func(index int, data []byte) error {
			children, err := treeformat.ParseNode(data, batch[index].height)
			for childIndex := 0; childIndex < len(children) && err == nil; childIndex++ {
				if child := &children[childIndex]; !g.addKnownBlobs(child) {
					unresolved[index] = append(unresolved[index], droppedSubtree{child.Pointer, child.Height})
				}
			}
			return err
		}
		if err := store.Blobs.Scan(ctx, nodes, addChildren, func(int, error) {}); err != nil {
			return err
		}
		if err := g.addDescendants(ctx, store, slices.Concat(unresolved...)); err != nil {
			return err
		}
	}
	return nil
}
