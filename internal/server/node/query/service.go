// Package query serves the read path of a storage node. Each call takes a
// snapshot, computes a bounded page, and releases the snapshot, so a slow or
// dead client holds only its response. See journal/decisions/query-pages.md.
package query

import (
	"context"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxPendingCalls bounds the calls that wait or run on a node.
	maxPendingCalls = 4096
	// At most maxLargeResponses calls fill more than smallResponseBytes, which
	// bounds the memory of scans without making a short query wait for them.
	maxLargeResponses  = 16
	smallResponseBytes = 128 << 10
	// minLargePageBytes holds ten seconds of a stream, and so does minPartialPageBytes with the leaf that exceeds it.
	minLargePageBytes   = 8 << 10
	minPartialPageBytes = 4 << 10
	// Reports of gaps and lists of streams have no pages, so their calls wait for memory.
	maxConcurrentGaps  = pb.MaxReportedGaps
	maxConcurrentLists = 8
)

var errOverloaded = series.Errorf(series.CodeOverloaded, "the node has reached its limit of %d pending queries", maxPendingCalls)

// Source supplies linearizable snapshots. Both methods run
// the read barrier, and fail with series.CodeNotOwner unless the node serves
// every range. A snapshot is readable until release is called.
type Source interface {
	// SnapshotStreams returns one state for each element of ids.
	SnapshotStreams(ctx context.Context, ids []series.StreamID) (states []tree.RangeState, release func(), err error)
	// SnapshotRanges returns one state for each element of ranges, for listing its streams. It may omit points.
	SnapshotRanges(ctx context.Context, ranges []uint32) (states []tree.RangeState, release func(), err error)
}

type service struct {
	source         Source
	snapshots      NamedSnapshots
	store          *tree.Store
	pendingCalls   *semaphore.Weighted
	largeResponses *semaphore.Weighted
	gaps           *semaphore.Weighted
	lists          *semaphore.Weighted
	measurements   *semaphore.Weighted
	sections       sectionLimiter

	cluster                        Cluster
	hints                          query.Hints
	pendingAnalyses, largeAnalyses *semaphore.Weighted
	analysisJoins                  task.Semaphore
}

// NewService returns the query service of a node.
func NewService(source Source, snapshots NamedSnapshots, store *tree.Store, cluster Cluster) pbconnect.QueryServiceHandler {
	return &service{
		source: source, snapshots: snapshots, store: store, sections: newSectionLimiter(),
		cluster: cluster, analysisJoins: cluster.GetScheduler().NewSemaphore(maxAnalysisJoins),
		pendingAnalyses: semaphore.NewWeighted(maxPendingAnalyses), largeAnalyses: semaphore.NewWeighted(maxLargeResponses),
		pendingCalls: semaphore.NewWeighted(maxPendingCalls), largeResponses: semaphore.NewWeighted(maxLargeResponses),
		gaps: semaphore.NewWeighted(maxConcurrentGaps), lists: semaphore.NewWeighted(maxConcurrentLists),
		measurements: semaphore.NewWeighted(maxConcurrentMeasurements),
	}
}

func (s *service) Query(ctx context.Context, request *pb.QueryRequest) (response *pb.QueryResponse, err error) {
	if query.NeedsStatusWords(request) {
		response, err = s.analyze(ctx, request)
	} else {
		response, err = s.readPages(ctx, s.source, request)
	}
	if err != nil {
		return nil, err
	}
	response.NameFeatures = uint32(s.cluster.GetFormerNames().GetFeatures())
	return response, nil
}

// readPages answers a query of stored points from a snapshot, or else from live.
func (s *service) readPages(ctx context.Context, live Source, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	return readSource(objectstore.WithHighPriority(ctx), s, live, series.SnapshotID(request.Snapshot), request, s.buildPages)
}

// reserveResponse returns the size that response may reach. The caller defers release. A call with
// many targets waits for one of largeResponses, because each of its pages has at least one element.
func reserveResponse(ctx context.Context, largeResponses *semaphore.Weighted, targetCount int, response *pb.QueryResponse,
) (responseBytes int, release func(), _ error) {
	if !largeResponses.TryAcquire(1) {
		if targetCount <= pb.MaxQueryTargets {
			return smallResponseBytes, func() {}, nil
		}
		if err := largeResponses.Acquire(ctx, 1); err != nil {
			return 0, nil, err
		}
	}
	return max(pb.MaxResponseBytes, targetCount*minLargePageBytes), func() { releaseAfterSend(ctx, response, largeResponses, 1) }, nil
}

func (s *service) buildPages(ctx context.Context, source Source, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	ids, err := validateQuery(request)
	if err != nil {
		return nil, err
	}
	if !s.pendingCalls.TryAcquire(1) {
		return nil, errOverloaded
	}
	defer s.pendingCalls.Release(1)
	response := &pb.QueryResponse{Pages: make([]*pb.Page, len(ids))}
	// A call waits for memory before its snapshot, which holds memory too.
	if gapCount := int64(len(ids)) * int64(request.GetCompleteness().GetMaxGaps()); gapCount > 0 {
		if err := s.gaps.Acquire(ctx, gapCount); err != nil {
			return nil, err
		}
		defer releaseAfterSend(ctx, response, s.gaps, gapCount)
	}
	responseBytes, releaseMemory, err := reserveResponse(ctx, s.largeResponses, len(ids), response)
	if err != nil {
		return nil, err
	}
	defer releaseMemory()
	states, release, err := source.SnapshotStreams(ctx, ids)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := s.fillPages(ctx, request, ids, states, response, responseBytes); err != nil {
		response.Pages = nil // The deferred calls then release their resources at once.
		return nil, err
	}
	return response, nil
}

// fillPages reads the page of each target from its element of states.
func (s *service) fillPages(ctx context.Context, request *pb.QueryRequest, ids []series.StreamID, states []tree.RangeState,
	response *pb.QueryResponse, responseBytes int,
) error {
	targets := make([]treeread.Target, len(ids))
	for index, id := range ids {
		targets[index] = treeread.Target{State: states[index], ID: id, Interval: request.Targets[index].Interval.ToSeries(), Threshold: request.Targets[index].Threshold}
	}
	access := predictAccess(request, request.LimitPageBytes(responseBytes))
	deadline := getPageDeadline(ctx)
	access.IsOnlyQuery = true
	return s.store.VisitStreams(ctx, targets, access, s.sections.limitVisitor(states, request.GetChanges() != nil, func(ctx context.Context, index int, reader *tree.Reader, exists bool) error {
		builder := newPageBuilder(reader, request, index, responseBytes, deadline)
		response.Pages[index] = builder.page
		if request.GetChanges() != nil {
			return s.addChanges(ctx, builder, states[index], ids[index], request)
		}
		return builder.build(ctx, request, exists)
	}))
}

// releaseAfterSend relies on the server, which ends ctx once it has written the
// response, or once the client has stopped reading it.
func releaseAfterSend(ctx context.Context, response pb.Message, resource *semaphore.Weighted, weight int64) {
	if pb.Size(response) <= smallResponseBytes {
		resource.Release(weight)
		return
	}
	context.AfterFunc(ctx, func() { resource.Release(weight) })
}

// validateQuery leaves the parameters of each kind to the tree.
func validateQuery(request *pb.QueryRequest) ([]series.StreamID, error) {
	if err := validateTargetCount(len(request.Targets)); err != nil {
		return nil, err
	}
	if maxGaps := request.GetCompleteness().GetMaxGaps(); int(maxGaps) > pb.MaxReportedGaps/len(request.Targets) {
		return nil, series.Errorf(series.CodeTooLarge, "max_gaps=%d for %d streams, limit is %d in total", maxGaps, len(request.Targets), pb.MaxReportedGaps)
	}
	ids := make([]series.StreamID, len(request.Targets))
	for index, target := range request.Targets {
		if target.Threshold != nil && !request.GetExcursions().GetUsesStoredValues() {
			return nil, series.Errorf(series.CodeInvalid, "target %d has a threshold, which applies only to excursions with uses_stored_values", index)
		}
		var err error
		if ids[index], err = uuid.FromBytes(target.Stream); err != nil {
			return nil, series.Errorf(series.CodeInvalid, "target %d: %v", index, err)
		}
	}
	return ids, nil
}

// validateRanges refuses a repeated range, which would multiply the work and the memory of a call.
func validateRanges(ranges []uint32) error {
	if err := validateTargetCount(len(ranges)); err != nil {
		return err
	}
	if len(slices.Compact(slices.Sorted(slices.Values(ranges)))) < len(ranges) {
		return series.Errorf(series.CodeInvalid, "ranges=%v has a duplicate", ranges)
	}
	return nil
}

func validateTargetCount(count int) error {
	if count == 0 || count > pb.MaxBatchTargets {
		return series.Errorf(series.CodeInvalid, "request has %d targets, expected 1 to %d", count, pb.MaxBatchTargets)
	}
	return nil
}

func (s *service) ListStreams(ctx context.Context, request *pb.ListStreamsRequest) (*pb.ListStreamsResponse, error) {
	return readSource(objectstore.WithHighPriority(ctx), s, s.source, series.SnapshotID(request.Snapshot), request, s.buildStreamList)
}

// newIDFilter returns the conditions OnlyOwnIds and LiteralIds of request.
func newIDFilter(request *pb.ListStreamsRequest) func(series.Stream) bool {
	literalIDs := map[string]bool{}
	for _, id := range request.LiteralIds {
		literalIDs[string(id)] = true
	}
	return func(stream series.Stream) bool {
		if len(literalIDs) > 0 {
			if id := series.LiteralID(stream.WithCanonicalName().Name); id == stream.ID || !literalIDs[string(id[:])] {
				return false
			}
		}
		return !request.OnlyOwnIds || stream.ID != series.LiteralID(stream.BaseName())
	}
}

func (s *service) buildStreamList(ctx context.Context, source Source, request *pb.ListStreamsRequest) (*pb.ListStreamsResponse, error) {
	if err := validateRanges(request.Ranges); err != nil {
		return nil, err
	}
	filter, err := request.ToFilter()
	if err != nil {
		return nil, err
	}
	words := series.ParseSearch(request.Search)
	if err := words.Validate(); err != nil {
		return nil, err
	}
	if !s.pendingCalls.TryAcquire(1) {
		return nil, errOverloaded
	}
	defer s.pendingCalls.Release(1)
	if err := s.lists.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	response := &pb.ListStreamsResponse{SupportsSearch: true, SupportsComparisons: true}
	defer releaseAfterSend(ctx, response, s.lists, 1)
	states, release, err := source.SnapshotRanges(ctx, request.Ranges)
	if err != nil {
		return nil, err
	}
	defer release()
	hasSelectedID, prefixes := newIDFilter(request), security.GetCaller(ctx).Prefixes
	isMatch := func(stream series.Stream) bool {
		return prefixes.Contains(stream.Name) && filter.Matches(stream) && words.Matches(stream) && hasSelectedID(stream)
	}
	if err := s.store.PreloadMetadata(ctx, states); err != nil {
		return nil, err
	}
	byRange := make([][]series.Stream, len(states))
	err = admission.Run(ctx, len(states), func(ctx context.Context, index int) (err error) {
		if request.DeletedSince != 0 {
			byRange[index], err = s.listDeletedStreams(ctx, request, request.Ranges[index], states[index], isMatch)
			return err
		}
		byRange[index], err = s.store.ListStreams(ctx, states[index], isMatch)
		return err
	})
	if err != nil {
		return nil, err
	}
	matches := slices.Concat(byRange...)
	for _, stream := range matches {
		if err := filter.CheckComparable(stream); err != nil {
			return nil, err
		}
	}
	response.MatchCount = uint64(len(matches))
	for _, stream := range series.SortStreams(matches, int(request.Limit)) {
		response.Streams = append(response.Streams, pb.NewStream(stream))
	}
	return response, nil
}
