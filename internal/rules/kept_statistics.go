package rules

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// A derived stream can expire before its inputs, and its kept windows must then follow them too. A write changes no kept window,
// and the owner deletes only whole ones. So a job compares whole windows, and deletes those that differ before it writes their points again.

// skipKeptWindow returns the first time from start on at which a deletion of a stream cuts none of its kept windows, which the owner would refuse.
func (r *derivedRunner) skipKeptWindow(ctx context.Context, id series.StreamID, start int64) (int64, error) {
	extents, err := r.connection.NewExecutor().Reader.WithStatistics().DescribeStatistics(ctx, []series.StreamID{id})
	if err != nil {
		return start, err
	}
	return extents[0].FindNextBound(start), nil
}

// hasExpiredOutput reports whether the output of j has expired at a time at which its inputs have not.
func (j *job) hasExpiredOutput() bool {
	end, hasExpired := j.expiredBefore[j.instance.output.ID]
	return hasExpired && max(j.interval.Start, j.findComputableStart()) < min(end, j.interval.End)
}

// postponeExpiredOutputs moves the live jobs that can meet kept windows to the backlog, so that no two jobs replace one window at once. It returns the others.
func (r *derivedRunner) postponeExpiredOutputs(jobs []job) []job {
	return slices.DeleteFunc(jobs, func(current job) bool {
		if !current.hasExpiredOutput() {
			return false
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.progress[current.index].backlog.add(current.interval)
		r.progress[current.index].liveJob = series.Interval{}
		return true
	})
}

// coverKeptWindows sets the field keptSpan of a job that has its points. It widens the job to whole windows, and then reads those points again.
func (r *derivedRunner) coverKeptWindows(ctx context.Context, current *job) error {
	if !current.hasExpiredOutput() {
		return nil
	}
	extents, err := r.connection.NewExecutor().Reader.WithStatistics().DescribeStatistics(ctx, []series.StreamID{current.instance.output.ID})
	if err != nil {
		return err
	}
	kept := extents[0]
	overlap := intersectIntervals(current.interval, kept.Span)
	if overlap.Start >= overlap.End {
		return nil
	}
	widened := []job{{index: current.index, instance: current.instance, interval: uniteIntervals(current.interval, kept.CoverWindows(overlap))}}
	if widened[0].interval != current.interval {
		err = readPoints(ctx, r.connection, widened)
		*current = widened[0]
	}
	current.keptSpan = kept.Span
	return err
}

// compareKeptWindows adds to found.deleted the kept windows from start on that differ from found.expected, or that it overlaps, and sets found.isSummarized.
func (r *derivedRunner) compareKeptWindows(ctx context.Context, current *job, found *difference, start int64) error {
	compared := intersectIntervals(current.interval, current.keptSpan)
	if max(start, compared.Start) >= compared.End {
		return nil
	}
	start, err := r.skipKeptWindow(ctx, current.instance.output.ID, start)
	found.deleted, compared.Start = found.findDeletion(start), max(start, compared.Start)
	if err != nil || compared.Start >= compared.End {
		return err
	}
	found.isSummarized = make([]bool, len(found.expected.Times))
	for part, err := range r.connection.NewExecutor().Reader.ScanRollups(ctx, current.instance.output.ID, compared) {
		if err != nil {
			return err
		}
		if len(part.Data) > 0 && len(found.expected.Times) == 0 { // Years of windows need no scan.
			found.deleted = uniteIntervals(found.deleted, compared)
			break
		}
		for index := range part.Data {
			span := part.Data[index].GetSpan()
			expected, deletedPart := slicePoints(found.expected, span), intersectIntervals(found.deleted, span)
			if deletedPart.Start < deletedPart.End || !part.Data[index].Describes(expected) {
				found.deleted = uniteIntervals(found.deleted, intersectIntervals(span, compared))
			} else if len(slicePoints(found.actual, span).Times) == 0 { // Any points have expired since the read, or the write completes them to a repetition, which expires.
				first, _ := slices.BinarySearch(found.expected.Times, span.Start)
				for row := range expected.Times {
					found.isSummarized[first+row] = true
				}
			}
		}
	}
	return nil
}
