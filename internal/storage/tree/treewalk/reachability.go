package treewalk

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// maxScanCores bounds the cores on which a search parses nodes.
const maxScanCores = 4

// maxSearchNodes is the number of nodes of one level that a search reads before it descends.
const maxSearchNodes = 16384

// treeSearch finds the pointers into many objects. It descends through all trees one
// level at a time, so the catalogs and the nodes that one flush wrote share requests.
type treeSearch struct {
	ctx   context.Context
	store *Walker
	// targets is indexed by range, then by stream.
	targets map[uint32]map[series.StreamID]targetList
	// unread holds the nodes of the next level. isQueued keeps several roots from adding one twice.
	unread   []*searchNode
	isQueued map[subtreePart]bool
}

// targetList holds targets of one stream.
type targetList []*searchTarget

// subtreePart is the blobs of a subtree that overlap an interval.
type subtreePart struct {
	treeformat.Pointer
	interval series.Interval
}

// searchNode is a node below which a blob of targets can be.
type searchNode struct {
	subtreePart
	height  uint8
	parent  *searchNode
	targets targetList
	// ancestorOf holds the targets for which a blob was found below the node.
	ancestorOf targetList
}

func newTreeSearch(ctx context.Context, store *Walker) *treeSearch {
	return &treeSearch{ctx: ctx, store: store, targets: map[uint32]map[series.StreamID]targetList{}, isQueued: map[subtreePart]bool{}}
}

func (t *treeSearch) addTarget(target *searchTarget) {
	streams := t.targets[target.rangeIndex]
	if streams == nil {
		streams = map[series.StreamID]targetList{}
		t.targets[target.rangeIndex] = streams
	}
	streams[target.id] = append(streams[target.id], target)
}

// visitRoots runs the search, and updates the usage of each target.
func (t *treeSearch) visitRoots(getRoots func(rangeIndex uint32) [][]byte) error {
	var uncached []*treeformat.RangeRoot
	var catalogTargets []map[series.StreamID]targetList
	for _, rangeIndex := range slices.Sorted(maps.Keys(t.targets)) {
		targets := t.targets[rangeIndex]
		for _, encodedRoot := range getRoots(rangeIndex) {
			root, err := treeformat.ParseRoot(encodedRoot)
			if err != nil {
				recordRangeDamage(targets, err)
				continue
			}
			targets[series.StreamID{}].countBlob(&root.Catalog, nil)
			targets[series.StreamID{}].countBlob(&root.CatalogCopy, nil)
			targets[series.StreamID{}].countBlob(&root.Metadata, nil)
			targets[series.StreamID{}].countBlob(&root.Marks, nil)
			if streams, found := treeload.GetCached[treeformat.Catalog](&t.store.Storage, &root.Catalog); found {
				t.visitCatalog(streams, targets)
			} else if root.Catalog.IsStored() {
				uncached = append(uncached, &root)
				catalogTargets = append(catalogTargets, targets)
			}
		}
	}
	parse := func(index int, data []byte) error {
		streams, sizeBytes, err := treeformat.ParseCatalog(data)
		if err == nil {
			t.store.PutCached(uncached[index].Catalog, treeload.CacheItem{Value: streams, SizeBytes: sizeBytes})
			t.visitCatalog(streams, catalogTargets[index])
		}
		return err
	}
	recordDamage := func(index int, err error) { recordRangeDamage(catalogTargets[index], err) }
	if err := t.store.scanCatalogs(t.ctx, uncached, parse, recordDamage); err != nil {
		return err
	}
	return t.visitUnreadNodes()
}

// scanCatalogs is blobio.Source.Scan of the catalogs of roots, with a fallback to second copies.
func (s *Walker) scanCatalogs(ctx context.Context, roots []*treeformat.RangeRoot, parse func(int, []byte) error, recordDamage func(int, error)) error {
	var catalogs, copies []*treeformat.Pointer
	for _, root := range roots {
		catalogs = append(catalogs, &root.Catalog)
	}
	var indexes []int
	err := s.Blobs.Scan(ctx, catalogs, parse, func(index int, err error) {
		if second := &roots[index].CatalogCopy; second.IsStored() {
			copies, indexes = append(copies, second), append(indexes, index)
		} else {
			recordDamage(index, err)
		}
	})
	if err != nil || len(copies) == 0 {
		return err
	}
	parseCopy := func(position int, data []byte) error { return parse(indexes[position], data) }
	return s.Blobs.Scan(ctx, copies, parseCopy, func(position int, err error) { recordDamage(indexes[position], err) })
}

func (t *treeSearch) visitCatalog(streams treeformat.Catalog, targets map[series.StreamID]targetList) {
	for index := range streams {
		for _, tops := range streams[index].GetTrees() {
			t.visitEntries(tops, series.AllTime, targets[streams[index].ID], nil)
		}
	}
}

// visitEntries counts the entries that overlap interval, and queues those that must be read.
// parent is nil for the tops of a stream.
func (t *treeSearch) visitEntries(entries []treeformat.Entry, interval series.Interval, targets targetList, parent *searchNode) {
	entries = SelectOverlapping(entries, interval.Start, interval.End-1)
	for index := range entries {
		current := &entries[index]
		targets.countBlob(&current.Pointer, parent)
		below, key := targets.selectBelow(current), subtreePart{current.Pointer, interval}
		if len(below) == 0 || t.isQueued[key] {
			continue
		}
		node := &searchNode{subtreePart: key, height: current.Height, parent: parent, targets: below}
		for spanIndex := range current.LeafSpans {
			below.countBlob(&current.LeafSpans[spanIndex], node)
		}
		if len(current.LeafSpans) == 0 {
			t.unread = append(t.unread, node)
			t.isQueued[key] = true
		}
	}
}

// visitUnreadNodes empties t.unread, and searches below those nodes.
func (t *treeSearch) visitUnreadNodes() error {
	level := t.unread
	t.unread = nil
	clear(t.isQueued)
	slices.SortFunc(level, func(a, b *searchNode) int { return blobio.CompareLocations(&a.Pointer, &b.Pointer) })
	for batch := range slices.Chunk(level, maxSearchNodes) {
		if err := t.readNodes(batch); err != nil {
			return err
		}
		if err := t.visitUnreadNodes(); err != nil {
			return err
		}
	}
	return nil
}

// readNodes visits the children of nodes. It parses on at most a quarter of the cores, because it runs beside live ingest.
func (t *treeSearch) readNodes(nodes []*searchNode) error {
	blobs := make([]*treeformat.Pointer, len(nodes))
	for index, node := range nodes {
		blobs[index] = &node.Pointer
	}
	var mutex sync.Mutex
	parse := func(index int, data []byte) error {
		children, err := treeformat.ParseNode(data, nodes[index].height)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		t.visitEntries(children, nodes[index].interval, nodes[index].targets, nodes[index])
		return nil
	}
	recordDamage := func(index int, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		nodes[index].targets.recordDamage(err)
	}
	coreCount := min(max(runtime.GOMAXPROCS(0)/4, 1), maxScanCores)
	return t.store.Blobs.ScanOnCores(t.ctx, blobs, coreCount, parse, recordDamage)
}

// selectBelow returns the targets that can have a blob below node.
func (l targetList) selectBelow(node *treeformat.Entry) (selected targetList) {
	for _, target := range l {
		if target.extents.MayHoldDescendant(node) {
			selected = append(selected, target)
		}
	}
	return selected
}

// countBlob adds a reachable blob and its ancestors to the usage of its object, if that is a target.
func (l targetList) countBlob(blob *treeformat.Pointer, parent *searchNode) {
	index := slices.IndexFunc(l, func(target *searchTarget) bool { return target.object == blob.Object })
	if index < 0 {
		return
	}
	target := l[index]
	target.usage.Reachable += blob.GetStoredBytes()
	for ; parent != nil && !slices.Contains(parent.ancestorOf, target); parent = parent.parent {
		parent.ancestorOf = append(parent.ancestorOf, target)
		if parent.Object != target.object {
			target.usage.Ancestors += int64(parent.Length)
		}
	}
}

func (l targetList) recordDamage(err error) {
	for _, target := range l {
		target.usage.Damage = err
	}
}

func recordRangeDamage(streams map[series.StreamID]targetList, err error) {
	for _, targets := range streams {
		targets.recordDamage(err)
	}
}
