package treewalk

import (
	"context"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// maxCheckedRanges bounds the memory of FindDamagedObjects, which holds the leaves of one node for each stream that it visits.
const maxCheckedRanges = 8

// transferCheck compares the blobs of a difference with their checksums.
type transferCheck struct {
	walk *differenceWalk

	mutex   *sync.Mutex
	damages map[string]error
}

// FindDamagedObjects reads each blob that the trees of roots[i] reach and those of bases[i] do not. It returns
// an error with series.CodeDataLoss for each object in which one is missing or corrupt, and omits what that hides.
func (s *Walker) FindDamagedObjects(ctx context.Context, roots, bases [][]byte) (map[string]error, error) {
	mutex, damages := new(sync.Mutex), map[string]error{}
	// Without admission, the check of many small streams occupies every processor, and the node is sealed as silent.
	createCheck := func(taskContext context.Context) *transferCheck {
		return &transferCheck{NewDifferenceWalk(taskContext, s, s, nil), mutex, damages}
	}
	err := s.Executor.ForEach(len(roots), maxCheckedRanges, func(index int) error {
		return admission.RunInClass(ctx, admission.Maintenance, func(ctx context.Context) error {
			streams, baseStreams, err := createCheck(ctx).checkRoot(roots[index], bases[index])
			for batch := range slices.Chunk(streams, maxWalkedStreams) {
				if err != nil {
					break
				}
				err = s.Executor.RunShortTasks(ctx, len(batch), func(ctx context.Context, index int) error {
					return batch[index].GetTrees().Visit(baseStreams.GetTrees(batch[index].ID), createCheck(ctx).checkTops)
				})
			}
			return err
		})
	})
	return damages, err
}

// checkRoot returns the catalogs of both roots, which are empty if they are damaged.
func (c *transferCheck) checkRoot(encodedRoot, encodedBase []byte) (streams, baseStreams treeformat.Catalog, _ error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return nil, nil, err
	}
	_, _, err = treeload.ReadParsed(c.walk.loader, &root.Metadata, treeformat.ParseMetadata)
	if err := c.recordDamage(&root.Metadata, err); err != nil {
		return nil, nil, err
	}
	if streams, err = c.walk.loader.ReadCatalog(&root); err != nil {
		return nil, nil, c.recordDamage(&root.Catalog, err)
	}
	base, _ := treeformat.ParseRoot(encodedBase) // A damaged base is empty.
	baseStreams, err = c.walk.loadBaseCatalog(&base)
	return streams, baseStreams, err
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
	if err := admission.Yield(c.walk.loader.Ctx); err != nil {
		return err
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
