package flush

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// A step of an undo copies about undoStepBytes, for at most maxUndoStepRanges. Flushes can run between two steps.
const (
	undoStepBytes     = 32 << 20
	maxUndoStepRanges = 64
)

// Steps is a *tree.Undo or a *tree.Preference. Both derive their writes from the root to which they add them.
type Steps interface {
	PrepareStep(ctx context.Context, root []byte, maxBytes int) (tree.UndoStep, error)
	IsFinished() bool
}

// RangeUndo is the undo or the preference of one range, which has no pending slice.
type RangeUndo struct {
	cluster.RangeEpoch
	Steps
}

// CommitUndoStep commits the next step of the first few undos, and returns those that are not finished. The
// restored points get no position, so each mutation that is not yet flushed applies on top of them.
// beginChange is called for each range that the step changes, and its result after the commit.
func (f *Flusher) CommitUndoStep(ctx context.Context, undos []RangeUndo, beginChange func(rangeIndex uint32) (end func()),
) ([]RangeUndo, error) {
	if err := f.config.Health.WaitUnlessFailing(ctx, f.lockRootsUnlessDone); err != nil {
		return nil, err
	}
	defer f.unlockRoots()
	batch := undos[:min(len(undos), maxUndoStepRanges)]
	updates := make([]writebuffer.Update, len(batch))
	hold := f.config.Committer.config.Pins.NewHold(f.config.JournalID)
	defer hold.Release()
	err := f.scheduler.ForEach(ctx, len(batch), len(batch), func(ctx context.Context, index int) error {
		base := hold.PinRange(batch[index].Range).Ranges[batch[index].Range]
		if base.Epoch != batch[index].Epoch {
			return writebuffer.NewNotServedError(base.Index)
		}
		step, err := batch[index].PrepareStep(ctx, base.Root, undoStepBytes/len(batch))
		updates[index] = writebuffer.Update{Base: base, Deltas: step.Deltas, IsUndo: true, Sequence: base.Flushed.Sequence,
			Undone: step.Undone, RestoredExpiries: step.RestoredExpiries}
		return err
	})
	if err != nil {
		return nil, err
	}
	for index, undo := range batch {
		defer beginChange(undo.Range)()
		endUndo, err := f.config.Buffers.BeginUndo(updates[index].Base, updates[index].Deltas)
		if err != nil {
			return nil, err
		}
		defer endUndo()
	}
	skipped, err := f.config.Committer.flushTrees(ctx, updates, Maintenance{})
	if err != nil {
		return nil, err
	}
	if skipped != nil {
		return nil, skipped
	}
	for _, undo := range batch {
		if f.config.GetState().Ranges[undo.Range].Epoch != undo.Epoch { // The commit may have left it out.
			return nil, writebuffer.NewNotServedError(undo.Range)
		}
	}
	return slices.DeleteFunc(undos, RangeUndo.IsFinished), nil
}
