package subscription

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// rangeListing is the streams of a range that concern a subscriber, at some moment after its start.
type rangeListing struct {
	rangeStart
	// The subscriber has the changes up to versions.Since.
	versions tree.StampVersions
	// ownWrites is set only for a catch-up.
	ownWrites ownWrites
	// selected holds the streams that match, or may have matched after versions.Since.
	selected []series.Stream
	// deleted holds the other streams that the subscriber may have, and that were deleted after versions.Since.
	deleted []series.Stream
	// recreated holds such streams if they exist again. They are not in deleted, because their points must follow the deletion.
	recreated []series.Stream
	// deselected holds the other streams that may have matched, and had a deletion, after versions.Committed. Only a catch-up reads them.
	deselected []series.Stream
}

func (s *session) listRanges(ctx context.Context, permits task.Semaphore, starts []rangeStart) ([]*rangeListing, error) {
	indexes := make([]uint32, len(starts))
	for position, start := range starts {
		indexes[position] = start.Range
	}
	listings := make([]*rangeListing, len(starts))
	err := readSnapshot(ctx, s.Server, permits, s.Source.SnapshotRanges, indexes, func(ctx context.Context, index int, state tree.RangeState) (err error) {
		listings[index], err = s.listRange(ctx, starts[index], state)
		return err
	})
	return listings, err
}

func (s *session) listRange(ctx context.Context, start rangeStart, state tree.RangeState) (_ *rangeListing, err error) {
	listing := &rangeListing{rangeStart: start}
	if state, err = state.LoadIdentities(ctx); err != nil {
		return nil, err
	}
	if listing.versions, err = s.Trees.ResolveStamp(ctx, state.Root, start.after); err != nil {
		return nil, err
	}
	if listing.selected, err = s.listSelectedStreams(ctx, state, listing.versions.Since); err != nil {
		return nil, err
	}
	// An earlier catch-up can have sent a deletion after versions.Committed, and have ended before the points that follow it.
	candidates, err := s.listDeletedStreams(ctx, state, listing.versions.Committed, listing.versions.Since, listing.selected)
	if err != nil {
		return nil, err
	}
	listing.deselected, err = s.listDeselectedStreams(ctx, state, listing.versions.Committed, slices.Concat(listing.selected, candidates))
	if err != nil || len(candidates) == 0 {
		return listing, err
	}
	byID := indexStreams(candidates)
	listing.recreated, err = s.listStreams(ctx, state, func(stream series.Stream) bool { return byID[stream.ID] != nil })
	if err != nil {
		return nil, err
	}
	listing.deleted, err = s.listDeletedStreams(ctx, state, listing.versions.Since, listing.versions.Since, slices.Concat(listing.selected, listing.recreated))
	return listing, err
}

// listDeletedStreams returns the streams, apart from omitted, that may have matched before a deletion after since.
// It fails if the tags of a deletion after requiredSince are unknown.
func (s *session) listDeletedStreams(
	ctx context.Context, state tree.RangeState, since, requiredSince tree.Version, omitted []series.Stream,
) ([]series.Stream, error) {
	byID := indexStreams(omitted)
	isCandidate := func(stream series.Stream) bool {
		return byID[stream.ID] == nil && s.selection.prefixes.Contains(stream.Name)
	}
	deleted, err := s.Trees.SelectDeletedStreams(ctx, state, since,
		func(id series.StreamID) bool {
			return byID[id] == nil && (len(s.selection.ids) == 0 || s.selection.ids[id])
		},
		func(stream series.Stream) bool { return isCandidate(stream) && s.selection.matchesName(stream) },
		// The other names of its ID may be unknown.
		func(stream series.Stream) bool {
			return isCandidate(stream) && len(s.selection.ids) == 0 && stream.HasOwnID()
		})
	if err != nil {
		return nil, err
	}
	if len(deleted) == 0 || len(s.selection.ids) > 0 {
		return deleted, nil
	}
	return s.Trees.OmitUnmatchedDeletions(ctx, state, since, requiredSince, s.selection.filter, deleted)
}

// listDeselectedStreams returns the streams, apart from omitted, that may have matched and have a flushed deletion after since.
func (s *session) listDeselectedStreams(
	ctx context.Context, state tree.RangeState, since tree.Version, omitted []series.Stream,
) ([]series.Stream, error) {
	if !s.selection.dependsOnTags() {
		return nil, nil
	}
	hasDeletion, err := s.Trees.FindFlushedDeletions(ctx, state.Root, since)
	if err != nil || len(hasDeletion) == 0 {
		return nil, err
	}
	matched, err := s.listSelectedStreams(ctx, state, since)
	byID := indexStreams(omitted)
	return slices.DeleteFunc(matched, func(stream series.Stream) bool { return byID[stream.ID] != nil || !hasDeletion[stream.ID] }), err
}

func (s *session) listSelectedStreams(ctx context.Context, state tree.RangeState, since tree.Version) ([]series.Stream, error) {
	if !s.selection.dependsOnTags() {
		return s.listStreams(ctx, state, s.selection.matches)
	}
	formerTags, err := s.Trees.FindFormerTags(ctx, state, since)
	if err != nil {
		return nil, err
	}
	return s.listStreams(ctx, state, func(stream series.Stream) bool {
		return formerTags.MatchesFilter(stream, s.selection.filter)
	})
}

func (s *session) listStreams(ctx context.Context, state tree.RangeState, isMatch func(series.Stream) bool) ([]series.Stream, error) {
	streams, err := s.Trees.ListStreams(ctx, state, isMatch)
	return s.selection.omitHidden(streams), err
}

// loadStoredMetadata replaces each of streams that exists by its stored metadata.
func (s *session) loadStoredMetadata(ctx context.Context, streams []series.Stream) error {
	ids := series.ListIDs(streams)
	return readSnapshot(ctx, s.Server, s.Log.senderSnapshots, s.Source.SnapshotStreams, ids, func(ctx context.Context, index int, state tree.RangeState) error {
		var stored series.Stream
		reader, err := s.Trees.OpenStream(ctx, state, ids[index])
		if err == nil {
			stored, err = reader.Stream(ctx)
		}
		if series.HasCode(err, series.CodeNotFound) {
			return nil
		}
		streams[index] = stored
		return err
	})
}
