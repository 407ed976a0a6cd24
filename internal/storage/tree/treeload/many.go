package treeload

import (
	"bytes"
	"context"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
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

// LoadCatalogs returns the catalog of each of roots, or nil for a damaged one. Of several, it
// reads the second copies, between which no nodes lie.
func (l *Loader) LoadCatalogs(roots []*treeformat.RangeRoot) ([]*treeformat.CatalogBlob, error) {
	return loadManyParsed(l, roots, treeformat.ParseCatalogBlob, func(root *treeformat.RangeRoot) (key, source *treeformat.Pointer) {
		if root.CatalogCopy.IsStored() && len(roots) > 1 {
			return &root.Catalog, &root.CatalogCopy
		}
		return &root.Catalog, &root.Catalog
	})
}

// LoadMetadataLists returns the metadata list of each of roots, or nil for a damaged one.
func (l *Loader) LoadMetadataLists(roots []*treeformat.RangeRoot) ([]*[]series.Stream, error) {
	return loadManyParsed(l, roots, treeformat.ParseMetadata, func(root *treeformat.RangeRoot) (key, source *treeformat.Pointer) {
		return &root.Metadata, &root.Metadata
	})
}

// runningRead is a value of Storage.RunningReads.
type runningRead struct {
	isFinished chan struct{}
	value      any // It is nil after a failure.
}

// loadManyParsed is LoadParsed with shared requests. It waits for the blobs that a concurrent call is reading, instead
// of reading them too, and returns nil for those if that call fails.
func loadManyParsed[Value any](l *Loader, roots []*treeformat.RangeRoot, parse func([]byte) (Value, int, error),
	locate func(*treeformat.RangeRoot) (key, source *treeformat.Pointer),
) ([]*Value, error) {
	values, reads, isFinished := make([]*Value, len(roots)), make([]*runningRead, len(roots)), make(chan struct{})
	var ownReads []*runningRead
	var keys, sources []*treeformat.Pointer
	for index, root := range roots {
		key, source := locate(root)
		if value, isCached := GetCached[Value](l.Store, key); isCached || !key.IsStored() {
			values[index] = &value
			continue
		}
		reads[index] = &runningRead{isFinished: isFinished}
		if l.Store.RunningReads != nil {
			if other, isRunning := l.Store.RunningReads.LoadOrStore(*key, reads[index]); isRunning {
				reads[index] = other.(*runningRead)
				continue
			}
		}
		ownReads, keys, sources = append(ownReads, reads[index]), append(keys, key), append(sources, source)
	}
	err := l.Store.Blobs.ReadMany(l.Ctx, sources, func(index int, data []byte) {
		if value, sizeBytes, err := parse(data); err == nil {
			ownReads[index].value = &value
			l.Store.PutCached(*keys[index], CacheItem{value, sizeBytes})
		}
	})
	for index := 0; index < len(keys) && l.Store.RunningReads != nil; index++ {
		l.Store.RunningReads.Delete(*keys[index])
	}
	close(isFinished)
	for index, read := range reads {
		if read != nil && err == nil {
			if err = read.waitUntilFinished(l.Ctx); err == nil {
				values[index], _ = read.value.(*Value)
			}
		}
	}
	return values, err
}

func (r *runningRead) waitUntilFinished(ctx context.Context) (err error) {
	if !task.TryReceive(r.isFinished) {
		admission.WaitForIO(ctx, func() {
			if !task.System.Wait(ctx, r.isFinished) {
				err = ctx.Err()
			}
		})
	}
	return err
}
