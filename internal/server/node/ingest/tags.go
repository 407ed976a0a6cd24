package ingest

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/series"
)

// Updates of tags are checked together until they have maxCheckedStreams.
const maxCheckedStreams = 1024

// errTagCheckOutdated never reaches a producer. Its code makes it no shortage.
var errTagCheckOutdated = series.Errorf(series.CodeNotOwner, "another producer has changed a stream since the check of its tags")

// DescribeFunc returns the committed metadata of each of ids, or nil for a stream that does not exist.
type DescribeFunc func(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error)

func (p pendingMutation) needsTagCheck() bool {
	return p.mutation.Kind == pb.Mutation_KIND_UPDATE_TAGS && !p.isChecked && !p.isOmitted()
}

// admitTagUpdates journals some of the first pending mutations, which update tags, if their streams exist and stay
// within the limit of tags. It journals no more of them once another producer has deleted or updated one of those streams.
func (s *session) admitTagUpdates(ctx context.Context) error {
	var ids []series.StreamID
	count := 0
	for ; count < len(s.pending) && s.pending[count].needsTagCheck() && len(ids) < maxCheckedStreams; count++ {
		ids = append(ids, s.pending[count].layout.ids...)
	}
	s.sequencer.beginTagCheck(s.source, ids)
	defer s.sequencer.endTagCheck(s.source)
	if err := s.checkTagUpdates(ctx, s.pending[:count], ids); err != nil {
		return err
	}
	var err error
	for err == nil && len(s.pending) > 0 && s.pending[0].isChecked {
		err = s.admitPortion(ctx, true)
	}
	for index := range s.pending[:min(count, len(s.pending))] {
		s.pending[index].isChecked = false
	}
	if errors.Is(err, errTagCheckOutdated) {
		return nil
	}
	return err
}

// checkTagUpdates sets isChecked of all updates, or of none. ids has their streams.
func (s *session) checkTagUpdates(ctx context.Context, updates []pendingMutation, ids []series.StreamID) error {
	if err := s.sequencer.waitForCommits(ctx, s.source); err != nil {
		return err
	}
	streams, err := s.describeDistinctStreams(ctx, ids)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if _, exists := streams[id]; !exists {
			return series.Errorf(series.CodeNotFound, "stream %s does not exist", id)
		}
	}
	for _, update := range updates {
		for column, id := range update.layout.ids {
			changes := update.layout.streams[column].ToSeries().Tags
			if update.onlyAddsTags {
				if err := checkNoTagIsReplaced(streams[id], changes); err != nil {
					return err
				}
			}
			if streams[id], err = s.applyTagUpdate(streams[id], update.layout.streams[column].Name, changes); err != nil {
				return err
			}
		}
	}
	for index := range updates {
		updates[index].isChecked = true
	}
	s.receivedAt = s.scheduler.Now() // The wait says nothing about the load of this node.
	return nil
}

// describeDistinctStreams omits the streams that do not exist. It reads each once, because a read applies all unflushed updates of its tags.
func (s *session) describeDistinctStreams(ctx context.Context, ids []series.StreamID) (map[series.StreamID]series.Stream, error) {
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), func(a, b series.StreamID) int { return bytes.Compare(a[:], b[:]) }))
	described, err := s.sequencer.config.DescribeStreams(ctx, ids)
	if err != nil {
		return nil, series.AsError(err)
	}
	streams := make(map[series.StreamID]series.Stream, len(ids))
	for index, stream := range described {
		if stream != nil {
			streams[ids[index]] = *stream
		}
	}
	return streams, nil
}

// applyTagUpdate fails if the caller may not make the update. It first compares name, that of the request, because the other errors reveal stored.
func (s *session) applyTagUpdate(stored series.Stream, name string, changes map[string]string) (series.Stream, error) {
	if err := ownids.CheckName(series.Stream{ID: stored.ID, Name: name}, stored.BaseName()); err != nil {
		return stored, err
	}
	updated, err := stored.UpdateTags(changes)
	if err != nil {
		return stored, err
	}
	return updated, s.authorizer.CheckTagUpdate(stored, updated)
}

func checkNoTagIsReplaced(stream series.Stream, changes map[string]string) error {
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if stored := stream.Tags[key]; stored != "" && stored != changes[key] {
			return series.Errorf(series.CodeInvalid, "the tag %q of stream %s already has another value", key, stream.ID)
		}
	}
	return nil
}

// beginTagCheck watches ids for the mutations that follow the portions so far.
func (s *Sequencer) beginTagCheck(from *source, ids []series.StreamID) {
	watched := make(map[series.StreamID]bool, len(ids))
	for _, id := range ids {
		watched[id] = true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tagChecks[from], from.portionCount = watched, s.portionCount
}

func (s *Sequencer) endTagCheck(from *source) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.tagChecks, from)
}

// outdateTagChecks ends the checks of other sources on which an appended mutation has an effect. It requires the mutex.
func (s *Sequencer) outdateTagChecks(from *source, appended pendingMutation) {
	if kind := appended.mutation.Kind; kind != pb.Mutation_KIND_UPDATE_TAGS && kind != pb.Mutation_KIND_DELETE_STREAM {
		return
	}
	for other, watched := range s.tagChecks {
		if other != from && slices.ContainsFunc(appended.layout.ids, func(id series.StreamID) bool { return watched[id] }) {
			delete(s.tagChecks, other)
		}
	}
}
