package export

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/series"
)

// shortResultBytes is below the size at which an HTTP reply starts, and its headers can no longer take a warning.
const shortResultBytes = 64 << 10

// conflictWatch finds out whether the result of a query depends on a time at which runs have different values.
//
// The owners mark the pages that cover a conflict, so a short result without one needs no further request.
// A long result cannot wait for its last page, and asks the owners' summaries before it continues.
type conflictWatch struct {
	// isObserved has the IDs of the marked pages as its keys. They can be outside interval.
	isObserved sync.Map
	// ids are the stored streams that the result depends on. They are cleared by the check.
	ids      []series.StreamID
	interval series.Interval
}

// watchedOutput checks for conflicts before the output exceeds shortResultBytes.
type watchedOutput struct {
	io.Writer
	writtenBytes int
	check        func() error
}

func (o *watchedOutput) Write(data []byte) (int, error) {
	wasShort := o.writtenBytes <= shortResultBytes
	if o.writtenBytes += len(data); wasShort && o.writtenBytes > shortResultBytes {
		if err := o.check(); err != nil {
			return 0, err
		}
	}
	return o.Writer.Write(data)
}

// runWithConflictWatch calls run, and warns of conflicts in the streams that it passes to watchConflicts.
func (r *Request) runWithConflictWatch(ctx context.Context, run func(*Request, context.Context) error) error {
	watch := new(conflictWatch)
	r.conflicts = watch
	r.Client = r.Client.WithConflictObserver(func(id series.StreamID) { watch.isObserved.Store(id, true) })
	r.Output = &watchedOutput{Writer: r.Output, check: func() error { return r.checkConflicts(ctx, watch.ids) }}
	if err := run(r, ctx); err != nil {
		return err
	}
	return r.checkObservedConflicts(ctx)
}

// watchConflicts must precede the output.
func (r *Request) watchConflicts(ids []series.StreamID, interval series.Interval) {
	if !r.Parameters.Has("run") {
		r.conflicts.ids, r.conflicts.interval = ids, interval
	}
}

// selectObserved returns those of ids of which a page has covered a conflict.
func (w *conflictWatch) selectObserved(ids []series.StreamID) []series.StreamID {
	return slices.DeleteFunc(slices.Clone(ids), func(id series.StreamID) bool {
		_, isObserved := w.isObserved.Load(id)
		return !isObserved
	})
}

// checkObservedConflicts must follow the last read of the query.
func (r *Request) checkObservedConflicts(ctx context.Context) error {
	return r.checkConflicts(ctx, r.conflicts.selectObserved(r.conflicts.ids))
}

// checkConflicts warns of those of candidates that have a conflict in the watched interval, and ends the watch.
func (r *Request) checkConflicts(ctx context.Context, candidates []series.StreamID) error {
	r.conflicts.ids = nil
	if len(candidates) == 0 {
		return nil
	}
	hasConflicts, err := r.Client.HasConflicts(ctx, candidates, r.conflicts.interval)
	if err != nil {
		return err
	}
	var conflicting []series.StreamID
	for index, id := range candidates {
		if hasConflicts[index] {
			conflicting = append(conflicting, id)
		}
	}
	return r.warnOfConflicts(ctx, conflicting)
}

// warnOfConflicts adds one warning for all of ids, because a conflict concerns most channels of a device.
func (r *Request) warnOfConflicts(ctx context.Context, ids []series.StreamID) error {
	if len(ids) == 0 {
		return nil
	}
	stored, err := r.Client.Describe(ctx, ids[:1])
	name := ids[0].String()
	if err == nil && stored[0] != nil && stored[0].Name != "" {
		name = stored[0].Name
	}
	r.addWarning(series.Warning{
		Code: series.WarningConflicts, Name: name, Count: uint64(len(ids)),
		Message: fmt.Sprintf("conflicting values: the result has only the preferred version of some times; "+
			"the query conflicts lists the others (%d streams, such as %s)", len(ids), name),
	})
	return ignoreDamagedMetadata(err)
}
