package databackup

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// undoDamageSuffix follows the run name in an empty inventory, which records that the backup cannot undo all of its deletions.
const undoDamageSuffix = "-undo-damage"

// repairUndoData reads back what only the undo logs of roots need, and copies each damaged blob again.
// Remaining damage fails no backup. It makes the next one check all of that data, and not only the new part.
func (r *run) repairUndoData(ctx context.Context, roots [][]byte) error {
	wasDamaged, err := hasObject(ctx, r.destination, formatRunName(r.previous)+undoDamageSuffix)
	if err != nil {
		return err
	}
	bases := r.previous.ListRoots()
	if wasDamaged || !r.previous.Permits(cluster.FormatVersion4) { // An earlier release records no damage.
		bases = make([][]byte, len(roots))
	}
	isCopiedAgain := map[treeformat.Pointer]bool{}
	for { // A repaired node can reveal damage below it.
		damaged, err := r.NewTreeStore(r.destination).FindDamagedUndoBlobs(ctx, roots, bases)
		if err != nil || len(damaged) == 0 {
			return err
		}
		byObject := map[string][]treeformat.Pointer{}
		for _, blob := range damaged {
			if !isCopiedAgain[blob] {
				isCopiedAgain[blob] = true
				byObject[blob.Object] = append(byObject[blob.Object], blob)
			}
		}
		if len(byObject) == 0 {
			slog.Error("the backup has damaged data for the undo of a deletion", "blob_count", len(damaged), "first_blob", damaged[0].Describe())
			return r.destination.Put(ctx, formatRunName(r.next)+undoDamageSuffix, []byte("\n"))
		}
		for _, name := range slices.Sorted(maps.Keys(byObject)) {
			if err := r.replaceBlobs(ctx, name, byObject[name]); err != nil && !series.HasCode(err, series.CodeDataLoss) {
				return err
			}
		}
	}
}

// replaceBlobs copies blobs, and what the destination lacks at the end of their object name. It keeps
// all other bytes, because the previous backup may need them, and the source may have damage in them.
func (r *run) replaceBlobs(ctx context.Context, name string, blobs []treeformat.Pointer) error {
	source, err := r.NewTreeStore(r.Objects).ReadObject(ctx, name)
	if err != nil {
		return err
	}
	copied, err := r.NewTreeStore(r.destination).ReadObject(ctx, name)
	if err != nil && !series.HasCode(err, series.CodeDataLoss) {
		return err
	}
	repaired := slices.Concat(copied, source[min(len(copied), len(source)):])
	for _, blob := range blobs {
		if blob.GetEnd() <= int64(len(source)) {
			copy(repaired[blob.Offset:], source[blob.Offset:blob.GetEnd()])
		}
	}
	if bytes.Equal(repaired, copied) {
		return nil
	}
	return r.destination.Put(ctx, name, repaired)
}
