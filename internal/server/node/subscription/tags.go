package subscription

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// reselectStreams follows an update of the tags of streams, which can add them to the selection or remove them.
func (s *sender) reselectStreams(ctx context.Context, group *rangeGroup, updated []*pb.Stream) error {
	var streams []series.Stream
	for _, message := range updated {
		if stream := message.ToSeries(); group.hasRange[series.RangeOf(stream.ID, len(s.Log.ranges))] {
			streams = append(streams, stream)
		}
	}
	if len(streams) == 0 {
		return nil
	}
	if err := s.loadStoredMetadata(ctx, streams); err != nil {
		return err
	}
	for _, stream := range streams {
		if s.selection.matches(stream) {
			group.selected[stream.ID] = newStreamMessage(stream)
		}
	}
	// The stored tags can be newer than the update, so only the update itself removes a stream.
	for _, message := range updated {
		if stream := message.ToSeries(); s.selection.excludesTags(stream.Tags) {
			delete(group.selected, stream.ID)
		}
	}
	s.builder.invalidateProjections()
	return nil
}

// excludesTags reports whether no stream matches after changes are applied to its tags.
func (s *selection) excludesTags(changes map[string]string) bool {
	for key, expected := range s.filter.Tags {
		if actual, isChanged := changes[key]; isChanged && (actual != expected || actual == "") {
			return len(s.ids) == 0
		}
	}
	return false
}
