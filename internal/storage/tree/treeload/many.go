package treeload

import (
	"bytes"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// EntryLoad is an entry for LoadMany, and its result.
type EntryLoad struct {
	Entry *treeformat.Entry
	// Interval selects the children of a node, as for treeformat.SelectNearby.
	Interval series.Interval
	IsCached bool // The blob is added to the cache.
	// Content stays empty if the blob is damaged.
	Content
}

// LoadMany sets the content of each of loads. It shares requests among entries of different trees.
func (l *Loader) LoadMany(loads []EntryLoad) error {
	var missing []*EntryLoad
	var blobs []*treeformat.Pointer
	for index := range loads {
		if err := admission.Yield(l.Ctx); err != nil {
			return err
		}
		if load := &loads[index]; !load.setCachedContent(l.Store.getCachedValue(&load.Entry.Pointer)) {
			missing, blobs = append(missing, load), append(blobs, &load.Entry.Pointer)
		}
	}
	return l.Store.Blobs.ReadMany(l.Ctx, blobs, func(index int, data []byte) {
		load := missing[index]
		if load.IsCached || load.Entry.Height == 0 {
			data = bytes.Clone(data)
		}
		if load.setCachedContent(data) && load.IsCached {
			l.Store.PutCached(load.Entry.Pointer, CacheItem{data, len(data)}) // A parsed node would take four times as much.
		}
	})
}

// setCachedContent takes the value of a CacheItem, and reports whether that is the content.
func (l *EntryLoad) setCachedContent(value any) bool {
	switch value := value.(type) {
	case []treeformat.Entry:
		l.Children = treeformat.SelectNearby(value, l.Interval)
	case []byte:
		if l.Entry.Height == 0 {
			l.Block = value
		} else if children, err := treeformat.ParseNearbyChildren(value, l.Entry.Height, l.Interval); err == nil {
			l.Children = children
		}
	}
	return l.Block != nil || l.Children != nil
}

// PreloadCatalogs adds the catalogs of roots to the cache. It reads their second copies, between which no nodes lie.
func (l *Loader) PreloadCatalogs(roots []*treeformat.RangeRoot) error {
	return preloadParsed(l, roots, treeformat.ParseCatalogBlob, func(root *treeformat.RangeRoot) (key, source *treeformat.Pointer) {
		if root.CatalogCopy.IsStored() && len(roots) > 1 {
			return &root.Catalog, &root.CatalogCopy
		}
		return &root.Catalog, &root.Catalog
	})
}

// PreloadMetadata adds the metadata lists of roots to the cache.
func (l *Loader) PreloadMetadata(roots []*treeformat.RangeRoot) error {
	return preloadParsed(l, roots, treeformat.ParseMetadata, func(root *treeformat.RangeRoot) (key, source *treeformat.Pointer) {
		return &root.Metadata, &root.Metadata
	})
}

// preloadParsed omits what is damaged. It waits for the blobs that a concurrent call is reading, instead of reading them too.
func preloadParsed[Value any](l *Loader, roots []*treeformat.RangeRoot, parse func([]byte) (Value, int, error),
	locate func(*treeformat.RangeRoot) (key, source *treeformat.Pointer),
) error {
	if l.Store.Cache == nil {
		return nil
	}
	var keys, sources []*treeformat.Pointer
	var concurrentReads []chan struct{}
	isFinished := make(chan struct{})
	for _, root := range roots {
		key, source := locate(root)
		if _, isCached := GetCached[Value](l.Store, key); isCached || !key.IsStored() {
			continue
		}
		if other, isRunning := l.Store.RunningReads.LoadOrStore(*key, isFinished); isRunning {
			concurrentReads = append(concurrentReads, other.(chan struct{}))
		} else {
			keys, sources = append(keys, key), append(sources, source)
		}
	}
	err := l.Store.Blobs.ReadMany(l.Ctx, sources, func(index int, data []byte) {
		if value, sizeBytes, err := parse(data); err == nil {
			l.Store.PutCached(*keys[index], CacheItem{value, sizeBytes})
		}
	})
	for _, key := range keys {
		l.Store.RunningReads.Delete(*key)
	}
	close(isFinished)
	for index := 0; index < len(concurrentReads) && err == nil; index++ {
		admission.WaitForIO(l.Ctx, func() {
			select {
			case <-concurrentReads[index]:
			case <-l.Ctx.Done():
				err = l.Ctx.Err()
			}
		})
	}
	return err
}
