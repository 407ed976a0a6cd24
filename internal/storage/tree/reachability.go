package tree

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/series"
)

// firstSampleStreams is the number of streams after which MeasureUsage first may stop.
const firstSampleStreams = 8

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
	for batchSize := firstSampleStreams; len(keys) > 0; batchSize = min(2*batchSize, maxConcurrentReads) {
		var reachable, ancestors atomic.Int64
		group, groupContext := s.newGroupWithContext(ctx)
		batch := keys[:min(batchSize, len(keys))]
		keys = keys[len(batch):]
		for _, key := range batch {
			usage.Examined += groups[key].sumBytes()
			for _, root := range getRoots(key.rangeIndex) {
				group.Go(func() error {
					search := blobSearch{loader: s.newLoader(groupContext), object: index.Name, extents: groups[key]}
					err := search.visitRoot(root, key.id)
					reachable.Add(search.foundBytes)
					ancestors.Add(search.ancestorBytes)
					return err
				})
			}
		}
		if err := group.Wait(); err != nil {
			return Usage{Total: usage.Total}, err
		}
		usage.Ancestors += ancestors.Load()
		if usage.Reachable += reachable.Load(); isConclusive(usage) {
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

func (b *blobSearch) visitRoot(encoded []byte, id series.StreamID) error {
	root, err := parseRoot(encoded)
	if err != nil {
		return err
	}
	if id == (series.StreamID{}) {
		b.visitPointer(&root.catalog)
		b.visitPointer(&root.metadata)
	}
	if !slices.ContainsFunc(b.extents, func(candidate extent) bool { return candidate.height != rootHeight }) {
		return nil
	}
	streams, err := b.loader.loadCatalog(&root)
	if stream := streams.findStream(id); err == nil && stream != nil {
		return b.visitEntries(stream.tops)
	}
	return err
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
