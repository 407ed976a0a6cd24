package tree

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// planRepair gives update the root and the deltas whose flush lacks the damage of update.DropsDamage. A damaged
// root or catalog loses all points of the range, and damaged metadata loses all names.
func (f *flush) planRepair(update *RangeUpdate) (losesNames bool, _ error) {
	update.isDamaged, update.Deltas = map[treeformat.Pointer]bool{}, map[series.StreamID][]memtable.Delta{}
	var subtrees []treewalk.Damage
	for _, damage := range update.DropsDamage.Damages {
		update.isDamaged[damage.Blob] = damage.Blob.IsStored()
		if damage.Kind == treewalk.DamagedTree {
			subtrees = append(subtrees, damage)
		}
	}
	root, err := treeformat.ParseRoot(update.Root)
	if err != nil || len(update.Root) > 0 && root.RangeIndex != update.Range {
		update.Root, update.losesCatalog = nil, true
		return false, nil //nolint:nilerr // The repair discards a damaged root.
	}
	if err := f.dropDamagedDeferredBlobs(update, &root); err != nil {
		return false, err
	}
	if update.isDamaged[root.Catalog] {
		return false, f.dropCatalog(update, &root)
	}
	update.Root = root.Encode()
	return update.isDamaged[root.Metadata], f.dropSubtrees(update, &root, subtrees)
}

// hasDamagedCopy reports whether a repair must rewrite a catalog or a metadata list from its intact copy.
func (u *RangeUpdate) hasDamagedCopy(blob *treeformat.Pointer) bool {
	return blob.HasSecondCopy && u.isDamaged[*treeformat.LocateSecondCopy(blob)]
}

func (f *flush) dropDamagedDeferredBlobs(update *RangeUpdate, root *treeformat.RangeRoot) error {
	if update.isDamaged[root.Deferred] {
		f.replaceDeferredList(root, nil, nil)
	}
	stored, err := f.store.NewLoader(f.ctx).LoadDeferredList(root)
	intact := slices.DeleteFunc(slices.Clone(stored), func(blob treeformat.DeferredBlob) bool { return update.isDamaged[blob.Pointer] })
	if len(intact) < len(stored) {
		f.replaceDeferredList(root, stored, intact)
	}
	return err
}

// dropCatalog keeps only the names, the tags and the deferred mutations of root.
func (f *flush) dropCatalog(update *RangeUpdate, root *treeformat.RangeRoot) error {
	streams, err := f.store.NewLoader(f.ctx).LoadMetadata(root)
	if err != nil && !update.isDamaged[root.Metadata] {
		return err
	}
	var buffer memtable.Buffer
	for _, stream := range streams {
		buffer.Describe(stream)
		update.Deltas[stream.ID] = []memtable.Delta{buffer.Take()}
	}
	remainder := treeformat.RangeRoot{RangeIndex: update.Range, Deferred: root.Deferred}
	update.Root, update.losesCatalog = remainder.Encode(), true
	return nil
}

// dropSubtrees deletes the intervals of those damaged subtrees that root still has. A flush after
// the verification can have replaced one by intact points.
func (f *flush) dropSubtrees(update *RangeUpdate, root *treeformat.RangeRoot, subtrees []treewalk.Damage) error {
	loader := f.store.NewLoader(f.ctx)
	streams, err := loader.LoadCatalog(root)
	if err != nil {
		return err
	}
	isReached := make([]bool, len(subtrees))
	err = f.store.Executor.ForEach(len(subtrees), maxFlushReads, func(index int) (err error) {
		isReached[index], err = reachesDamage(loader, streams.GetTops(subtrees[index].Stream.ID), &subtrees[index])
		return err
	})
	var buffer memtable.Buffer
	for index, damage := range subtrees {
		if isReached[index] {
			buffer.DeleteInterval(damage.Interval)
			update.Deltas[damage.Stream.ID] = append(update.Deltas[damage.Stream.ID], buffer.Take())
		}
	}
	return err
}

// reachesDamage reads only the nodes above the damaged blob.
func reachesDamage(loader *treeload.Loader, entries []treeformat.Entry, damage *treewalk.Damage) (bool, error) {
	entries = treewalk.SelectOverlapping(entries, damage.Interval.Start, damage.Interval.Start)
	if len(entries) == 0 {
		return false, nil
	}
	if isReached := entries[0].Pointer == damage.Blob; isReached || entries[0].Height == 0 {
		return isReached, nil
	}
	children, err := loader.LoadChildren(&entries[0])
	if err != nil {
		return false, err
	}
	return reachesDamage(loader, children, damage)
}
