package tree

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// rewriteAsVersion1 stores the flushed trees as the first release did: without versions,
// leaf spans, a history or second copies. No server writes that format, but each reads it.
func (r *testRange) rewriteAsVersion1() {
	r.Helper()
	root := r.parseRoot()
	if !root.Catalog.IsStored() {
		return
	}
	update := RangeUpdate{Range: root.RangeIndex}
	f := newFlush(r.Context(), *r.store, fmt.Sprint("version1/", r.flushCount), []RangeUpdate{update}, FlushHooks{})
	defer f.cancel(nil)
	loader := r.store.NewLoader(r.Context())
	stored, err := loader.LoadCatalog(&root)
	require.NoError(r, err)
	var catalog treeformat.CatalogBlob
	for _, stream := range stored {
		stream.Tops = r.rewriteEntriesAsVersion1(f, loader, f.newDraftWriter(&update, stream.ID), stream.Tops)
		catalog.Streams = append(catalog.Streams, stream)
	}
	f.garbage.AddBlob(&root.Catalog)
	f.garbage.AddBlob(&root.CatalogCopy)
	root.Catalog, root.CatalogCopy = f.writeRangeBlob(shortLived, root.RangeIndex, catalog.Encode()), treeformat.Pointer{}
	f.garbage.AddBlob(&root.Metadata)
	root.Metadata.HasSecondCopy, root.Version, root.VersionStamp = false, 0, stamp.Stamp{}
	f.finished = []rangeResult{{root: root.Encode()}}
	r.state.Root = f.uploadFinished()[0]
	require.NoError(r, f.ctx.Err())
}

func (r *testRange) rewriteEntriesAsVersion1(f *flush, loader *treeload.Loader, writer draftWriter, entries []treeformat.Entry) (rewritten []treeformat.Entry) {
	for _, entry := range entries {
		if entry.Height > 0 {
			contents, err := loader.LoadEntries([]*treeformat.Entry{&entry}, false)
			require.NoError(r, err)
			f.garbage.AddObjects(entry.Object)
			node := newNodeDraft(wrapEntries(r.rewriteEntriesAsVersion1(f, loader, writer, contents[0].Children)))
			writer.uploader.writeBlobs(longLived, writer.appendBlobs(nil, &node, node.Height))
			entry.Pointer = node.Pointer
		}
		entry.Versions, entry.LeafSpans = treeformat.VersionSpan{}, nil
		rewritten = append(rewritten, entry)
	}
	return rewritten
}

// editHistory stores the catalog again, after edit has changed its history.
func (r *testRange) editHistory(edit func(*treeformat.ChangeHistory)) {
	root := r.parseRoot()
	catalog, err := NewStore(r.objects, 0).NewLoader(r.Context()).LoadCatalogBlob(&root)
	require.NoError(r, err)
	edit(&catalog.History)
	data, name := catalog.Encode(), fmt.Sprint("edited/", r.flushCount)
	require.NoError(r, r.objects.Put(r.Context(), name, data))
	root.Catalog = treeformat.Pointer{Object: name, Length: uint32(len(data)), Checksum: wire.Checksum(data)}
	root.CatalogCopy = treeformat.Pointer{}
	r.state.Root = root.Encode()
}

func TestFormerTagOfFormatVersion2IsDecoded(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.describe(id, "a")
	r.flush(Maintenance{})
	r.editHistory(func(history *treeformat.ChangeHistory) {
		encoded := append([]byte{treeformat.FormatVersion, 1}, id[:]...)
		encoded = wire.AppendBytes(wire.AppendBytes(binary.AppendUvarint(encoded, uint64(r.getVersion())), "bay"), "1")
		embedded := treeformat.StreamDeletions{Name: string(encoded)}
		history.Deletions[series.IDFromName("absent")] = embedded.AddTombstones([]series.Interval{{End: 1}}, r.getVersion())
	})
	for range 2 { // The flush stores it in the present format.
		actual, err := r.store.ListFormerTags(t.Context(), r.state, 0)
		require.NoError(t, err)
		require.Equal(t, []StreamTag{{ID: id, Tag: memtable.Tag{Key: "bay", Value: "1"}}}, actual)
		r.write(id, makeRamp(0, 1))
		r.flush(Maintenance{})
	}
}

func TestDeletionOfFormatVersion3IsRefusedOnlyByTag(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.describe(id, "a")
	r.flush(Maintenance{})
	before := r.getVersion()
	r.deleteStream(id)
	r.flush(Maintenance{})
	deletionVersion := r.getVersion()
	r.editHistory(func(history *treeformat.ChangeHistory) { history.DeletedMetadata = nil })
	deleted, byTag := []series.Stream{series.Named("a")}, series.StreamFilter{Tags: map[string]string{"name": "b"}}
	for range 2 {
		_, err := r.store.OmitUnmatchedDeletions(t.Context(), r.state, before, before, byTag, deleted)
		require.True(t, series.HasCode(err, series.CodeNotFound), "err=%v", err)
		actual, err := r.store.OmitUnmatchedDeletions(t.Context(), r.state, before, deletionVersion, byTag, deleted)
		require.NoError(t, err)
		require.Empty(t, actual)
		actual, err = r.store.OmitUnmatchedDeletions(t.Context(), r.state, before, before, series.StreamFilter{Prefix: "a"}, deleted)
		require.NoError(t, err)
		require.Equal(t, deleted, actual)

		r.describe(id, "a") // The record of a later deletion does not hide the unknown one.
		r.deleteStream(id)
		r.flush(Maintenance{})
	}
}
