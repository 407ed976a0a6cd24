package salvage

import (
	"cmp"
	"context"
	"maps"
	"sync"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// rangeBlob describes a blob that belongs to no tree. The index of its object does not say what kind it is.
type rangeBlob struct {
	// pointer is set if the blob consists of deltas with points, which lie in span.
	pointer treeformat.Pointer
	span    series.Interval
	// streams has the streams that the blob states for blobs of deltas.
	streams map[treeformat.Pointer]series.StreamID
}

// addDeltaBlobs adds the deferred blobs and the deltas of undo records. Those rarely state their stream, so it comes from any intact
// deferred list or undo page that has their pointer, including outdated ones. A blob that none has becomes a stream of its own.
func (l *lostStreams) addDeltaBlobs(ctx context.Context, storage Storage) error {
	blobs, streams := make([]rangeBlob, len(l.rangeBlobs)), map[treeformat.Pointer]series.StreamID{}
	var mutex sync.Mutex
	err := storage.Scheduler.ForEach(ctx, len(blobs), maxConcurrentStreams, func(ctx context.Context, index int) error {
		data, err := l.rangeBlobs[index].readBytes(ctx, storage.Objects)
		blob := parseRangeBlob(&l.rangeBlobs[index], data)
		mutex.Lock()
		defer mutex.Unlock()
		maps.Copy(streams, blob.streams)
		blobs[index] = rangeBlob{pointer: blob.pointer, span: blob.span}
		return err
	})
	if err != nil {
		return err
	}
	for index, blob := range blobs {
		if !blob.pointer.IsStored() {
			continue
		}
		extent := l.rangeBlobs[index]
		extent.source = formatLocation(&extent)
		extent.Stream, extent.First, extent.Last = streams[blob.pointer], blob.span.Start, blob.span.End-1
		if extent.Stream == (series.StreamID{}) {
			l.addUnknownStream(extent)
		} else {
			l.addExtent(extent)
		}
	}
	return nil
}

// parseRangeBlob tries each format. Deltas have checksums, and a wrongly parsed pointer matches no blob.
func parseRangeBlob(extent *storedExtent, data []byte) rangeBlob {
	blob := rangeBlob{streams: map[treeformat.Pointer]series.StreamID{}}
	if deltas, _, err := treeformat.ParseDeltas(data); err == nil {
		if blob.span = memtable.ComputePointSpan(deltas); blob.span != (series.Interval{}) {
			blob.pointer = treeformat.Pointer{Object: extent.object, Offset: uint32(extent.offset), Length: uint32(len(data)), Checksum: wire.Checksum(data)}
		}
		if _, stream := memtable.ListMarked(deltas); stream != nil {
			blob.streams[blob.pointer] = stream.ID
		}
	}
	if list, _, err := treeformat.ParseDeferredList(data); err == nil {
		for _, deferred := range list {
			blob.streams[deferred.Pointer] = deferred.Stream
		}
	}
	for _, candidate := range [][]byte{data, data[:len(data)/2]} { // From format version 4, a page is stored twice.
		if page, _, err := treeformat.ParseUndoPage(candidate); err == nil {
			for _, record := range page {
				blob.streams[record.Deltas] = record.Stream.ID
			}
		}
	}
	return blob
}

// decodeDeltas returns the points that the deltas in data write, without the effect of their deletions.
func decodeDeltas(data []byte) (multirun.Points, error) {
	deltas, _, err := treeformat.ParseDeltas(data)
	if err != nil {
		return multirun.Points{}, err
	}
	return mergeChunks(appendChunks(nil, deltas))
}

func appendChunks(chunks []memtable.Chunk, deltas []memtable.Delta) []memtable.Chunk {
	for _, delta := range deltas {
		chunks = append(appendChunks(chunks, delta.Superseded()), delta.Chunks()...)
	}
	return chunks
}

// mergeChunks takes chunks with the oldest write first.
func mergeChunks(chunks []memtable.Chunk) (multirun.Points, error) {
	switch len(chunks) {
	case 0:
		return multirun.Points{}, nil
	case 1:
		return chunks[0].DecodeVersions(multirun.Points{}, true)
	}
	older, olderErr := mergeChunks(chunks[:len(chunks)/2])
	newer, newerErr := mergeChunks(chunks[len(chunks)/2:])
	if err := cmp.Or(olderErr, newerErr); err != nil {
		return multirun.Points{}, err
	}
	return multirun.Merge(multirun.Points{}, older, newer), nil
}
