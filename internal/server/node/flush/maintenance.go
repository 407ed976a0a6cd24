package flush

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// A step of MaintainTrees has as many ranges as take about maintenanceStepTime, within these bounds.
const (
	maintenanceStepTime = 2 * time.Second
	firstStepRanges     = 4
	maxStepRanges       = 32
	// A step that adds the index is followed by a pause of indexPauseFactor times its duration.
	indexPauseFactor = 3
)

// Maintenance is work on trees apart from writes. The zero value is none.
type Maintenance struct {
	tree.Maintenance
	// Settings are those from which Expiry or ForgetDeletionsBefore was computed.
	Settings cluster.Settings
	// appliesDeferred marks an attempt to apply deferred mutations, without other work.
	appliesDeferred bool
}

func (m Maintenance) isEmpty() bool { return m == Maintenance{} }

// MaintainTrees applies an expiry or a relocation to the owned ranges that have no replay.
// It works in steps, between which a due flush runs, so that the buffers do not fill.
// A relocation ends early while flushes are urgent. The garbage collector requests it again.
func (f *Flusher) MaintainTrees(ctx context.Context, work Maintenance) error {
	var firstError error
	rangeLimit := firstStepRanges
	for nextIndex := 0; nextIndex < len(f.config.GetState().Ranges); {
		f.lockRoots()
		if work.Relocation != nil && f.getMaxQueueWait() == 0 {
			f.unlockRoots()
			break
		}
		startTime := f.scheduler.Now()
		var ranges []*cluster.Range
		ranges, nextIndex = f.selectAffectedRanges(work, nextIndex, rangeLimit)
		err := f.config.Committer.commitMaintenance(ctx, ranges, work)
		f.unlockRoots()
		if _, isPartial := errors.AsType[tree.SkippedRangesError](err); err != nil && !isPartial {
			return err
		}
		firstError = cmp.Or(firstError, err)
		stepTime := f.scheduler.Since(startTime)
		if work.AddsIndex && !f.scheduler.Sleep(ctx, indexPauseFactor*stepTime) {
			return ctx.Err()
		}
		timePerRange := stepTime/time.Duration(rangeLimit) + 1
		rangeLimit = max(1, min(int(maintenanceStepTime/timePerRange), 2*rangeLimit, maxStepRanges))
	}
	return firstError
}

// selectAffectedRanges returns up to limit ranges from startIndex on, and the index at which to continue.
func (f *Flusher) selectAffectedRanges(work Maintenance, startIndex, limit int) (affected []*cluster.Range, nextIndex int) {
	ranges := f.config.GetState().Ranges
	for nextIndex = startIndex; nextIndex < len(ranges) && len(affected) < limit; nextIndex++ {
		record := ranges[nextIndex]
		isAffected := work.Expiry.AffectsRange(record.Index) || work.Relocation.AffectsRange(record.Index) ||
			work.AddsSecondCopies && tree.LacksSecondCopies(record.Root) || work.AddsIndex && tree.LacksIndex(record.Root)
		isMaintained := record.Owner == f.config.JournalID && len(record.Pending) == 0 && len(record.Root) > 0
		if isMaintained && (isAffected || tree.HasDeletionsBefore(record.Root, work.ForgetDeletionsBefore)) {
			affected = append(affected, record)
		}
	}
	return affected, nextIndex
}

// ApplyDeferred moves the deferred mutations of the owned ranges into their trees, as far as
// the damage is repaired. A due flush runs between two of its steps.
func (f *Flusher) ApplyDeferred(ctx context.Context) (firstError error) {
	for index, record := range f.config.GetState().Ranges {
		for hasAdvanced := f.hasDeferredMutations(record); hasAdvanced; {
			var err error
			hasAdvanced, err = f.applyDeferredStep(ctx, index)
			firstError = cmp.Or(firstError, err)
		}
	}
	return firstError
}

func (f *Flusher) hasDeferredMutations(record *cluster.Range) bool {
	return record.Owner == f.config.JournalID && len(record.Pending) == 0 && tree.RequireApplied(record.Root) != nil
}

func (f *Flusher) applyDeferredStep(ctx context.Context, index int) (hasAdvanced bool, _ error) {
	f.lockRoots()
	defer f.unlockRoots()
	record := f.config.GetState().Ranges[index]
	if !f.hasDeferredMutations(record) {
		return false, nil
	}
	err := f.config.Committer.commitMaintenance(ctx, []*cluster.Range{record}, Maintenance{appliesDeferred: true})
	return err == nil && !bytes.Equal(record.Root, f.config.GetState().Ranges[index].Root), err
}

// DropDamage commits a root without the damage that a verification of the range has found.
func (f *Flusher) DropDamage(ctx context.Context, index uint32, verified *tree.Verification) error {
	f.lockRoots()
	defer f.unlockRoots()
	ranges := f.config.GetState().Ranges
	if int(index) >= len(ranges) || ranges[index].Owner != f.config.JournalID {
		return writebuffer.NewNotServedError(index)
	}
	slog.Warn("dropping the damaged data of a range", "range", index)
	work := Maintenance{Maintenance: tree.Maintenance{DropsDamage: verified}}
	return f.config.Committer.commitMaintenance(ctx, ranges[index:index+1], work)
}

// commitMaintenance commits new roots at unchanged positions. A failure does not
// count against the node's health: damage in old data must not get it sealed.
func (c *Committer) commitMaintenance(ctx context.Context, ranges []*cluster.Range, work Maintenance) error {
	if len(ranges) == 0 {
		return nil
	}
	updates := make([]writebuffer.Update, len(ranges))
	for position, record := range ranges {
		updates[position] = writebuffer.Update{Base: record, Sequence: record.Flushed.Sequence}
	}
	unreadable, err := c.flushTrees(ctx, updates, work)
	if unreadable != nil {
		return unreadable
	}
	return err
}
