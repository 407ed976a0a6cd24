package tree

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// HintPrefix followed by the object prefix of a flush names its garbage hints.
const HintPrefix = "hints/"

// garbageHints lists where a flush may have left unreachable blobs. It only
// tells the garbage collector what to examine first; it proves nothing.
type garbageHints struct {
	mutex    sync.Mutex
	objects  map[string]bool
	subtrees []droppedSubtree
}

// droppedSubtree is a subtree that a flush dropped without reading it. It has no
// summary, because retention can drop hundreds of them in each stream.
type droppedSubtree struct {
	pointer
	height uint8
}

func (g *garbageHints) addObjects(names ...string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.objects == nil {
		g.objects = map[string]bool{}
	}
	for _, name := range names {
		g.objects[name] = true
	}
}

func (g *garbageHints) addBlob(blob *pointer) {
	if blob.isStored() {
		g.addObjects(blob.object)
	}
}

func (g *garbageHints) addSubtree(node *entry) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.subtrees = append(g.subtrees, droppedSubtree{node.pointer, node.height})
}

// addReplacedLeaves adds the stored leaves that are not among leaves. Both are in time order.
func (g *garbageHints) addReplacedLeaves(stored []entry, leaves []draft) {
	for index := range stored {
		old := &stored[index]
		for len(leaves) > 0 && leaves[0].First < old.First {
			leaves = leaves[1:]
		}
		if len(leaves) == 0 || leaves[0].pointer != old.pointer {
			g.addBlob(&old.pointer)
		}
	}
}

func (g *garbageHints) isEmpty() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.objects) == 0 && len(g.subtrees) == 0
}

// encodeHints encodes nil as empty hints, which mean that the flush has not finished.
func encodeHints(g *garbageHints) []byte {
	if g == nil {
		g = new(garbageHints)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	buffer := binary.AppendUvarint([]byte{formatVersion}, uint64(len(g.objects)))
	for _, name := range slices.Sorted(maps.Keys(g.objects)) {
		buffer = wire.AppendBytes(buffer, name)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(g.subtrees)))
	previous := new(pointer)
	for index := range g.subtrees {
		subtree := &g.subtrees[index]
		buffer, previous = appendPointer(append(buffer, subtree.height), &subtree.pointer, previous), &subtree.pointer
	}
	return wire.AppendChecksum(buffer, 0)
}

func parseHints(data []byte) (*garbageHints, error) {
	decoder, hints := wire.NewCheckedDecoder(data, formatVersion), new(garbageHints)
	for range decoder.ReadCount(1) {
		hints.addObjects(string(decoder.ReadBytes()))
	}
	hints.subtrees = make([]droppedSubtree, decoder.ReadCount(2+wire.ChecksumBytes))
	previous := new(pointer)
	for index := range hints.subtrees {
		subtree := &hints.subtrees[index]
		subtree.height = uint8(decoder.ReadBounded(maxHeight))
		subtree.pointer = readPointer(decoder, previous)
		previous = &subtree.pointer
	}
	return hints, decoder.Finish()
}

// ResolveHints returns the names of the objects in which a flush may have left
// unreachable blobs, or none if the flush did not finish. info describes an
// object under HintPrefix. If that lists dropped subtrees, it is rewritten with
// the names of their objects, so that it stays usable while those are deleted.
func (s *Store) ResolveHints(ctx context.Context, info objectstore.ObjectInfo) ([]string, error) {
	blob := pointer{object: info.Name, length: uint32(info.Size)}
	data, err := s.readRange(ctx, &blob)
	if err != nil {
		return nil, err
	}
	hints, err := parseHints(data)
	if err != nil {
		return nil, newCorruptionError(&blob, err)
	}
	if len(hints.subtrees) > 0 {
		if err = hints.addDescendants(&loader{store: s, ctx: ctx, skipsCache: true}, hints.subtrees); err == nil {
			err = s.objects.Put(ctx, info.Name, encodeHints(&garbageHints{objects: hints.objects}))
		}
	}
	return slices.Sorted(maps.Keys(hints.objects)), err
}

// addDescendants adds the objects of subtrees. It omits those below a missing
// node, which an earlier collection may have deleted.
func (g *garbageHints) addDescendants(loader *loader, subtrees []droppedSubtree) error {
	for batch := range slices.Chunk(subtrees, maxConcurrentReads) {
		children := make([][]droppedSubtree, len(batch))
		group := loader.store.newGroup()
		for index := range batch {
			if g.addBlob(&batch[index].pointer); batch[index].height == 0 {
				continue
			}
			group.Go(func() error {
				entries, err := loader.loadChildren(&entry{pointer: batch[index].pointer, height: batch[index].height})
				if series.HasCode(err, series.CodeDataLoss) {
					return nil
				}
				for _, child := range entries {
					children[index] = append(children[index], droppedSubtree{child.pointer, child.height})
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := g.addDescendants(loader, slices.Concat(children...)); err != nil {
			return err
		}
	}
	return nil
}
