package treewalk

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
)

// maxPrefetchedSiblings covers an append, and bounds the memory for a stream that was rewritten.
const maxPrefetchedSiblings = 2

// edgeFrontier is one side of the comparison of a batch of streams.
type edgeFrontier struct {
	loader *treeload.Loader
	// subtrees has, for each stream, entries in time order that cover its tree.
	subtrees [][]treeformat.Entry
}

func newEdgeFrontier(l treeload.Loader, streams, batch treeformat.Catalog) *edgeFrontier {
	l.Prefetched = map[treeformat.Pointer][]treeformat.Entry{}
	frontier := &edgeFrontier{loader: &l}
	for index := range batch {
		frontier.subtrees = append(frontier.subtrees, streams.GetTrees(batch[index].ID)[treeformat.PointTree])
	}
	return frontier
}

// prefetchEdges returns a walk that already has the nodes in which appends made the streams of batch differ from
// their bases. A flush stores those nodes of its streams together, so all of them take a few requests.
func (w *differenceWalk) prefetchEdges(batch, baseStreams treeformat.Catalog) (*differenceWalk, error) {
	own, base := newEdgeFrontier(*w.loader, batch, batch), newEdgeFrontier(*w.baseLoader, baseStreams, batch)
	for height := uint8(treeformat.MaxEdgeHeight); height > 0; height-- {
		ownNodes, baseNodes := own.selectReplaced(base, height), base.selectReplaced(own, height)
		if err := own.expandNodes(ownNodes); err != nil {
			return nil, err
		}
		if err := base.expandNodes(baseNodes); err != nil {
			return nil, err
		}
	}
	walk := *w
	walk.loader, walk.baseLoader = own.loader, base.loader
	return &walk, nil
}

// selectReplaced returns the nodes of a height that overlap subtrees of other, and are not among them.
func (f *edgeFrontier) selectReplaced(other *edgeFrontier, height uint8) (nodes []*treeformat.Entry) {
	for streamIndex, subtrees := range f.subtrees {
		limit := len(nodes) + maxPrefetchedSiblings
		for index := 0; index < len(subtrees) && len(nodes) < limit; index++ {
			node := &subtrees[index]
			overlapping := SelectOverlapping(other.subtrees[streamIndex], node.First, node.Last)
			if node.Height == height && len(overlapping) > 0 && !containsBlob(overlapping, &node.Pointer) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// expandNodes replaces nodes by their children. It leaves damage for the walk to find.
func (f *edgeFrontier) expandNodes(nodes []*treeformat.Entry) error {
	contents, err := f.loader.LoadEntries(nodes, false)
	for index := range contents {
		f.loader.Prefetched[nodes[index].Pointer] = contents[index].Children
	}
	if len(contents) == 0 || nodes[0].Height == 1 {
		return ignoreDamage(err)
	}
	for streamIndex, subtrees := range f.subtrees {
		var expanded []treeformat.Entry
		for subtree := range slices.Chunk(subtrees, 1) {
			if children, isLoaded := f.loader.Prefetched[subtree[0].Pointer]; isLoaded {
				subtree = children
			}
			expanded = append(expanded, subtree...)
		}
		f.subtrees[streamIndex] = expanded
	}
	return nil
}

func containsBlob(entries []treeformat.Entry, blob *treeformat.Pointer) bool {
	for index := range entries {
		if entries[index].Pointer == *blob {
			return true
		}
	}
	return false
}
