package salvage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"strings"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// addUnindexedObjects adds the leaves of the objects whose header or index is damaged. Without a second copy of those, the stream and
// the range of a leaf are unknown. Each sequence of leaves then becomes a stream of its own, unless the repair of another range has saved it.
func (l *lostStreams) addUnindexedObjects(ctx context.Context, storage Storage, rangeIndex uint32, prefix string) error {
	if len(l.unindexedNames) == 0 {
		return nil
	}
	infos, err := objectstore.ListAll(ctx, storage.Objects, rootPrefix)
	if err != nil {
		return err
	}
	isSaved := map[string]bool{}
	for _, info := range infos {
		isSaved[path.Base(info.Name)] = isSaved[path.Base(info.Name)] || !strings.HasPrefix(info.Name, prefix)
	}
	for _, name := range l.unindexedNames {
		data, err := objectstore.ReadWhole(ctx, storage.Objects, name)
		if errors.Is(err, objectstore.ErrNotFound) {
			continue
		} else if err != nil {
			return fmt.Errorf("read object %q, whose index is damaged: %w", name, err)
		}
		if index, isRestored := parseSecondIndex(name, data); isRestored {
			l.addExtents(index, rangeIndex)
			continue
		}
		slog.Warn("searching an object without an intact index for leaves", "object", name)
		for _, part := range l.omitDamagedBlobs(newStoredExtent(name, treeformat.Extent{SizeBytes: len(data)}, 0)) {
			for offset, found := range findLeafSequences(data[part.offset:][:part.SizeBytes]) {
				extent := newStoredExtent(name, found, part.offset+int64(offset))
				if l.overlaps(extent.First, extent.Last) && !isSaved[formatFileName(generateStreamID(&extent), 0)] {
					l.addUnknownStream(extent)
				}
			}
		}
	}
	return nil
}

// parseSecondIndex returns the index in the trailer of the object data.
func parseSecondIndex(name string, data []byte) (_ *tree.ObjectIndex, isIntact bool) {
	if !treeformat.RestoreIndex(data) {
		return nil, false
	}
	location, err := treeformat.ParseObjectHeader(name, data[:treeformat.ObjectHeaderBytes])
	index := &tree.ObjectIndex{Name: name, Location: location}
	if err == nil {
		index.Extents, err = treeformat.ParseObjectIndex(data[location.Offset:location.GetEnd()])
	}
	return index, err == nil
}
