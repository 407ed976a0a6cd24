package treewalk

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// FindDamagedUndoBlobs reads the undo log of roots[i], and each blob that it retains and bases[i] does not.
// It returns those that are missing or corrupt, and omits what they hide.
func (s *Walker) FindDamagedUndoBlobs(ctx context.Context, roots, bases [][]byte) (blobs []treeformat.Pointer, _ error) {
	walk, damages := NewDifferenceWalk(ctx, s, s, nil), make([][]Damage, len(roots))
	err := s.Executor.ForEach(len(roots), maxCheckedRanges, func(index int) (err error) {
		damages[index], err = walk.checkUndoLog(roots[index], bases[index])
		return err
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
		err := w.loader.Store.Executor.ForEach(len(page), maxWalkedStreams, func(index int) error {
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

// locateDamagedCopy takes the first copy of a blob of which exactly one copy is damaged.
func (w *differenceWalk) locateDamagedCopy(first *treeformat.Pointer) (treeformat.Pointer, error) {
	if _, err := w.loader.ReadBlobs([]*treeformat.Pointer{first}); err != nil {
		return *first, ignoreDamage(err)
	}
	return *treeformat.LocateSecondCopy(first), nil
}
