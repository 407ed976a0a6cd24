package tree

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// flushRange returns the new root.
func (f *flush) flushRange(ctx context.Context, update RangeUpdate) (_ []byte, err error) {
	previousVersion, _ := GetVersion(update.Root) // A repair can discard the root, and ParseRoot reports other damage.
	var losesNames bool
	if update.DropsDamage != nil {
		if losesNames, err = f.planRepair(&update); err != nil {
			return nil, err
		}
	}
	root, err := treeformat.ParseRoot(update.Root)
	if err != nil {
		return nil, err
	}
	if trees := root; trees.Deferred.IsStored() {
		trees.Deferred = treeformat.Pointer{} // The new metadata and history must describe only the trees.
		update.Root = trees.Encode()
	}
	root.RangeIndex, root.Epoch, root.Sequence = update.Range, update.Epoch, update.Sequence
	if err := f.selectValidExpiries(&update, &root); err != nil {
		return nil, err
	}
	if root.UndoLog, err = f.updateUndoLog(&update, &root); err != nil {
		return nil, err
	}
	update.AddsIndex = update.AddsIndex && update.WritesIndex
	isChanged := len(update.Deltas) > 0 || update.losesHistory || update.lostCatalog != nil || len(update.lostPoints) > 0
	restoresCopy := update.needsSecondCopy(&root.Catalog, &root.CatalogCopy) || update.needsSecondCopy(&root.Metadata, root.LocateMetadataCopy())
	if !isChanged && !losesNames && !restoresCopy && !update.AddsIndex && len(update.expiries) == 0 && !update.Relocation.AffectsRange(update.Range) {
		return root.Encode(), nil
	}
	catalogBytes := min(treeformat.CatalogExpansion*(int64(root.Catalog.Length)+int64(root.Metadata.Length)), maxCatalogBytes/2)
	if err := acquireInTask(ctx, f.catalogBytes, catalogBytes); err != nil {
		return nil, err
	}
	defer f.catalogBytes.Release(catalogBytes)
	storedBlob, err := f.store.NewLoader(ctx).LoadCatalogBlob(&root)
	if err != nil {
		return nil, err
	}
	if isChanged {
		// A restore can return to an older root. It also raises the epoch sum by more than any range has versions.
		root.Version = max(previousVersion+1, treeformat.Version(update.Stamp.EpochSum))
		update.version, root.VersionStamp = root.Version, update.Stamp
	}
	stored := storedBlob.Streams
	update.indexedNodeLimit = 1 + maxIndexedNodes/(1+len(stored))
	ids := slices.Collect(maps.Keys(update.Deltas))
	for index := range stored {
		ids = append(ids, stored[index].ID)
	}
	slices.SortFunc(ids, treeformat.CompareIDs)
	updated, err := f.flushStreams(ctx, &update, stored, slices.Compact(ids))
	if err != nil {
		return nil, err
	}
	history, err := f.recordChanges(&update, storedBlob.History, updated)
	if err != nil {
		return nil, err
	}
	root.IsIndexed = isCatalogIndexed(&f.store.Shape, &update, &root, updated)
	if err := f.writeCatalog(ctx, &update, &root, stored, treeformat.CatalogBlob{Streams: updated, History: history}, losesNames); err != nil {
		return nil, err
	}
	return root.Encode(), nil
}

// flushStream updates one tree. If its drafts cannot wait for writeBatch, it writes all of them but the short-lived edge.
func (f *flush) flushStream(update *RangeUpdate, stream *streamFlush, loader *treeload.Loader) (err error) {
	tailBuffer := versionBuffers.Get().(*multirun.Points)
	defer versionBuffers.Put(tailBuffer)
	id, changes := stream.result.ID, treeread.NewOverlayIn(tailBuffer, stream.deltas)
	if stream.stored != nil && changes.DeletesStream {
		f.hintTrees(stream.stored.GetTrees())
	} else if stream.stored != nil {
		stream.result, stream.exists = *stream.stored, true
	}
	stream.exists = stream.exists || changes.CreatesStream
	stream.result.Described = stream.result.Described || changes.Stream != nil && changes.Stream.Name != ""
	if stream.result.Latest, err = f.findLatestPoint(loader.Ctx, update, stream, changes); err != nil {
		return err
	}
	if stream.exists {
		if err := f.updateExpiry(update, &stream.result, loader); err != nil {
			return err
		}
	}
	tree := &treeUpdate{shape: &f.store.Shape, garbage: &f.garbage, writer: f.newDraftWriter(update, id),
		relocation: update.Relocation.SelectStream(update.Range, id), version: update.version, indexedNodeLimit: update.indexedNodeLimit}
	tree.cursor = treeread.NewCursor(loader, changes, series.AllTime, tree.keepsLeaf)
	defer tree.cursor.Close()
	tree.stored = &updateLoader{loader: loader, changes: changes, relocation: tree.relocation, addsIndex: update.AddsIndex,
		getBatchLimit: func() int { return maxPrefetchedEntries / len(f.streamTokens) }}
	tree.cursor.LoadLeaf = tree.stored.loadEntry
	if stream.drafts, err = tree.updateTops(stream.result.Tops); err != nil || len(stream.drafts) == 0 {
		return err
	}
	if !f.reserveDrafts(stream) {
		tree.writer.writeSubtrees(stream.drafts, stream.getEdgeHeight())
	}
	return nil
}

// hintTrees adds dropped trees to the garbage.
func (f *flush) hintTrees(trees treeformat.Trees) {
	for _, tops := range trees {
		for index := range tops {
			f.garbage.AddSubtree(&tops[index])
		}
	}
}

// writeCatalog writes the catalog and the metadata if they changed, and updates root.
func (f *flush) writeCatalog(
	ctx context.Context, update *RangeUpdate, root *treeformat.RangeRoot, stored treeformat.Catalog, next treeformat.CatalogBlob, losesNames bool,
) error {
	updated := next.Streams
	hasContent := len(updated) > 0 || !next.History.IsEmpty()
	replaceMetadata := func(streams []series.Stream) {
		f.garbage.AddBlob(&root.Metadata)
		if root.Metadata = (treeformat.Pointer{}); hasContent {
			root.Metadata = f.writeRedundantBlob(f.uploader.layout.getLifetime(treeformat.RootHeight), update.Range, treeformat.EncodeMetadata(streams))
			root.Metadata.HasSecondCopy = true
		}
	}
	hasSameIdentity := func(old, current treeformat.CatalogStream) bool {
		change, _ := treeread.ResolveIdentity(update.Deltas[old.ID])
		return old.ID == current.ID && old.Described == current.Described && !change.DeletesStream && change.TagChanges == nil
	}
	keepsIdentities := !losesNames && root.Metadata.IsStored() && slices.EqualFunc(stored, updated, hasSameIdentity)
	if losesNames {
		replaceMetadata(updated.ForgetNames())
	} else if !keepsIdentities || update.Relocation.MovesBlob(&root.Metadata) || update.needsSecondCopy(&root.Metadata, root.LocateMetadataCopy()) {
		streams, err := f.store.ListStreams(ctx, update.RangeState, treeread.AcceptAllStreams)
		if err != nil {
			return err
		}
		replaceMetadata(streams)
	}
	hasSameTree := func(old, current treeformat.CatalogStream) bool {
		return old.Latest.IsKnown == current.Latest.IsKnown && slices.EqualFunc(old.Tops, current.Tops, isSameEntry) && isSameExpiry(old.Expiry, current.Expiry)
	}
	isSame := keepsIdentities && update.version == 0 && slices.EqualFunc(stored, updated, hasSameTree)
	isMoved := update.Relocation.MovesBlob(&root.Catalog) || update.Relocation.MovesBlob(&root.CatalogCopy)
	if isSame && !isMoved && !update.needsSecondCopy(&root.Catalog, &root.CatalogCopy) {
		return nil
	}
	f.garbage.AddBlob(&root.Catalog)
	f.garbage.AddBlob(&root.CatalogCopy)
	if root.Catalog, root.CatalogCopy = (treeformat.Pointer{}), (treeformat.Pointer{}); hasContent {
		data := next.Encode()
		root.Catalog = f.writeRangeBlob(shortLived, update.Range, data)
		root.CatalogCopy = f.writeRangeBlob(untilNextCatalog, update.Range, data)
	}
	return nil
}
