package subscription

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

// addStreams takes a description, which precedes the first point of each new stream.
// It also precedes some writes to existing streams, whose stored metadata it does not replace.
func (s *sender) addStreams(ctx context.Context, group *rangeGroup, entry logEntry) error {
	candidates := s.listUnselectedStreams(group, entry.Streams)
	candidates = slices.DeleteFunc(candidates, func(stream series.Stream) bool { return !s.selection.matches(stream) })
	return s.selectMatchingStreams(ctx, group, candidates, entry.stamp)
}

// reselectStreams takes an update of tags, which can add streams to the selection or remove them.
func (s *sender) reselectStreams(ctx context.Context, group *rangeGroup, entry logEntry) error {
	err := s.selectMatchingStreams(ctx, group, s.listUnselectedStreams(group, entry.Streams), entry.stamp)
	// The stored tags can be newer than the update, so only the update itself removes a stream.
	for _, message := range entry.Streams {
		if stream := message.ToSeries(); s.selection.excludesTags(stream.Tags) && group.recreated[stream.ID].IsZero() {
			delete(group.selected, stream.ID)
			s.builder.invalidateProjections()
		}
	}
	return err
}

func (s *sender) listUnselectedStreams(group *rangeGroup, messages []*pb.Stream) (streams []series.Stream) {
	for _, message := range messages {
		stream := message.ToSeries()
		isSelected := group.selected[stream.ID] != nil && group.recreated[stream.ID].IsZero()
		if group.hasRange[series.RangeOf(stream.ID, len(s.Log.ranges))] && !isSelected {
			streams = append(streams, stream)
		}
	}
	return streams
}

// selectMatchingStreams adds those of candidates to group that may match at position.
func (s *sender) selectMatchingStreams(ctx context.Context, group *rangeGroup, candidates []series.Stream, position stamp.Stamp) error {
	if len(candidates) == 0 {
		return nil
	}
	if err := s.loadStoredMetadata(ctx, candidates); err != nil {
		return err
	}
	selectedCount := len(group.selected)
	candidates = s.withholdPredecessors(group, s.selection.omitHidden(candidates), position)
	if len(group.selected) < selectedCount {
		s.builder.invalidateProjections()
	}
	if err := s.selectLaterDeletions(ctx, group, candidates, position); err != nil {
		return err
	}
	candidates = s.omitDeselectedStreams(candidates, position)
	matched, _, err := s.findFormerMatches(ctx, candidates, position)
	if err != nil {
		return err
	}
	for _, stream := range candidates {
		if s.selection.matches(stream) || matched[stream.ID] != nil {
			group.selected[stream.ID] = newStreamMessage(stream)
			delete(group.recreated, stream.ID)
			s.builder.invalidateProjections()
		}
	}
	return nil
}

// deletionListing holds the streams that may have matched after start, and that the Log deletes between start and end.
type deletionListing struct {
	start, end stamp.Stamp
	streams    map[series.StreamID]*pb.Stream
}

// selectLaterDeletions adds those of candidates to group.deleted that may match between position and their deletion.
// Their stored tags are missing or belong to a successor, so that takes a listing, which serves all deletions that precede it.
func (s *sender) selectLaterDeletions(ctx context.Context, group *rangeGroup, candidates []series.Stream, position stamp.Stamp) error {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(stream series.Stream) bool {
		return !s.selection.dependsOnTags() || s.selection.matches(stream) || group.deleted[stream.ID] != nil ||
			!s.Log.hasStreamDeletion(stream.ID, position)
	})
	unlisted := slices.DeleteFunc(slices.Clone(candidates), func(stream series.Stream) bool {
		listing := s.deletionListings[series.RangeOf(stream.ID, len(s.Log.ranges))]
		return listing != nil && !position.Before(listing.start) && !s.Log.hasStreamDeletion(stream.ID, listing.end)
	})
	if len(unlisted) > 0 {
		end := s.Log.takeStamp()
		matched, deleted, err := s.findFormerMatches(ctx, unlisted, position)
		if err != nil {
			return err
		}
		maps.Copy(deleted, matched)
		listing := &deletionListing{start: position, end: end, streams: map[series.StreamID]*pb.Stream{}}
		for id, message := range deleted {
			if s.Log.hasStreamDeletion(id, position) {
				listing.streams[id] = message
			}
		}
		for _, stream := range unlisted {
			s.deletionListings[series.RangeOf(stream.ID, len(s.Log.ranges))] = listing
		}
	}
	for _, stream := range candidates {
		if message := s.deletionListings[series.RangeOf(stream.ID, len(s.Log.ranges))].streams[stream.ID]; message != nil {
			group.deleted[stream.ID] = message
		}
	}
	return nil
}

// omitDeselectedStreams keeps the streams that match, and those that an entry after position removes from the selection.
func (s *session) omitDeselectedStreams(streams []series.Stream, position stamp.Stamp) []series.Stream {
	return slices.DeleteFunc(slices.Clone(streams), func(stream series.Stream) bool {
		return !s.selection.matches(stream) && !s.Log.hasTagUpdate(stream.ID, position, s.selection.excludesTags)
	})
}

// findFormerMatches returns sets that have those of streams that no longer match, but may have matched after position.
// deleted has the ones that may have matched only before a deletion.
func (s *session) findFormerMatches(
	ctx context.Context, streams []series.Stream, position stamp.Stamp,
) (matched, deleted map[series.StreamID]*pb.Stream, _ error) {
	var starts []rangeStart
	isListed := map[uint32]bool{}
	for _, stream := range streams {
		if index := series.RangeOf(stream.ID, len(s.Log.ranges)); !isListed[index] && !s.selection.matches(stream) {
			isListed[index] = true
			starts = append(starts, rangeStart{RangeEpoch: cluster.RangeEpoch{Range: index}, after: position})
		}
	}
	if len(starts) == 0 {
		return nil, nil, nil
	}
	listings, err := s.listRanges(ctx, s.Log.senderSnapshots, starts)
	if err != nil {
		return nil, nil, err
	}
	var matchedStreams, deletedStreams []series.Stream
	for _, listing := range listings {
		matchedStreams = append(matchedStreams, listing.selected...)
		deletedStreams = append(append(deletedStreams, listing.deleted...), listing.recreated...)
	}
	return indexStreams(matchedStreams), indexStreams(deletedStreams), nil
}
