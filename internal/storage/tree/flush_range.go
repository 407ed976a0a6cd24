package tree

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// streamFlush is the change of one stream.
type streamFlush struct {
	stored  *treeformat.CatalogStream // Nil for a new stream.
	deltas  []memtable.Delta
	result  treeformat.CatalogStream
	exists  bool
	drafts  []draft // The new tops.
	damage  error   // The reason for which the tree cannot be updated, with series.CodeDataLoss.
	hasData bool    // The stream has deltas, so its next flush is likely to have some too.
	// slicedBytes is the stream's part of flush.slicedDraftBytes.
	slicedBytes int64
}

// getEdgeHeight returns the height up to which the top subtrees are short-lived.
func (s *streamFlush) getEdgeHeight() uint8 {
	if s.hasData {
		return treeformat.MaxEdgeHeight
	}
	return 0
}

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
	admission.WaitForIO(ctx, func() { err = f.catalogBytes.Acquire(ctx, catalogBytes) })
	if err != nil {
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

// flushStreams returns the streams among ids that exist after update, or a damagedStreamsError.
func (f *flush) flushStreams(ctx context.Context, update *RangeUpdate, stored treeformat.Catalog, ids []series.StreamID,
) (updated treeformat.Catalog, err error) {
	damaged := new(damagedStreamsError)
	for batch := range slices.Chunk(ids, treeload.StreamsPerBatch) {
		if updated, err = f.appendFlushedStreams(ctx, updated, update, stored, batch, damaged); err != nil {
			return nil, err
		}
		if damaged.error != nil && !update.DefersOnDamage {
			break
		}
	}
	if damaged.error != nil {
		return nil, damaged
	}
	return updated, nil
}

// appendFlushedStreams appends the streams among ids that exist after update. It adds those that need damaged data to damaged instead.
func (f *flush) appendFlushedStreams(
	ctx context.Context, updated treeformat.Catalog, update *RangeUpdate, stored treeformat.Catalog, ids []series.StreamID, damaged *damagedStreamsError,
) (treeformat.Catalog, error) {
	streams := make([]streamFlush, len(ids))
	for index, id := range ids {
		deltas := update.Deltas[id]
		streams[index] = streamFlush{stored: stored.FindStream(id), deltas: slices.Concat(deltas, update.makeExpiryDeltas(id)), result: treeformat.CatalogStream{ID: id}, hasData: len(deltas) > 0}
	}
	edgeNodes, err := f.prefetchEdges(ctx, update, streams)
	if err != nil {
		return nil, err
	}
	defer func() {
		for index := range streams {
			f.slicedDraftBytes.Add(-streams[index].slicedBytes)
		}
	}()
	// The blobs that a relocation moves are adjacent for the streams of a batch, and not for one stream of a sliced flush.
	storage := f.store.Storage
	if expected := append(update.Relocation.LocateStreams(ids), f.locateEdgeLeaves(streams, edgeNodes)...); len(expected) > 0 {
		storage.Blobs.Objects = blobio.ShareReads(f.ctx, storage.Blobs.Objects, expected)
	}
	err = f.store.Executor.RunShortTasks(ctx, len(streams), func(ctx context.Context, index int) error {
		f.acquireStreamToken(ctx)
		defer func() { <-f.streamTokens }()
		err := f.flushStream(update, &streams[index], &treeload.Loader{Store: &storage, Ctx: ctx, SkipsCache: true, Prefetched: edgeNodes})
		if series.HasCode(err, series.CodeDataLoss) {
			streams[index], err = streamFlush{damage: err}, nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := admission.Yield(ctx); err != nil {
		return nil, err
	}
	if err := f.writeSlices(ctx, update, streams); err != nil {
		return nil, err
	}
	// The edges of a batch are adjacent, so the next flush reads them in one request.
	var edges []newBlob
	for index := range streams {
		writer, tops := f.newDraftWriter(update, ids[index]), streams[index].drafts
		for topIndex := range tops {
			edges = writer.appendBlobs(edges, &tops[topIndex], tops[topIndex].Height)
		}
	}
	f.uploader.writeBlobs(shortLived, edges)
	for index := range streams {
		if stream := &streams[index]; stream.exists {
			stream.result.Tops = unwrapDrafts(stream.drafts)
			updated = append(updated, stream.result)
		} else if stream.damage != nil {
			damaged.error, damaged.ids = stream.damage, append(damaged.ids, ids[index])
		}
	}
	return updated, nil
}

func (f *flush) acquireStreamToken(ctx context.Context) {
	select {
	case f.streamTokens <- struct{}{}:
	default:
		admission.Release(ctx)
		f.streamTokens <- struct{}{}
		_ = admission.Yield(ctx) // The next read returns its error.
	}
}

// prefetchEdges reads the nodes that an append to each stream, or a relocation, replaces at its right edge.
func (f *flush) prefetchEdges(ctx context.Context, update *RangeUpdate, streams []streamFlush) (map[treeformat.Pointer][]treeformat.Entry, error) {
	var edges []*treeformat.Entry
	for _, stream := range streams {
		relocation := update.Relocation.SelectStream(update.Range, stream.result.ID)
		for index := 0; stream.stored != nil && index < len(stream.stored.Tops); index++ {
			if top := &stream.stored.Tops[index]; top.Height <= treeformat.MaxEdgeHeight && (stream.hasData || relocation.AffectsSubtree(top)) {
				edges = append(edges, top)
			}
		}
	}
	contents, err := (&treeload.Loader{Store: &f.store.Storage, Ctx: ctx, SkipsCache: true}).LoadEntries(edges, false)
	if series.HasCode(err, series.CodeDataLoss) {
		return nil, nil // A deletion drops a damaged node without reading it.
	}
	nodes := make(map[treeformat.Pointer][]treeformat.Entry, len(contents))
	for index := range contents {
		nodes[edges[index].Pointer] = contents[index].Children
	}
	return nodes, err
}

// flushStream updates one tree, and writes all of it but the short-lived edge.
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
	if !f.reserveSlicedDrafts(stream) {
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
