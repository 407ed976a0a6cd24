package query

import (
	"context"
	"errors"
	"iter"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxPendingSearches leaves room in maxPendingCalls for the queries that the searches send.
	maxPendingSearches = maxPendingCalls / 4
	// The search of a target needs about 4 MiB. The second limit leaves room for other calls beside one with many targets.
	maxSearchedTargets        = 32
	maxSearchedTargetsPerCall = 8
)

// Searcher finds excursions with the status words of a stream, which any node can own. *client.Client implements it.
type Searcher interface {
	ScanExcursions(context.Context, []series.StreamID, series.Interval, series.Threshold) iter.Seq2[series.Part[[]series.Excursion], error]
	HasConflicts(context.Context, []series.StreamID, series.Interval) ([]bool, error)
}

// SearcherOpener returns the Searcher of a snapshot, or that of the live streams for the ID 0.
type SearcherOpener func(context.Context, series.SnapshotID) (Searcher, error)

// searchRunner answers the queries for excursions that do not use the stored values.
type searchRunner struct {
	openSearcher   SearcherOpener
	calls, targets *semaphore.Weighted
}

func newSearchRunner(openSearcher SearcherOpener) searchRunner {
	return searchRunner{openSearcher, semaphore.NewWeighted(maxPendingSearches), semaphore.NewWeighted(maxSearchedTargets)}
}

func (r searchRunner) fillPages(ctx context.Context, request *pb.QueryRequest, ids []series.StreamID, response *pb.QueryResponse, responseBytes int,
) error {
	if !r.calls.TryAcquire(1) {
		return series.Errorf(series.CodeOverloaded, "the node has reached its limit of %d pending searches", maxPendingSearches)
	}
	defer r.calls.Release(1)
	searcher, err := r.openSearcher(ctx, series.SnapshotID(request.Snapshot))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(budget.WithShortage(ctx))
	group.SetLimit(maxSearchedTargetsPerCall)
	for index, id := range ids {
		builder := newPageBuilder(nil, request, index, responseBytes)
		response.Pages[index] = builder.page
		group.Go(func() error { return r.searchTarget(ctx, searcher, id, request.GetExcursions().ToSeries(), builder) })
	}
	return group.Wait()
}

func (r searchRunner) searchTarget(ctx context.Context, searcher Searcher, id series.StreamID, threshold series.Threshold, builder *pageBuilder) error {
	if err := r.targets.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.targets.Release(1)
	hasConflicts, err := searcher.HasConflicts(ctx, []series.StreamID{id}, builder.interval)
	if err != nil {
		return err
	}
	builder.page.HasConflicts = hasConflicts[0]
	for part, err := range searcher.ScanExcursions(ctx, []series.StreamID{id}, builder.interval, threshold) {
		if err != nil {
			return err
		}
		for _, warning := range part.Warnings {
			builder.page.Warnings = append(builder.page.Warnings, pb.NewWarning(warning))
		}
		for _, excursion := range part.Data {
			if err := builder.addExcursion(excursion); errors.Is(err, errPageFull) {
				return nil
			}
		}
	}
	return nil
}
