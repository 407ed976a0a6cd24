package treewalk

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// PresenceCheck finds roots whose objects are missing, as in an incomplete copy of
// the object store. It asks for each object once, and is safe for concurrent use.
// A missing object is an error with series.CodeDataLoss.
type PresenceCheck struct {
	store *Walker
	// checks maps the name of an object to a func() error that returns the result for it.
	checks sync.Map
	// whole is the check of CheckCopy, in which requiresEnd is set.
	whole       *PresenceCheck
	requiresEnd bool
}

// NewPresenceCheck returns a check of the objects of s.
func (s *Walker) NewPresenceCheck() *PresenceCheck {
	return &PresenceCheck{store: s, whole: &PresenceCheck{store: s, requiresEnd: true}}
}

func (c *PresenceCheck) checkObject(ctx context.Context, blob *treeformat.Pointer) error {
	if !blob.IsStored() {
		return nil
	}
	check, _ := c.checks.LoadOrStore(blob.Object, sync.OnceValue(func() error {
		last := treeformat.Pointer{Object: blob.Object, Length: 1}
		if c.requiresEnd {
			header, err := c.store.Blobs.ReadRange(ctx, &treeformat.Pointer{Object: blob.Object, Length: uint32(treeformat.ObjectHeaderBytes)})
			if err != nil {
				return err
			}
			if index, err := treeformat.ParseObjectHeader(blob.Object, header); err == nil { // No query needs an intact header.
				last.Offset = index.Offset - 1
			}
		}
		_, err := c.store.Blobs.ReadRange(ctx, &last)
		return err
	}))
	return check.(func() error)()
}

// CheckCopy is CheckChanges for a copy that is to replace its original. It also requires the last blob of each object, and what the undo log retains.
func (c *PresenceCheck) CheckCopy(ctx context.Context, encodedRoot, encodedBase []byte) error {
	if err := c.whole.CheckChanges(ctx, encodedRoot, encodedBase); err != nil {
		return err
	}
	var failure atomic.Pointer[error] // The walk passes over damage.
	walk := NewDifferenceWalk(ctx, c.store, c.store, func(blob *treeformat.Pointer) error {
		err := c.whole.checkObject(ctx, blob)
		if err != nil {
			failure.CompareAndSwap(nil, &err)
		}
		return err
	})
	err := walk.visitUndoLog(encodedRoot, encodedBase)
	return *cmp.Or(failure.Load(), &err)
}

// CheckRoot checks only the objects to which encodedRoot itself points.
func (c *PresenceCheck) CheckRoot(ctx context.Context, encodedRoot []byte) error {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return err
	}
	if err := c.checkCatalog(ctx, &root); err != nil {
		return err
	}
	if err := c.checkObject(ctx, &root.Deferred); err != nil {
		return err
	}
	return c.checkObject(ctx, &root.Metadata)
}

// checkCatalog accepts the second copy instead of the first, unless the missing object also has the top of a tree.
func (c *PresenceCheck) checkCatalog(ctx context.Context, root *treeformat.RangeRoot) error {
	failure := c.checkObject(ctx, &root.Catalog)
	if !series.HasCode(failure, series.CodeDataLoss) || !root.CatalogCopy.IsStored() {
		return failure
	}
	streams, err := c.store.NewLoader(ctx).ReadCatalog(root)
	for _, stream := range streams {
		if slices.ContainsFunc(stream.Tops, func(top treeformat.Entry) bool { return top.Object == root.Catalog.Object }) {
			return failure
		}
	}
	return err
}

func (c *PresenceCheck) checkDeferredBlobs(l *treeload.Loader, encodedRoot []byte) error {
	root, _ := treeformat.ParseRoot(encodedRoot) // CheckRoot reports a damaged root.
	blobs, err := l.LoadDeferredList(&root)
	for index := 0; index < len(blobs) && err == nil; index++ {
		err = c.checkObject(l.Ctx, &blobs[index].Pointer)
	}
	return err
}

// CheckChanges checks every object that encodedRoot reaches, except through the
// subtrees that it shares with encodedBase. Its cost follows their difference.
func (c *PresenceCheck) CheckChanges(ctx context.Context, encodedRoot, encodedBase []byte) error {
	if err := c.CheckRoot(ctx, encodedRoot); err != nil || bytes.Equal(encodedRoot, encodedBase) {
		return err
	}
	l := c.store.NewLoader(ctx)
	l.SkipsCache = true
	if err := c.checkDeferredBlobs(l, encodedRoot); err != nil {
		return err
	}
	streams, err := readCatalog(l, encodedRoot)
	if err != nil {
		return err
	}
	baseStreams, err := readCatalog(l, encodedBase)
	if err != nil && !series.HasCode(err, series.CodeDataLoss) {
		return err
	}
	for batch := range slices.Chunk(streams, blobio.DefaultConcurrentReads) {
		var tops, baseTops []treeformat.Entry
		for _, stream := range batch {
			baseTrees := baseStreams.GetTrees(stream.ID)
			for index, tree := range stream.GetTrees() {
				tops, baseTops = append(tops, tree...), append(baseTops, baseTrees[index]...)
			}
		}
		if err := c.checkSubtrees(l, tops, baseTops); err != nil {
			return err
		}
	}
	return nil
}

func readCatalog(l *treeload.Loader, encodedRoot []byte) (treeformat.Catalog, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return nil, err
	}
	return l.ReadCatalog(&root)
}

// checkSubtrees descends both lists one height at a time, and drops what they share.
func (c *PresenceCheck) checkSubtrees(l *treeload.Loader, subtrees, base []treeformat.Entry) (err error) {
	var topHeight uint8
	for _, subtree := range slices.Concat(subtrees, base) {
		topHeight = max(topHeight, subtree.Height)
	}
	for height := topHeight; height > 0; height-- {
		subtrees, base = subtractEntries(subtrees, base), subtractEntries(base, subtrees)
		if subtrees, err = expandHeight(l, subtrees, height); err != nil {
			return err
		}
		// A damaged base only makes the check longer.
		if base, err = expandHeight(l, base, height); err != nil && !series.HasCode(err, series.CodeDataLoss) {
			return err
		}
	}
	for _, leaf := range subtractEntries(subtrees, base) {
		if err := c.checkObject(l.Ctx, &leaf.Pointer); err != nil {
			return err
		}
	}
	return nil
}

func subtractEntries(entries, removed []treeformat.Entry) []treeformat.Entry {
	isRemoved := make(map[treeformat.Pointer]bool, len(removed))
	for index := range removed {
		isRemoved[removed[index].Pointer] = true
	}
	return slices.DeleteFunc(slices.Clone(entries), func(current treeformat.Entry) bool { return isRemoved[current.Pointer] })
}

// expandHeight replaces the entries of the given height by their children.
func expandHeight(l *treeload.Loader, entries []treeformat.Entry, height uint8) ([]treeformat.Entry, error) {
	var nodes []*treeformat.Entry
	var expanded []treeformat.Entry
	for index := range entries {
		if entries[index].Height == height {
			nodes = append(nodes, &entries[index])
		} else {
			expanded = append(expanded, entries[index])
		}
	}
	contents, err := l.LoadEntries(nodes, false)
	for _, node := range contents {
		expanded = append(expanded, node.Children...)
	}
	return expanded, err
}
