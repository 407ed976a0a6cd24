package subscription

import (
	"slices"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// selection is the streams of a subscription: ids, or without any, those that filter matches.
type selection struct {
	ids    map[series.StreamID]bool
	filter series.StreamFilter
	// prefixes are those of the subscriber. Every list of streams passes omitHidden.
	prefixes security.Prefixes
	// getOwnIDs is that of the Server.
	getOwnIDs func() ownids.Set
}

func parseSelection(request *pb.SubscribeRequest) (*selection, error) {
	parsed := &selection{
		ids:    map[series.StreamID]bool{},
		filter: series.StreamFilter{Prefix: request.Prefix, Contains: request.Contains, Tags: request.Tags},
	}
	for index, encoded := range request.Streams {
		id, err := uuid.FromBytes(encoded)
		if err != nil {
			return nil, series.Errorf(series.CodeInvalid, "stream %d: %v", index, err)
		}
		parsed.ids[id] = true
	}
	return parsed, nil
}

func (s *selection) omitHidden(streams []series.Stream) []series.Stream {
	return slices.DeleteFunc(streams, func(stream series.Stream) bool { return !s.prefixes.Contains(stream.Name) })
}

// mayShareHiddenID reports whether a stream outside the prefixes can have the ID of stream before its creation, or after its deletion.
func (s *selection) mayShareHiddenID(stream series.Stream) bool {
	if len(s.prefixes) == 0 {
		return false
	}
	ownIDs := s.getOwnIDs()
	return stream.HasOwnID() || !ownIDs.IsComplete() || ownIDs.MayContain(stream.ID)
}

func (s *selection) matches(stream series.Stream) bool {
	if len(s.ids) > 0 {
		return s.ids[stream.ID]
	}
	return s.filter.Matches(stream)
}

// matchesName takes a deleted stream, whose tags are unknown.
func (s *selection) matchesName(deleted series.Stream) bool {
	deleted.Tags = s.filter.Tags
	return s.matches(deleted)
}

func (s *selection) dependsOnTags() bool { return len(s.ids) == 0 && len(s.filter.Tags) > 0 }

// excludesTags reports whether no stream matches after changes are applied to its tags.
func (s *selection) excludesTags(changes map[string]string) bool {
	for key, expected := range s.filter.Tags {
		if actual, isChanged := changes[key]; isChanged && (actual != expected || actual == "") {
			return s.dependsOnTags()
		}
	}
	return false
}
