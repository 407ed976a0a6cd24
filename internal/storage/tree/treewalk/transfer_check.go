package treewalk

import (
	"context"
	"sync"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// maxCheckedRanges bounds the memory of FindDamagedObjects, which holds the leaves of one node for each stream that it visits.
const maxCheckedRanges = 8

// transferCheck compares the blobs of a difference with their checksums.
type transferCheck struct {
	walk *differenceWalk

	mutex   sync.Mutex
	damages map[string]error
}

// FindDamagedObjects reads each blob that the trees of roots[i] reach and those of bases[i] do not. It returns
// an error with series.CodeDataLoss for each object in which one is missing or corrupt, and omits what that hides.
func (s *Walker) FindDamagedObjects(ctx context.Context, roots, bases [][]byte) (map[string]error, error) {
	check := &transferCheck{walk: NewDifferenceWalk(ctx, s, s, nil), damages: map[string]error{}}
	err := s.Executor.ForEach(len(roots), maxCheckedRanges, func(index int) error { return check.checkRoot(roots[index], bases[index]) })
	return check.damages, err
}

func (c *transferCheck) checkRoot(encodedRoot, encodedBase []byte) error {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return err
	}
	_, _, err = treeload.ReadParsed(c.walk.loader, &root.Metadata, treeformat.ParseMetadata)
	if err := c.recordDamage(&root.Metadata, err); err != nil {
		return err
	}
	streams, err := c.walk.loader.ReadCatalog(&root)
	if err != nil {
		return c.recordDamage(&root.Catalog, err)
	}
	base, _ := treeformat.ParseRoot(encodedBase) // A damaged base is empty.
	baseStreams, err := c.walk.loadBaseCatalog(&base)
	if err != nil {
		return err
	}
	return c.walk.loader.Store.Executor.ForEach(len(streams), maxWalkedStreams, func(index int) error {
		return streams[index].GetTrees().Visit(baseStreams.GetTrees(streams[index].ID), c.checkTops)
	})
}

func (c *transferCheck) checkTops(tops, baseTops []treeformat.Entry) (err error) {
	for position := 0; position < len(tops) && err == nil; position++ {
		err = c.checkSiblings(tops[position:position+1], baseTops)
	}
	return err
}

// checkSiblings takes entries of one height. base is in time order, and has any heights.
func (c *transferCheck) checkSiblings(siblings, base []treeformat.Entry) error {
	if len(siblings) == 0 {
		return nil
	}
	base, err := c.walk.expandBase(siblings, base)
	if err != nil {
		return err
	}
	var unshared []*treeformat.Entry
	for index := range siblings {
		if sibling := &siblings[index]; !containsBlob(SelectOverlapping(base, sibling.First, sibling.Last), &sibling.Pointer) {
			unshared = append(unshared, sibling)
		}
	}
	return c.checkEntries(unshared, base)
}

// checkEntries reads entries in one batch, and one at a time if that is damaged.
func (c *transferCheck) checkEntries(entries []*treeformat.Entry, base []treeformat.Entry) (err error) {
	contents, batchError := c.walk.loader.LoadEntries(entries, false)
	switch {
	case batchError == nil:
		for index := 0; index < len(contents) && err == nil; index++ {
			err = c.checkSiblings(contents[index].Children, base)
		}
	case len(entries) == 1 || !series.HasCode(batchError, series.CodeDataLoss):
		err = c.recordDamage(&entries[0].Pointer, batchError)
	default:
		for index := 0; index < len(entries) && err == nil; index++ {
			err = c.checkEntries(entries[index:index+1], base)
		}
	}
	return err
}

// recordDamage returns err, the result of a read of blob, unless it means data loss.
func (c *transferCheck) recordDamage(blob *treeformat.Pointer, err error) error {
	if !series.HasCode(err, series.CodeDataLoss) {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.damages[blob.Object] = err
	return nil
}
