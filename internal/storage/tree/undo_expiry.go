package tree

import (
	"context"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
)

// UndoExpiry holds the objects that the expiring undo records of some ranges retain. Finding them reads the
// nodes of the deleted trees, which can take long, so it precedes the flush that removes the records.
type UndoExpiry struct {
	// objects is keyed by the range index, and isVisited by UndoRecord.Deltas.
	objects   map[uint32][]string
	isVisited map[treeformat.Pointer]bool
}

// NewUndoExpiry returns one without ranges.
func NewUndoExpiry() *UndoExpiry {
	return &UndoExpiry{objects: map[uint32][]string{}, isVisited: map[treeformat.Pointer]bool{}}
}

// PlanUndoExpiry adds to expiry the records of a root that a Maintenance.ForgetDeletionsBefore of cutoff removes.
func (s *Store) PlanUndoExpiry(ctx context.Context, expiry *UndoExpiry, encodedRoot []byte, cutoff int64) error {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return err
	}
	records, _, err := s.NewLoader(ctx).LoadUndoRecords(&root) // The flush of the expiry reports damage.
	if err != nil || len(records) == 0 {
		return err
	}
	var expired streamLog
	logs := groupByStream(records)
	for index := range records {
		if log := logs[records[index].Stream.ID]; log[0] == &records[index] {
			expired = append(expired, log[:log.countExpired(cutoff)]...)
		}
	}
	objects := new(treewalk.GarbageHints)
	walk := treewalk.NewDifferenceWalk(ctx, &s.Walker, &s.Walker, objects.AddObjectOf)
	if err := s.Executor.ForEach(len(expired), maxConcurrentStreams, func(index int) error { return walk.VisitUndoRecord(expired[index], treeformat.Trees{}) }); err != nil {
		return err
	}
	expiry.objects[root.RangeIndex] = objects.ListObjects()
	for _, record := range expired {
		expiry.isVisited[record.Deltas] = true
	}
	return nil
}

// hintPlannedObjects hints at the objects that the plan of the expiry has found.
func (e *undoLogEdit) hintPlannedObjects() {
	if expiry := e.update.UndoExpiry; expiry != nil {
		e.flush.garbage.AddObjects(expiry.objects[e.update.Range]...)
	}
}

// dropRecord hints at every object that the collector may have kept only for record. It reads
// nothing: without a plan for the record, the collector resolves all of its former tree.
func (e *undoLogEdit) dropRecord(record *treeformat.UndoRecord) {
	if expiry := e.update.UndoExpiry; expiry != nil && expiry.isVisited[record.Deltas] {
		return
	}
	e.dropBlob(&record.Deltas)
	e.flush.hintTrees(record.GetTrees())
}
