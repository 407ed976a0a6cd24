package treewalk

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// FindDamagedUndoBlobs reads the undo log of roots[i], and each blob that it retains and bases[i] does not.
// It returns those that are missing or corrupt, and omits what they hide.
func (s *Walker) FindDamagedUndoBlobs(ctx context.Context, roots, bases [][]byte) (blobs []treeformat.Pointer, _ error) {
	damages := make([][]Damage, len(roots))
	err := s.Executor.ForEach(len(roots), maxCheckedRanges, func(index int) error {
		// Without admission, the check of many small records occupies every processor, and the node is sealed as silent.
		return admission.RunInClass(ctx, admission.Maintenance, func(ctx context.Context) (err error) {
			damages[index], err = NewDifferenceWalk(ctx, s, s, nil).checkUndoLog(roots[index], bases[index])
			return err
		})
	})
	for _, damage := range slices.Concat(damages...) {
		blobs = append(blobs, damage.Blob)
	}
	return blobs, err
}

func (w *differenceWalk) checkUndoLog(encodedRoot, encodedBase []byte) ([]Damage, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil || !root.UndoLog.Directory.IsStored() {
		return nil, err
	}
	base, _ := treeformat.ParseRoot(encodedBase) // A damaged base is empty.
	baseStreams, err := w.loadBaseCatalog(&base)
	if err != nil {
		return nil, err
	}
	baseRecords, _, err := w.baseLoader.LoadUndoRecords(&base)
	if err != nil {
		return nil, err
	}
	retainedTops := map[treeformat.Pointer][]treeformat.Entry{}
	for _, record := range baseRecords {
		retainedTops[record.Deltas] = slices.Concat(record.Tops, record.Expiry.GetRollups())
	}
	isSameBlob := func(a, b treeformat.Entry) bool { return a.Pointer == b.Pointer }
	log := &verifier{Verification: new(Verification), loader: w.loader, walk: w}
	err = log.verifyUndoLog(&root, func(page treeformat.UndoPage) error {
		results := make([]Verification, len(page))
		err := w.runInBatches(len(page), func(w *differenceWalk, index int) error {
			record := &page[index]
			if tops, isShared := retainedTops[record.Deltas]; isShared && slices.EqualFunc(tops, slices.Concat(record.Tops, record.Expiry.GetRollups()), isSameBlob) {
				return nil
			}
			v := &verifier{Verification: &results[index], loader: w.loader, walk: w}
			return v.verifyUndoRecord(record, baseStreams.GetTrees(record.Stream.ID))
		})
		for _, result := range results {
			log.Damages = append(log.Damages, result.Damages...)
		}
		return err
	})
	for index := 0; index < len(log.Damages) && err == nil; index++ {
		if damage := &log.Damages[index]; damage.Kind == DamagedUndoCopy {
			damage.Blob, err = w.locateDamagedCopy(&damage.Blob)
		}
	}
	return log.Damages, err
}

// runInBatches calls body for each index below count, with a walk whose context is that of its own task.
func (w *differenceWalk) runInBatches(count int, body func(w *differenceWalk, index int) error) (err error) {
	for start := 0; start < count && err == nil; start += maxWalkedStreams {
		err = w.loader.Store.Executor.RunShortTasks(w.loader.Ctx, min(maxWalkedStreams, count-start), func(ctx context.Context, index int) error {
			task, loader, baseLoader := *w, *w.loader, *w.baseLoader
			loader.Ctx, baseLoader.Ctx, task.loader, task.baseLoader = ctx, ctx, &loader, &baseLoader
			return body(&task, start+index)
		})
	}
	return err
}

// locateDamagedCopy takes the first copy of a blob of which exactly one copy is damaged.
func (w *differenceWalk) locateDamagedCopy(first *treeformat.Pointer) (treeformat.Pointer, error) {
	if _, err := w.loader.ReadBlobs([]*treeformat.Pointer{first}); err != nil {
		return *first, ignoreDamage(err)
	}
	return *treeformat.LocateSecondCopy(first), nil
}
