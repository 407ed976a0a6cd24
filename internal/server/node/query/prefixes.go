package query

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// restrictedSource returns an empty state for each stream outside prefixes, and for each absent one, so no query can tell the two apart.
// It decides by the stored name in the state that the query then reads. A caller of SnapshotRanges must filter its own list.
type restrictedSource struct {
	Source
	service  *service
	prefixes security.Prefixes
	// readsHistory keeps the state of a deleted stream whose name was in prefixes.
	readsHistory bool
}

// restrictSource returns source itself unless the caller has prefixes.
func (s *service) restrictSource(ctx context.Context, source Source, request any) Source {
	prefixes := security.GetCaller(ctx).Prefixes
	if len(prefixes) == 0 {
		return source
	}
	queryRequest, _ := request.(*pb.QueryRequest)
	return restrictedSource{source, s, prefixes, queryRequest.GetChanges() != nil}
}

// isHidden reports whether state can be the replacement that a restrictedSource has returned.
func isHidden(ctx context.Context, state tree.RangeState) bool {
	return state.Root == nil && len(state.Deltas) == 0 && state.Pending == nil && len(security.GetCaller(ctx).Prefixes) > 0
}

func (r restrictedSource) SnapshotStreams(ctx context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
	states, release, err := r.Source.SnapshotStreams(ctx, ids)
	if err != nil {
		return nil, nil, err
	}
	targets, visible := make([]treeread.Target, len(ids)), make([]tree.RangeState, len(ids))
	for index, id := range ids {
		targets[index] = treeread.Target{State: states[index], ID: id, Interval: series.AllTime}
	}
	visit := func(ctx context.Context, index int, reader *tree.Reader, exists bool) error {
		name, err := r.findName(ctx, targets[index], reader, exists)
		if err == nil && security.MayBeForged(name) { // The caller may be the rightful reader, to whom the stream must not seem empty.
			return series.Errorf(series.CodeForbidden, "stream %s has a name that belongs to no prefix; an administrator must copy it to its right name", ids[index])
		}
		if err == nil && r.prefixes.Contains(name) {
			visible[index] = states[index]
		}
		return err
	}
	err = r.service.store.VisitStreams(ctx, targets, treeread.Access{Kind: treeread.AccessMetadata}, r.service.sections.limitVisitor(states, visit))
	if err != nil {
		release()
		return nil, nil, err
	}
	return visible, release, nil
}

// findName returns the empty string for an absent stream.
func (r restrictedSource) findName(ctx context.Context, target treeread.Target, reader *tree.Reader, exists bool) (string, error) {
	if exists {
		if stream, err := reader.Stream(ctx); !series.HasCode(err, series.CodeNotFound) {
			return stream.Name, err
		}
	}
	if !r.readsHistory {
		return "", nil
	}
	state, err := target.State.LoadIdentities(ctx)
	if err != nil {
		return "", err
	}
	deleted, err := r.service.store.ListDeletedStreams(ctx, state, 0)
	if index := slices.IndexFunc(deleted, func(stream series.Stream) bool { return stream.ID == target.ID }); index >= 0 {
		return deleted[index].Name, nil
	}
	return "", err
}
