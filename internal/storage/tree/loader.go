package tree

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/platform/timeslice"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// Blobs of one object are read in one request if at most maxReadGapBytes lie
// between them.
const (
	maxReadGapBytes    = 32 << 10
	maxReadBytes       = 1 << 20
	maxConcurrentReads = 64
)

// loader reads and checks blobs for one operation.
type loader struct {
	store *Store
	ctx   context.Context
	// skipsCache keeps the nodes and leaves that this loader reads out of the cache.
	skipsCache bool
	// prefetched holds nodes that are already parsed.
	prefetched map[pointer][]entry
	// cpuTokens, if not nil, holds a token of the caller, which is released during reads.
	cpuTokens chan struct{}
}

func (s *Store) newLoader(ctx context.Context) *loader { return &loader{store: s, ctx: ctx} }

func newCorruptionError(blob *pointer, cause any) error {
	return series.Errorf(series.CodeDataLoss, "read blob at %s: %v", blob.describe(), cause)
}

// readRange reads the bytes that blob locates, without checking them.
func (s *Store) readRange(ctx context.Context, blob *pointer) ([]byte, error) {
	data, err := s.objects.ReadAt(ctx, blob.object, int64(blob.offset), int(blob.length))
	switch {
	case err == nil:
		return data, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, objectstore.ErrNotFound), errors.Is(err, objectstore.ErrOutOfRange):
		return nil, newCorruptionError(blob, err)
	default:
		return nil, series.Errorf(series.CodeUnavailable, "read blob at %s: %v", blob.describe(), err)
	}
}

// readBlobs returns the checked bytes of each pointer, which can share memory.
// It coalesces nearby blobs and sends the requests concurrently.
func (l *loader) readBlobs(pointers []*pointer) (blobs [][]byte, err error) {
	if len(pointers) == 0 {
		return nil, nil
	}
	if l.cpuTokens != nil {
		<-l.cpuTokens
		defer func() { l.cpuTokens <- struct{}{} }()
	}
	timeslice.WaitForIO(l.ctx, func() { blobs, err = l.readCoalesced(pointers) })
	return blobs, err
}

func (l *loader) readCoalesced(pointers []*pointer) ([][]byte, error) {
	order := make([]int, len(pointers))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(strings.Compare(pointers[a].object, pointers[b].object), cmp.Compare(pointers[a].offset, pointers[b].offset))
	})
	blobs := make([][]byte, len(pointers))
	group, ctx := l.store.newGroupWithContext(l.ctx)
	group.SetLimit(l.store.maxConcurrentReads)
	for len(order) > 0 {
		span, count := *pointers[order[0]], 1
		for ; count < len(order); count++ {
			next := pointers[order[count]]
			if next.object != span.object || int64(next.offset) > span.getEnd()+maxReadGapBytes || next.getEnd() > int64(span.offset)+maxReadBytes {
				break
			}
			span.length = max(span.length, uint32(next.getEnd())-span.offset)
		}
		members := order[:count]
		order = order[count:]
		readSpan := func() error {
			data, err := l.store.readRange(ctx, &span)
			for _, index := range members {
				if blob := pointers[index]; err == nil {
					blobs[index] = data[blob.offset-span.offset:][:blob.length:blob.length]
					if wire.Checksum(blobs[index]) != blob.checksum {
						err = newCorruptionError(blob, "checksum mismatch")
					}
				}
			}
			return err
		}
		if count == len(pointers) {
			err := readSpan()
			return blobs, cmp.Or(err, group.Wait())
		}
		group.Go(readSpan)
	}
	return blobs, group.Wait()
}

func getCached[Value any](s *Store, blob *pointer) (value Value, found bool) {
	if s.cache == nil {
		return value, false
	}
	item, _ := s.cache.GetIfPresent(*blob)
	value, found = item.value.(Value)
	return value, found
}

// content is what an entry points to: a block for a leaf, otherwise children.
type content struct {
	block    []byte
	children []entry
}

// findCached returns the content of target, and whether it needs no read.
func (l *loader) findCached(target *entry) (result content, found bool) {
	if target.height == 0 {
		result.block, found = getCached[[]byte](l.store, &target.pointer)
	} else if result.children, found = l.prefetched[target.pointer]; !found {
		result.children, found = getCached[[]entry](l.store, &target.pointer)
	}
	return result, found
}

// loadEntries returns the content of each entry. It caches leaves only if
// cachesLeaves is set.
func (l *loader) loadEntries(entries []*entry, cachesLeaves bool) ([]content, error) {
	contents := make([]content, len(entries))
	var missingIndexes []int
	var missing []*pointer
	for index, target := range entries {
		var found bool
		if contents[index], found = l.findCached(target); !found {
			missingIndexes, missing = append(missingIndexes, index), append(missing, &target.pointer)
		}
	}
	blobs, err := l.readBlobs(missing)
	if err != nil {
		return nil, err
	}
	for blobIndex, index := range missingIndexes {
		target, blob := entries[index], blobs[blobIndex]
		if target.height == 0 {
			contents[index].block = blob
			if cachesLeaves && !l.skipsCache {
				l.store.putCached(target.pointer, cacheItem{bytes.Clone(blob), len(blob)})
			}
			continue
		}
		children, err := parseNode(blob, target.height)
		if err != nil {
			return nil, newCorruptionError(&target.pointer, err)
		}
		contents[index].children = children
		if !l.skipsCache {
			l.store.putCached(target.pointer, cacheItem{children, len(children) * entryBytes})
		}
	}
	return contents, nil
}

func (l *loader) loadChildren(node *entry) ([]entry, error) {
	contents, err := l.loadEntries([]*entry{node}, false)
	if err != nil {
		return nil, err
	}
	return contents[0].children, nil
}

// readParsed returns the zero value for a pointer to nothing.
func readParsed[Value any](l *loader, blob *pointer, parse func([]byte) (Value, int, error)) (value Value, sizeBytes int, err error) {
	if !blob.isStored() {
		return value, 0, nil
	}
	blobs, err := l.readBlobs([]*pointer{blob})
	if err != nil {
		return value, 0, err
	}
	parsed, sizeBytes, err := parse(blobs[0])
	if err != nil {
		return value, 0, newCorruptionError(blob, err)
	}
	return parsed, sizeBytes, nil
}

// loadParsed is readParsed through the cache.
func loadParsed[Value any](l *loader, blob *pointer, parse func([]byte) (Value, int, error)) (Value, error) {
	value, found := getCached[Value](l.store, blob)
	if found {
		return value, nil
	}
	value, sizeBytes, err := readParsed(l, blob, parse)
	if err == nil && blob.isStored() {
		l.store.putCached(*blob, cacheItem{value, sizeBytes})
	}
	return value, err
}

func (l *loader) loadCatalog(root *rangeRoot) (catalog, error) {
	return loadParsed(l, &root.catalog, parseCatalog)
}

func (l *loader) loadMetadata(root *rangeRoot) ([]series.Stream, error) {
	return loadParsed(l, &root.metadata, parseMetadata)
}
