package query

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
)

// expiryWatch collects the pages that lack expired data, whichever part of the query has read them.
type expiryWatch struct {
	mutex sync.Mutex
	// ends has, for each stream, the time before which data is missing.
	ends       map[series.StreamID]int64
	isReported bool
	// uncertainName is that of a status stream whose flags may differ from those of kept statistics, or empty.
	uncertainName string
}

// WatchExpiry makes the query warn of expired data. It must precede the query, which CheckExpiry must follow. WatchConflicts includes both.
func (e *Executor) WatchExpiry() {
	watch, observe := &expiryWatch{ends: map[series.StreamID]int64{}}, e.Reader.ObserveExpiry
	e.expiry, e.Reader.ObserveExpiry = watch, func(id series.StreamID, end int64) {
		if observe != nil {
			observe(id, end)
		}
		watch.mutex.Lock()
		defer watch.mutex.Unlock()
		watch.ends[id] = end
	}
}

func (w *expiryWatch) copyEnds() map[series.StreamID]int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.ends)
}

func (w *expiryWatch) addUncertainStatus(name string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.uncertainName = cmp.Or(w.uncertainName, name)
}

func (w *expiryWatch) listFlagWarnings() []series.Warning {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.uncertainName == "" {
		return nil
	}
	return []series.Warning{{Code: series.WarningFlaggedSamples, Name: w.uncertainName, Message: fmt.Sprintf(
		"the result may include flagged samples: %s has more flags than the statistics of expired points exclude", w.uncertainName)}}
}

// CheckExpiry adds one warning for all streams whose pages so far have lacked expired data, unless it has already added one.
func (e *Executor) CheckExpiry(ctx context.Context) error {
	if e.expiry == nil || e.isOwner {
		return nil
	}
	e.addWarnings(e.expiry.listFlagWarnings()...)
	ends := e.expiry.copyEnds()
	if len(ends) == 0 || e.expiry.isReported {
		return nil
	}
	e.expiry.isReported = true
	id := slices.MinFunc(slices.Collect(maps.Keys(ends)), func(a, b series.StreamID) int { return bytes.Compare(a[:], b[:]) })
	example := []series.Stream{{ID: id}}
	err := loadMetadata(ctx, e.Reader, example, false)
	subject := "points have expired: the result lacks those"
	if e.Reader.UsesStatistics {
		subject = "data has expired: the result can lack points, late writes and status words from"
	}
	e.addWarnings(series.Warning{Code: series.WarningExpired, Name: example[0].Name, Count: uint64(len(ends)), Message: fmt.Sprintf("%s before %s (%d streams, such as %s)",
		subject, time.Unix(0, ends[id]).UTC().Format(time.RFC3339Nano), len(ends), formatName(example[0]))})
	return IgnoreDamagedMetadata(err)
}

// markPages passes what an owner's reads have observed to the caller. Any stream that is not among ids is a status stream, which all of them may have.
func (w *expiryWatch) markPages(ids []series.StreamID, pages []*pb.Page) {
	pages[0].Warnings = append(pages[0].Warnings, pb.NewWarnings(w.listFlagWarnings())...)
	ends := w.copyEnds()
	for index, id := range ids {
		if end, isObserved := ends[id]; isObserved {
			pages[index].ExpiredBefore = &end
		}
	}
	for _, id := range ids {
		delete(ends, id)
	}
	for index := 0; index < len(pages) && len(ends) > 0; index++ {
		if pages[index].ExpiredBefore == nil {
			pages[index].ExpiredBefore = new(slices.Max(slices.Collect(maps.Values(ends))))
		}
	}
}

// alignToStatistics is series.Interval.AlignWindows, but its windows divide no kept statistics of ids.
func (e *Executor) alignToStatistics(ctx context.Context, ids []series.StreamID, interval series.Interval, maxCount int) (quantity.WindowGrid, error) {
	var grid quantity.WindowGrid
	grid.Interval, grid.Width = interval.AlignWindows(maxCount)
	kept, err := e.Reader.DescribeStatistics(ctx, ids)
	var width int64
	for _, statistics := range kept {
		if statistics.Span.Start < grid.Interval.End && statistics.Span.End > grid.Interval.Start && interval.Start < interval.End {
			width = rollup.JoinWidths(width, int64(statistics.Width))
		}
	}
	for hour, keptWidth := int64(time.Hour), width; width > 0; {
		start, end := rollup.AlignDown(interval.Start, width), rollup.AlignAfter(interval.End-1, width)
		if uint64(end-start-1)/uint64(width) < uint64(maxCount) || width > series.EndOfTime/2 {
			return quantity.WindowGrid{Interval: series.Interval{Start: start, End: end}, Width: time.Duration(width)}, err
		}
		if width < hour && 4*width > hour && hour%keptWidth == 0 { // Whole hours need no leaves.
			width = hour
		} else {
			width *= 2
		}
	}
	return grid, err
}

// ReadFlags returns the times in interval that the windows of each of streams omit by default, or nil if it has no status stream.
// The span of a result covers only the status words that remain. It fails if it cannot find out.
func (e *Executor) ReadFlags(ctx context.Context, streams []series.Stream, interval series.Interval) ([]*rollup.Flags, error) {
	stored, reader := convertToQuantities(streams), e.newQuantityReader(series.BadStatusMask)
	_, err := quantity.FindOptionalStatusStreams(ctx, e.Reader, stored)
	if err == nil {
		_, err = reader.DismissParentStatuses(ctx, stored, interval)
	}
	if err != nil {
		return nil, err
	}
	return reader.ReadFlags(ctx, stored, interval)
}
