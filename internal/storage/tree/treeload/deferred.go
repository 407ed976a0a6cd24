package treeload

import (
	"bytes"
	"unsafe"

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
	contents, err := l.LoadDeferredContents(blobs)
	if err != nil {
		return nil, err
	}
	deltas := map[series.StreamID][]memtable.Delta{}
	for _, blob := range blobs {
		deltas[blob.Stream] = append(deltas[blob.Stream], contents[blob.Pointer]...)
	}
	return deltas, nil
}

// LoadDeferredContents returns the content of each of blobs.
func (l *Loader) LoadDeferredContents(blobs []treeformat.DeferredBlob) (map[treeformat.Pointer][]memtable.Delta, error) {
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
	return contents, nil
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

// LoadDeferredInterval is memtable.SelectDeltas for a deferred blob. The result shares no memory with the blob.
// It caches only the times that the blob affects, so that a call for other times needs no read.
func (l *Loader) LoadDeferredInterval(blob *treeformat.Pointer, interval series.Interval) ([]memtable.Delta, error) {
	if bounds, isCached := GetCached[series.Interval](l.Store, blob); isCached && (bounds.End <= interval.Start || bounds.Start >= interval.End) {
		return nil, nil
	}
	deltas, _, err := ReadParsed(l, blob, treeformat.ParseDeltas)
	if err != nil {
		return nil, err
	}
	l.Store.PutCached(*blob, CacheItem{computeBounds(deltas), int(unsafe.Sizeof(interval))})
	deltas = memtable.SelectDeltas(deltas, interval)
	for _, delta := range deltas {
		chunks := delta.Chunks()
		for index := range chunks {
			chunks[index].Block = bytes.Clone(chunks[index].Block)
		}
	}
	return deltas, nil
}

// computeBounds returns an interval that covers each write and deletion of deltas.
func computeBounds(deltas []memtable.Delta) series.Interval {
	bounds := series.Interval{Start: series.EndOfTime, End: series.MinTime}
	for _, delta := range deltas {
		if delta.DeletesStream() {
			return series.AllTime
		}
		for _, chunk := range delta.Chunks() {
			bounds = series.Interval{Start: min(bounds.Start, chunk.First), End: max(bounds.End, chunk.Last+1)}
		}
		for _, deletion := range delta.Deletions() {
			bounds = series.Interval{Start: min(bounds.Start, deletion.Start), End: max(bounds.End, deletion.End)}
		}
	}
	return bounds
}
