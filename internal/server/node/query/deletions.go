package query

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

func (s *service) ListDeletions(ctx context.Context, request *pb.ListDeletionsRequest) (*pb.ListDeletionsResponse, error) {
	if err := validateRanges(request.Ranges); err != nil {
		return nil, err
	}
	caller, err := security.RequireCaller(ctx)
	if err != nil {
		return nil, err
	}
	if !s.pendingCalls.TryAcquire(1) {
		return nil, errOverloaded
	}
	defer s.pendingCalls.Release(1)
	states, release, err := s.source.SnapshotRanges(ctx, request.Ranges)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := s.lists.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	response := new(pb.ListDeletionsResponse)
	defer releaseAfterSend(ctx, response, s.lists, 1)
	prefixes := caller.Prefixes
	isOmitted, byRange := newDeletionFilter(request, prefixes), make([][]series.Deletion, len(states))
	var matchCount atomic.Int64
	err = admission.Run(ctx, len(states), func(ctx context.Context, index int) error {
		if states[index].Pending != nil {
			return series.Errorf(series.CodeUnavailable, "range %d is still being replayed", request.Ranges[index])
		}
		deletions, err := s.listNamedDeletions(ctx, states[index], request.Prefix != "" || len(prefixes) > 0)
		byRange[index] = slices.Clone(slices.DeleteFunc(deletions, isOmitted)) // The copy frees the omitted ones.
		if matchCount.Add(int64(len(byRange[index]))) > pb.MaxListedDeletions {
			return pb.ErrTooManyDeletions
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, deletion := range slices.Concat(byRange...) {
		response.Deletions = append(response.Deletions, pb.NewDeletion(deletion))
	}
	return response, nil
}

// listNamedDeletions omits the names that only damaged metadata has, or fails if requiresNames is set.
func (s *service) listNamedDeletions(ctx context.Context, state tree.RangeState, requiresNames bool) ([]series.Deletion, error) {
	deletions, err := s.store.ListDeletions(ctx, state)
	if err != nil {
		return nil, err
	}
	if err := s.store.NameDeletions(ctx, state, deletions); err != nil && (requiresNames || !series.HasCode(err, series.CodeDataLoss)) {
		return nil, err
	}
	return deletions, nil
}

func newDeletionFilter(request *pb.ListDeletionsRequest, prefixes security.Prefixes) (isOmitted func(series.Deletion) bool) {
	isListedID, isListedStream := map[uint64]bool{}, map[string]bool{}
	for _, id := range request.Ids {
		isListedID[id] = true
	}
	for _, id := range request.Streams {
		isListedStream[string(id)] = true
	}
	return func(deletion series.Deletion) bool {
		return deletion.Time < request.Since || !strings.HasPrefix(deletion.Stream.Name, request.Prefix) || !prefixes.Contains(deletion.Stream.Name) ||
			(request.DeletesStream && !deletion.DeletesStream) || (len(isListedID) > 0 && !isListedID[uint64(deletion.ID)]) ||
			(len(isListedStream) > 0 && !isListedStream[string(deletion.Stream.ID[:])])
	}
}
