package query

import (
	"context"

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
	// changesSince, unless 0, keeps the state of a stream that was deleted after that snapshot under a name in prefixes.
	// A query of changes reports all of its time, and so nothing of a successor with its ID.
	changesSince series.SnapshotID
}

// restrictSource returns source itself if the caller has no prefixes.
func (s *service) restrictSource(ctx context.Context, source Source, request any) Source {
	caller, err := security.RequireCaller(ctx)
	if err != nil {
		return refusingSource{err}
	}
	if len(caller.Prefixes) == 0 {
		return source
	}
	queryRequest, _ := request.(*pb.QueryRequest)
	return restrictedSource{source, s, caller.Prefixes, series.SnapshotID(queryRequest.GetChanges().GetSince())}
}

// refusingSource serves a call whose rights are unknown.
type refusingSource struct{ cause error }

func (r refusingSource) SnapshotStreams(context.Context, []series.StreamID) ([]tree.RangeState, func(), error) {
	return nil, nil, r.cause
}

func (r refusingSource) SnapshotRanges(context.Context, []uint32) ([]tree.RangeState, func(), error) {
	return nil, nil, r.cause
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
		isVisible, err := r.isVisible(ctx, targets[index], reader, exists)
		if isVisible {
			visible[index] = states[index]
		}
		return err
	}
	err = r.service.store.VisitStreams(ctx, targets, treeread.Access{Kind: treeread.AccessMetadata}, visit)
	if err != nil {
		release()
		return nil, nil, err
	}
	return visible, release, nil
}

func (r restrictedSource) isVisible(ctx context.Context, target treeread.Target, reader *tree.Reader, exists bool) (_ bool, err error) {
	var stream series.Stream
	if exists {
		if stream, err = reader.Stream(ctx); err != nil && !series.HasCode(err, series.CodeNotFound) {
			return false, err
		}
		if err == nil && stream.Name == "" { // Its rightful reader must not take it for empty.
			return false, series.Errorf(series.CodeForbidden, "stream %s has lost its name, so it belongs to no prefix until it is written again", target.ID)
		}
	}
	switch {
	case security.MayBeForged(stream.Name): // The caller may be the rightful reader, to whom the stream must not seem empty.
		return false, series.Errorf(series.CodeForbidden, "stream %s has a name that belongs to no prefix; an administrator must copy it to its right name", target.ID)
	case r.prefixes.Contains(stream.Name):
		return true, nil
	case r.changesSince == 0:
		return false, nil
	default:
		return r.wasVisible(ctx, target)
	}
}

// wasVisible reports whether the ID of target has had a name in the prefixes since the snapshot changesSince.
func (r restrictedSource) wasVisible(ctx context.Context, target treeread.Target) (bool, error) {
	roots, err := r.service.snapshots.LoadRoots(ctx, r.changesSince)
	if err != nil {
		return false, err
	}
	root := roots[series.RangeOf(target.ID, len(roots))]
	var original series.Stream // The history can have forgotten its deletion.
	reader, err := r.service.store.OpenStream(ctx, tree.RangeState{Root: root}, target.ID)
	if err == nil {
		original, err = reader.Stream(ctx)
	}
	if err != nil && !series.HasCode(err, series.CodeNotFound) {
		return false, err
	}
	since, err := tree.GetVersion(root)
	if err != nil || r.prefixes.Contains(original.Name) {
		return err == nil, err
	}
	state, err := target.State.LoadIdentities(ctx)
	if err != nil {
		return false, err
	}
	deleted, err := r.service.store.SelectDeletedStreams(ctx, state, since, nil, func(stream series.Stream) bool {
		return stream.ID == target.ID && r.prefixes.Contains(stream.Name)
	})
	return len(deleted) > 0, err
}
