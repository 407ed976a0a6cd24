package query

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// A result with minEarlyCheckCount streams or windows is expected to need CheckAllConflicts.
const minEarlyCheckCount = 256

// conflictWatch finds out whether the result of a query depends on a time at which runs have different values.
//
// The owners mark the pages that cover a conflict, so a result without one needs no further request.
// A caller that cannot wait for the last page asks the owners' summaries instead.
type conflictWatch struct {
	// isObserved has the IDs of the marked pages as its keys. They can be outside interval.
	isObserved sync.Map
	// ids are the stored streams that the result depends on. They are cleared by the check.
	ids      []series.StreamID
	interval series.Interval
	// earlyCheck, if not nil, ends when isObserved has those of ids that had a conflict at the start of the scan.
	earlyCheck iter.Seq2[[]bool, error]
	// selectsRun says that the result has no preferred versions, so the watch serves only CheckExpiry.
	selectsRun bool
}

// WatchConflicts makes the query warn of conflicts. It must precede the query, which CheckObservedConflicts or CheckAllConflicts must follow.
// Both also call CheckExpiry.
func (e *Executor) WatchConflicts() {
	e.WatchExpiry()
	watch, observe := new(conflictWatch), e.Reader.ObserveConflict
	e.conflicts, e.Reader.ObserveConflict = watch, func(id series.StreamID) {
		if watch.isObserved.Store(id, true); observe != nil {
			observe(id)
		}
	}
}

// WatchStreams tells WatchConflicts what the result depends on. Queries with a Plan call it themselves.
func (e *Executor) WatchStreams(ids []series.StreamID, interval series.Interval) {
	if e.conflicts != nil {
		e.conflicts.ids, e.conflicts.interval, e.conflicts.earlyCheck = ids, interval, nil
	}
}

// startConflictCheck sends the requests of CheckAllConflicts beside those of a long result, whose first byte they would otherwise delay.
func (e *Executor) startConflictCheck(ctx context.Context, windowCount uint64) {
	if watch := e.conflicts; watch != nil && max(uint64(len(watch.ids)), windowCount) >= minEarlyCheckCount {
		reader, ids, interval := e.Reader, watch.ids, watch.interval
		watch.earlyCheck = task.Prefetch(ctx, reader.GetScheduler(), func(yield func([]bool, error) bool) {
			yield(reader.HasConflicts(ctx, ids, interval))
		})
	}
}

// CheckObservedConflicts must follow the last read of the query.
func (e *Executor) CheckObservedConflicts(ctx context.Context) error {
	if e.conflicts == nil {
		return e.CheckExpiry(ctx)
	}
	return e.checkConflicts(ctx, slices.DeleteFunc(slices.Clone(e.conflicts.ids), func(id series.StreamID) bool {
		_, isObserved := e.conflicts.isObserved.Load(id)
		return !isObserved
	}))
}

// CheckAllConflicts can precede the last read of the query.
func (e *Executor) CheckAllConflicts(ctx context.Context) error {
	if e.conflicts.earlyCheck == nil {
		return e.checkConflicts(ctx, e.conflicts.ids)
	}
	for _, err := range e.conflicts.earlyCheck {
		if err != nil {
			return err
		}
	}
	return e.CheckObservedConflicts(ctx)
}

// checkConflicts warns of those of candidates that have a conflict in the watched interval, and ends the watch.
func (e *Executor) checkConflicts(ctx context.Context, candidates []series.StreamID) error {
	e.conflicts.ids, e.conflicts.earlyCheck = nil, nil
	if len(candidates) == 0 {
		return e.CheckExpiry(ctx)
	}
	hasConflicts, err := e.Reader.HasConflicts(ctx, candidates, e.conflicts.interval)
	if err != nil {
		return err
	}
	var conflicting []series.StreamID
	for index, id := range candidates {
		if hasConflicts[index] {
			conflicting = append(conflicting, id)
		}
	}
	return e.warnOfConflicts(ctx, conflicting)
}

// warnOfMarkedPages takes the only page of each of streams.
func (e *Executor) warnOfMarkedPages(ctx context.Context, streams []series.Stream, pages []*pb.Page) error {
	var conflicting []series.StreamID
	for index, page := range pages {
		if page.HasConflicts {
			conflicting = append(conflicting, streams[index].ID)
		}
	}
	return e.warnOfConflicts(ctx, conflicting)
}

// warnOfConflicts adds one warning for all of ids, because a conflict concerns most channels of a device. It also calls CheckExpiry.
func (e *Executor) warnOfConflicts(ctx context.Context, ids []series.StreamID) error {
	if err := e.CheckExpiry(ctx); err != nil || len(ids) == 0 || e.conflicts == nil || e.conflicts.selectsRun {
		return err
	}
	example := []series.Stream{{ID: ids[0]}}
	err := loadMetadata(ctx, e.Reader, example, false)
	e.addWarnings(series.Warning{
		Code: series.WarningConflicts, Name: example[0].Name, Count: uint64(len(ids)),
		Message: fmt.Sprintf("conflicting values: the result has only the preferred version of some times; "+
			"the query conflicts lists the others (%d streams, such as %s)", len(ids), example[0].Name),
	})
	return IgnoreDamagedMetadata(err)
}
