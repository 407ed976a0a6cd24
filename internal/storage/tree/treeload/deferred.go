package treeload

import (
	"bytes"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// LoadDeferredList returns the deferred blobs of root, oldest first. The caller must not modify the result.
func (l *Loader) LoadDeferredList(root *treeformat.RangeRoot) ([]treeformat.DeferredBlob, error) {
	if !root.Deferred.IsStored() {
		return nil, nil
	}
	return LoadParsed(l, &root.Deferred, treeformat.ParseDeferredList)
}

// LoadDeferredDeltas returns the content of blobs by stream, in their order.
func (l *Loader) LoadDeferredDeltas(blobs []treeformat.DeferredBlob) (map[series.StreamID][]memtable.Delta, error) {
	contents := map[treeformat.Pointer][]memtable.Delta{}
	var missing []*treeformat.Pointer
	for index := range blobs {
		blob := &blobs[index].Pointer
		var isCached bool
		if contents[*blob], isCached = GetCached[[]memtable.Delta](l.Store, blob); !isCached {
			missing = append(missing, blob)
		}
	}
	data, err := l.ReadBlobs(missing)
	if err != nil {
		return nil, err
	}
	for index, blob := range missing {
		parsed, sizeBytes, err := treeformat.ParseDeltas(bytes.Clone(data[index]))
		if err != nil {
			return nil, blobio.NewCorruptionError(blob, err)
		}
		contents[*blob] = parsed
		l.Store.PutCached(*blob, CacheItem{parsed, sizeBytes})
	}
	deltas := map[series.StreamID][]memtable.Delta{}
	for _, blob := range blobs {
		deltas[blob.Stream] = append(deltas[blob.Stream], contents[blob.Pointer]...)
	}
	return deltas, nil
}

// deferredIdentities is the cached content of a deferred blob after Delta.OmitPoints.
type deferredIdentities []memtable.Delta

func parseDeferredIdentities(data []byte) (_ deferredIdentities, sizeBytes int, _ error) {
	deltas, _, err := treeformat.ParseDeltas(data)
	for index := range deltas {
		deltas[index] = deltas[index].OmitPoints()
	}
	return deltas, treeformat.CatalogExpansion * len(treeformat.EncodeDeferredDeltas(deltas)), err
}

// LoadDeferredIdentities is LoadDeferredDeltas followed by Delta.OmitPoints. It holds the points of one blob at a time.
func (l *Loader) LoadDeferredIdentities(blobs []treeformat.DeferredBlob) (map[series.StreamID][]memtable.Delta, error) {
	deltas := map[series.StreamID][]memtable.Delta{}
	for _, blob := range blobs {
		identities, err := LoadParsed(l, &blob.Pointer, parseDeferredIdentities)
		if err != nil {
			return nil, err
		}
		deltas[blob.Stream] = append(deltas[blob.Stream], identities...)
	}
	return deltas, nil
}
