package tree

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/series"
)

const (
	// firstSampleStreams is the number of streams after which MeasureUsage first may stop.
	firstSampleStreams = 8
	// After randomSampleStreams it proceeds by range, so that it parses each catalog once even if few fit in the cache.
	randomSampleStreams = 120
	// maxSearchCatalogBytes bounds the memory of the catalogs that it parses at once.
	maxSearchCatalogBytes = 16 << 20
)

// Usage says how much of an object some roots reach, in bytes of blobs.
type Usage struct {
	Total, Examined, Reachable int64
	// Ancestors counts the nodes in other objects above the reachable blobs. A
	// relocation replaces them, so it makes that much new garbage.
	Ancestors int64
}

// IsUnreachable reports whether it is proven that no blob is reachable.
func (u Usage) IsUnreachable() bool { return u.Examined == u.Total && u.Reachable == 0 }

type streamKey struct {
	rangeIndex uint32
	id         series.StreamID
}

func compareStreamKeys(a, b streamKey) int {
	return cmp.Or(cmp.Compare(a.rangeIndex, b.rangeIndex), compareIDs(a.id, b.id))
}

// groupExtents returns the extents of each stream. Those of catalogs and
// metadata lists have the zero ID.
func (i *ObjectIndex) groupExtents() map[streamKey]extentList {
	groups := map[streamKey]extentList{}
	for _, current := range i.extents {
		key := streamKey{current.rangeIndex, current.stream}
		groups[key] = append(groups[key], current)
	}
	return groups
}

// ListRanges returns the ranges that have blobs in the object, in ascending order.
func (i *ObjectIndex) ListRanges() []uint32 {
	ranges := map[uint32]bool{}
	for _, current := range i.extents {
		ranges[current.rangeIndex] = true
	}
	return slices.Sorted(maps.Keys(ranges))
}

// MeasureUsage searches the roots that getRoots returns for each range for the
// blobs of an object. A blob counts once for each root that reaches it. It
// examines the streams in random order, and stops early if isConclusive accepts
// a partial result. Its cost depends on the object, and not on the trees' size.
func (s *Store) MeasureUsage(ctx context.Context, index *ObjectIndex, getRoots func(rangeIndex uint32) [][]byte, isConclusive func(Usage) bool) (Usage, error) {
	var usage Usage
	groups := index.groupExtents()
	usage.Total = extentList(index.extents).sumBytes()
	keys := slices.SortedFunc(maps.Keys(groups), compareStreamKeys)
	s.scheduler.Random().Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	slices.SortFunc(keys[min(randomSampleStreams, len(keys)):], func(a, b streamKey) int {
		return cmp.Compare(a.rangeIndex, b.rangeIndex)
	})
	search := &objectSearch{object: index.Name, extents: groups, catalogBytes: semaphore.NewWeighted(maxSearchCatalogBytes)}
	for batchSize := firstSampleStreams; len(keys) > 0; batchSize = min(2*batchSize, maxConcurrentReads) {
		batch := keys[:min(batchSize, len(keys))]
		keys = keys[len(batch):]
		keysByRange := map[uint32][]streamKey{}
		for _, key := range batch {
			usage.Examined += groups[key].sumBytes()
			keysByRange[key.rangeIndex] = append(keysByRange[key.rangeIndex], key)
		}
		group, groupContext := s.newGroupWithContext(ctx)
		for _, rangeIndex := range slices.Sorted(maps.Keys(keysByRange)) {
			rangeKeys := keysByRange[rangeIndex]
			for _, root := range getRoots(rangeIndex) {
				group.Go(func() error { return search.visitRoot(group, s.newLoader(groupContext), root, rangeKeys) })
			}
		}
		if err := group.Wait(); err != nil {
			return Usage{Total: usage.Total}, err
		}
		usage.Reachable, usage.Ancestors = search.foundBytes.Load(), search.ancestorBytes.Load()
		if isConclusive(usage) {
			break
		}
	}
	return usage, nil
}

func (l extentList) sumBytes() (sizeBytes int64) {
	for _, current := range l {
		sizeBytes += int64(current.sizeBytes)
	}
	return sizeBytes
}

// objectSearch finds the pointers of many streams into one object.
type objectSearch struct {
	object        string
	extents       map[streamKey]extentList
	catalogBytes  *semaphore.Weighted
	foundBytes    atomic.Int64
	ancestorBytes atomic.Int64
}

// visitRoot starts the search of each of keys, which belong to the root's range, in group.
func (o *objectSearch) visitRoot(group workGroup, loader *loader, encodedRoot []byte, keys []streamKey) error {
	root, err := parseRoot(encodedRoot)
	if err != nil {
		return err
	}
	catalogBytes := min(catalogExpansion*int64(root.catalog.length), maxSearchCatalogBytes)
	if err := o.catalogBytes.Acquire(loader.ctx, catalogBytes); err != nil {
		return err
	}
	defer o.catalogBytes.Release(catalogBytes)
	loadCatalog := sync.OnceValues(func() (catalog, error) { return loader.loadCatalog(&root) })
	for _, key := range keys {
		search := blobSearch{loader: loader, object: o.object, extents: o.extents[key]}
		if key.id == (series.StreamID{}) {
			search.visitPointer(&root.catalog)
			search.visitPointer(&root.metadata)
		}
		var tops []entry
		if slices.ContainsFunc(search.extents, func(candidate extent) bool { return candidate.height != rootHeight }) {
			streams, err := loadCatalog()
			if err != nil {
				return err
			}
			if stream := streams.findStream(key.id); stream != nil {
				tops = stream.tops
			}
		}
		group.Go(func() error {
			err := search.visitEntries(tops)
			o.foundBytes.Add(search.foundBytes)
			o.ancestorBytes.Add(search.ancestorBytes)
			return err
		})
	}
	return nil
}

// blobSearch finds the pointers of one stream into one object.
type blobSearch struct {
	loader        *loader
	object        string
	extents       extentList
	foundBytes    int64
	ancestorBytes int64
}

func (b *blobSearch) visitPointer(blob *pointer) {
	if blob.object == b.object {
		b.foundBytes += int64(blob.length)
	}
}

func (b *blobSearch) visitEntries(entries []entry) error {
	var parents []*entry
	for index := range entries {
		current := &entries[index]
		if b.visitPointer(&current.pointer); b.extents.mayHoldDescendant(current) {
			parents = append(parents, current)
		}
	}
	contents, err := b.loader.loadEntries(parents, false)
	for index := 0; index < len(contents) && err == nil; index++ {
		foundBefore := b.foundBytes
		if err = b.visitEntries(contents[index].children); b.foundBytes > foundBefore && parents[index].object != b.object {
			b.ancestorBytes += int64(parents[index].length)
		}
	}
	return err
}
