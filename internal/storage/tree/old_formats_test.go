package tree

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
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
