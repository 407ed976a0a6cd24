package treeload

import (
	"bytes"
	"context"

	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// Loader reads and checks blobs for one operation.
type Loader struct {
	Store *Storage
	Ctx   context.Context
	// SkipsCache keeps the nodes and leaves that this loader reads out of the cache.
	SkipsCache bool
	// ExpectsMissingObjects suppresses the log entries about damage, for a root whose objects may be collected.
	ExpectsMissingObjects bool
	// Prefetched holds nodes that are already parsed.
	Prefetched map[treeformat.Pointer][]treeformat.Entry
	// PrefetchedBlobs holds the checked bytes of nodes and leaves.
	PrefetchedBlobs map[treeformat.Pointer][]byte
	// NeedsLeaves, if not nil, selects the nodes of height 1 that are read together with their leaves.
	NeedsLeaves func(*treeformat.Entry) bool
}

func (s *Storage) NewLoader(ctx context.Context) *Loader { return &Loader{Store: s, Ctx: ctx} }

func GetCached[Value any](s *Storage, blob *treeformat.Pointer) (value Value, found bool) {
	value, found = s.getCachedValue(blob).(Value)
	return value, found
}

// getCachedValue returns nil if blob is not cached.
func (s *Storage) getCachedValue(blob *treeformat.Pointer) any {
	if s.Cache == nil {
		return nil
	}
	return s.Cache.GetValue(*blob)
}

// ReadBlobs returns the checked bytes of each pointer, which can share memory.
func (l *Loader) ReadBlobs(pointers []*treeformat.Pointer) ([][]byte, error) {
	return l.Store.Blobs.ReadBatch(l.Ctx, pointers, len(pointers))
}

// Content is what an entry points to: a block for a leaf, otherwise children.
type Content struct {
	Block    []byte
	Children []treeformat.Entry
	SpanData [][]byte // The bytes of the entry's leaf spans, if they were read.
}

// FindCached returns the content of target, and whether it needs no read.
func (l *Loader) FindCached(target *treeformat.Entry) (result Content, found bool) {
	if result.Children, found = l.Prefetched[target.Pointer]; found {
		return result, true
	}
	blob, found := l.PrefetchedBlobs[target.Pointer]
	if !found {
		switch value := l.Store.getCachedValue(&target.Pointer).(type) {
		case []treeformat.Entry:
			return Content{Children: value}, true
		case []byte: // LoadMany caches nodes like leaves.
			blob = value
		default:
			return Content{}, false
		}
	}
	if target.Height == 0 {
		return Content{Block: blob}, true
	}
	children, err := treeformat.ParseNode(blob, target.Height)
	if err == nil && !l.SkipsCache {
		l.Store.PutCached(target.Pointer, CacheItem{children, treeformat.MeasureEntries(children)})
	}
	return Content{Children: children}, err == nil
}

// LoadEntries returns the content of each entry. It caches leaves only if
// cachesLeaves is set.
func (l *Loader) LoadEntries(entries []*treeformat.Entry, cachesLeaves bool) ([]Content, error) {
	contents := make([]Content, len(entries))
	var missingIndexes []int
	var missing []*treeformat.Entry
	for index, target := range entries {
		var found bool
		if contents[index], found = l.FindCached(target); !found {
			missingIndexes, missing = append(missingIndexes, index), append(missing, target)
		}
	}
	blobs, spanData, err := l.readWithLeafSpans(missing)
	if err != nil {
		return nil, err
	}
	for blobIndex, index := range missingIndexes {
		target, blob := entries[index], blobs[blobIndex]
		if target.Height == 0 {
			contents[index].Block = blob
			if cachesLeaves && !l.SkipsCache {
				l.Store.PutCached(target.Pointer, CacheItem{bytes.Clone(blob), len(blob)})
			}
			continue
		}
		children, err := treeformat.ParseNode(blob, target.Height)
		if err != nil {
			return nil, blobio.NewCorruptionError(&target.Pointer, err)
		}
		contents[index] = Content{Children: children, SpanData: spanData[target]}
		if !l.SkipsCache {
			l.Store.PutCached(target.Pointer, CacheItem{children, treeformat.MeasureEntries(children)})
		}
	}
	return contents, nil
}

func (l *Loader) LoadChildren(node *treeformat.Entry) ([]treeformat.Entry, error) {
	contents, err := l.LoadEntries([]*treeformat.Entry{node}, false)
	if err != nil {
		return nil, err
	}
	return contents[0].Children, nil
}

// ReadParsed returns the zero value for a pointer to nothing. It reads the second copy of a damaged blob that has one.
func ReadParsed[Value any](l *Loader, blob *treeformat.Pointer, parse func([]byte) (Value, int, error)) (Value, int, error) {
	value, sizeBytes, err := ReadFirstCopy(l, blob, parse)
	if blob.HasSecondCopy && series.HasCode(err, series.CodeDataLoss) {
		return ReadFirstCopy(l, treeformat.LocateSecondCopy(blob), parse)
	}
	return value, sizeBytes, err
}

// ReadFirstCopy is ReadParsed without the fallback.
func ReadFirstCopy[Value any](l *Loader, blob *treeformat.Pointer, parse func([]byte) (Value, int, error)) (value Value, sizeBytes int, err error) {
	if !blob.IsStored() {
		return value, 0, nil
	}
	blobs, err := l.ReadBlobs([]*treeformat.Pointer{blob})
	if err != nil {
		return value, 0, err
	}
	parsed, sizeBytes, err := parse(blobs[0])
	if err != nil {
		return value, 0, blobio.NewCorruptionError(blob, err)
	}
	return parsed, sizeBytes, nil
}

// LoadParsed is ReadParsed through the cache.
func LoadParsed[Value any](l *Loader, blob *treeformat.Pointer, parse func([]byte) (Value, int, error)) (Value, error) {
	value, found := GetCached[Value](l.Store, blob)
	if found {
		return value, nil
	}
	value, sizeBytes, err := ReadParsed(l, blob, parse)
	if err == nil && blob.IsStored() {
		l.Store.PutCached(*blob, CacheItem{value, sizeBytes})
	}
	return value, err
}

func (l *Loader) LoadCatalog(root *treeformat.RangeRoot) (treeformat.Catalog, error) {
	blob, err := l.LoadCatalogBlob(root)
	return blob.Streams, err
}

func (l *Loader) LoadCatalogBlob(root *treeformat.RangeRoot) (treeformat.CatalogBlob, error) {
	blob, err := LoadParsed(l, &root.Catalog, treeformat.ParseCatalogBlob)
	if root.CatalogCopy.IsStored() && series.HasCode(err, series.CodeDataLoss) {
		if copied, copyError := LoadParsed(l, &root.CatalogCopy, treeformat.ParseCatalogBlob); !series.HasCode(copyError, series.CodeDataLoss) {
			return copied, copyError
		}
	}
	return blob, err
}

// ReadCatalog is LoadCatalog without the cache.
func (l *Loader) ReadCatalog(root *treeformat.RangeRoot) (treeformat.Catalog, error) {
	uncached := *l.Store
	uncached.Cache = nil
	return uncached.NewLoader(l.Ctx).LoadCatalog(root)
}

func (l *Loader) LoadMetadata(root *treeformat.RangeRoot) ([]series.Stream, error) {
	return LoadParsed(l, &root.Metadata, treeformat.ParseMetadata)
}

// LoadRoot parses a root, and loads its catalog.
func (s *Storage) LoadRoot(ctx context.Context, encodedRoot []byte) (treeformat.RangeRoot, treeformat.CatalogBlob, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return root, treeformat.CatalogBlob{}, err
	}
	stored, err := s.NewLoader(ctx).LoadCatalogBlob(&root)
	return root, stored, err
}
